// Element-wise operators on arithmetic types. None can fail, and their operands need only element alignment.
// Integer sums and products wrap modulo 2^bits. Floating-point sums and products are inexact; all others are exact.
#pragma once

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <type_traits>

#include "rankscan/export.h"
#include "rankscan/operator.hpp"

namespace rankscan {

enum class BuiltinOperator : std::uint8_t {
  kSum,
  kProduct,
  kMin,  // kMin and kMax return the lowest-ranked NaN if there is one, and the lowest-ranked of equal operands.
  kMax,
  kBitwiseAnd,  // This and the following are defined for integers only.
  kBitwiseOr,
  kBitwiseXor,
  kLogicalAnd,  // The logical operators read any nonzero operand as true, and write 0 or 1.
  kLogicalOr,
  kLogicalXor,
};

enum class DataType : std::uint8_t {
  kInt8,
  kInt16,
  kInt32,
  kInt64,
  kUint8,
  kUint16,
  kUint32,
  kUint64,
  kFloat32,
  kFloat64,
};

// Selects an operator at run time. The view is valid for the life of the process. Returns nullopt for a bitwise or
// logical operator on a floating-point type, and for a value that is not an enumerator.
[[nodiscard]] RANKSCAN_EXPORT std::optional<OperatorView> find_builtin_operator(BuiltinOperator kind,
                                                                                DataType type) noexcept;

template <typename T>
concept BuiltinInteger = std::integral<T> && !std::same_as<T, bool> && sizeof(T) <= sizeof(std::uint64_t);

template <typename T>
concept BuiltinElement = BuiltinInteger<T> || std::same_as<T, float> || std::same_as<T, double>;

template <BuiltinElement T>
constexpr DataType get_data_type() noexcept {
  if constexpr (std::floating_point<T>) {
    return std::same_as<T, float> ? DataType::kFloat32 : DataType::kFloat64;
  } else {
    constexpr DataType kNarrowest = std::is_signed_v<T> ? DataType::kInt8 : DataType::kUint8;
    return static_cast<DataType>(static_cast<int>(kNarrowest) + std::countr_zero(sizeof(T)));
  }
}

template <BuiltinElement T>
struct BuiltinFunction {
  static constexpr bool kIsBuiltin = true;  // Its exactness needs no check.

  OperatorView::Function apply;

  void operator()(std::span<const T> lower, std::span<const T> upper, std::span<T> result) const noexcept {
    apply(nullptr, lower.data(), upper.data(), result.data(), result.size());
  }
};

// Throws std::bad_optional_access if `kind` is not defined for T. The functions below check that at compile time.
template <BuiltinElement T>
[[nodiscard]] Operator<T, BuiltinFunction<T>> make_builtin_operator(BuiltinOperator kind) {
  const OperatorView view = find_builtin_operator(kind, get_data_type<T>()).value();
  T identity{};
  std::memcpy(&identity, view.identity, sizeof(T));
  return make_operator(std::string(view.name), identity, BuiltinFunction<T>{view.apply},
                       {.is_exact = view.is_exact, .is_element_wise = true});
}

template <BuiltinElement T>
[[nodiscard]] auto make_sum_operator() {
  return make_builtin_operator<T>(BuiltinOperator::kSum);
}

template <BuiltinElement T>
[[nodiscard]] auto make_product_operator() {
  return make_builtin_operator<T>(BuiltinOperator::kProduct);
}

template <BuiltinElement T>
[[nodiscard]] auto make_min_operator() {
  return make_builtin_operator<T>(BuiltinOperator::kMin);
}

template <BuiltinElement T>
[[nodiscard]] auto make_max_operator() {
  return make_builtin_operator<T>(BuiltinOperator::kMax);
}

template <BuiltinInteger T>
[[nodiscard]] auto make_bitwise_and_operator() {
  return make_builtin_operator<T>(BuiltinOperator::kBitwiseAnd);
}

template <BuiltinInteger T>
[[nodiscard]] auto make_bitwise_or_operator() {
  return make_builtin_operator<T>(BuiltinOperator::kBitwiseOr);
}

template <BuiltinInteger T>
[[nodiscard]] auto make_bitwise_xor_operator() {
  return make_builtin_operator<T>(BuiltinOperator::kBitwiseXor);
}

template <BuiltinInteger T>
[[nodiscard]] auto make_logical_and_operator() {
  return make_builtin_operator<T>(BuiltinOperator::kLogicalAnd);
}

template <BuiltinInteger T>
[[nodiscard]] auto make_logical_or_operator() {
  return make_builtin_operator<T>(BuiltinOperator::kLogicalOr);
}

template <BuiltinInteger T>
[[nodiscard]] auto make_logical_xor_operator() {
  return make_builtin_operator<T>(BuiltinOperator::kLogicalXor);
}

}  // namespace rankscan
