// User operators. Any rank of a host may apply the operator to any other rank's operands, so it must be a pure
// function that is the same on all ranks. The first operand always comes from the lower ranks.
#pragma once

#include <concepts>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

namespace rankscan {

struct OperatorOptions {
  // The result does not depend on the parenthesisation, so the planner may choose any plan.
  bool is_exact = false;
  // Element i of the result depends only on element i of the operands, so a long vector can be cut into segments.
  // Read by the whole-vector overload only.
  bool is_element_wise = false;
};

// A non-owning, type-erased operator.
struct OperatorView {
  // Writes result = lower·upper over `count` elements. `result` overlaps neither operand. All three are aligned to
  // max(64, element_alignment) bytes. It may throw if `can_fail` is set.
  using Function = void (*)(const void* context, const void* lower, const void* upper, void* result, std::size_t count);

  std::string_view name;  // Compared across ranks.
  Function apply = nullptr;
  const void* context = nullptr;
  const void* identity = nullptr;  // One element. If null, rank 0's exclusive-scan output is left unchanged.
  std::size_t element_bytes = 1;
  std::size_t element_alignment = 1;
  bool can_fail = true;
  bool is_exact = false;
  bool is_element_wise = false;
};

template <typename T>
concept Element = std::is_trivially_copyable_v<T>;

template <typename Function, typename T>
concept ElementFunction = std::is_invocable_r_v<T, const Function&, const T&, const T&>;

template <typename Function, typename T>
concept VectorFunction = std::invocable<const Function&, std::span<const T>, std::span<const T>, std::span<T>>;

template <Element T, typename Function>
class Operator {
 public:
  using ElementType = T;

  Operator(std::string name, const T& identity, Function function, OperatorOptions options)
      : identity_(identity), name_(std::move(name)), function_(std::move(function)), options_(options) {}

  // The view is valid while this object exists and is not moved.
  [[nodiscard]] OperatorView get_view() const noexcept {
    return {.name = name_,
            .apply = &apply,
            .context = &function_,
            .identity = &identity_,
            .element_bytes = sizeof(T),
            .element_alignment = alignof(T),
            .can_fail = !is_noexcept(),
            .is_exact = options_.is_exact,
            .is_element_wise = options_.is_element_wise || ElementFunction<Function, T>};
  }

 private:
  static constexpr bool is_noexcept() {
    if constexpr (ElementFunction<Function, T>) {
      return std::is_nothrow_invocable_v<const Function&, const T&, const T&>;
    } else {
      return std::is_nothrow_invocable_v<const Function&, std::span<const T>, std::span<const T>, std::span<T>>;
    }
  }

  static void apply(const void* context, const void* lower, const void* upper, void* result, std::size_t count) {
    const auto& function = *static_cast<const Function*>(context);
    const T* __restrict lower_elements = static_cast<const T*>(lower);
    const T* __restrict upper_elements = static_cast<const T*>(upper);
    T* __restrict result_elements = static_cast<T*>(result);
    if constexpr (ElementFunction<Function, T>) {
      for (std::size_t index = 0; index < count; ++index) {
        result_elements[index] = function(lower_elements[index], upper_elements[index]);
      }
    } else {
      function(std::span<const T>(lower_elements, count), std::span<const T>(upper_elements, count),
               std::span<T>(result_elements, count));
    }
  }

  T identity_;
  std::string name_;
  Function function_;
  OperatorOptions options_;
};

// `function` is either T(const T& lower, const T& upper), or, for whole vectors,
// void(std::span<const T> lower, std::span<const T> upper, std::span<T> result). Unless it is noexcept, it may throw;
// the call then fails on all ranks with kOperatorFailed.
template <Element T, typename Function>
requires ElementFunction<Function, T> || VectorFunction<Function, T> Operator<T, Function> make_operator(
    std::string name, const T& identity, Function function, OperatorOptions options = {}) {
  return {std::move(name), identity, std::move(function), options};
}

}  // namespace rankscan
