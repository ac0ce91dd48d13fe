// User operators. Any rank of a host may apply the operator to any other rank's operands, so it must be a pure
// function that is the same on all ranks. The first operand always comes from the lower ranks.
#pragma once

#include <algorithm>
#include <array>
#include <climits>
#include <concepts>
#include <cstddef>
#include <cstring>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <typeinfo>
#include <utility>
#include <vector>

#include "rankscan/padding.hpp"

namespace rankscan {

struct OperatorOptions {
  // The result does not depend on the parenthesisation, so the planner may choose any plan.
  bool is_exact = false;
  // Element i of the result depends only on element i of the operands, so a long vector can be cut into segments.
  // Read by the whole-vector overload only.
  bool is_element_wise = false;
  // x·identity and identity·x have the bits of x, so the library may copy x instead.
  bool has_exact_identity = false;
};

// A non-owning, type-erased operator.
struct OperatorView {
  // Writes result = lower·upper over `count` elements. `result` overlaps neither operand. All three are aligned to
  // max(64, element_alignment) bytes. It may throw if `can_fail` is set.
  using Function = void (*)(const void* context, const void* lower, const void* upper, void* result, std::size_t count);

  std::string_view name{};  // Compared across ranks.
  Function apply = nullptr;
  const void* context = nullptr;
  const void* identity = nullptr;  // One element. If null, rank 0's exclusive-scan output is left unchanged.
  std::size_t element_bytes = 1;
  std::size_t element_alignment = 1;
  bool can_fail = true;
  bool is_exact = false;
  bool is_element_wise = false;
  // Optional. With it, Provisional refuses a view of another type.
  const std::type_info* element_type = nullptr;
  // Optional; compares two elements. With it, a call fails if it finds operands that contradict `is_exact`.
  bool (*is_equal)(const void* first, const void* second) = nullptr;
  bool has_exact_identity = false;
  // An application costs no more than a comparison with the identity, so the library never omits one.
  bool is_builtin = false;
  // Optional. One element in which exactly the padding bits are 0. Without it, comparisons of bytes include them.
  const void* value_mask = nullptr;
};

namespace detail {

// Null in a program that is compiled without run-time type information.
template <typename T>
const std::type_info* get_type_info() noexcept {
#if defined(__cpp_rtti)
  return &typeid(T);
#else
  return nullptr;
#endif
}

// Comparable types that may contain floating-point numbers.
template <typename T>
inline constexpr bool kHasExactnessCheck = std::floating_point<T> ||
                                           (std::is_aggregate_v<T> && std::equality_comparable<T> &&
                                            !std::has_unique_object_representations_v<T>);
template <typename T, std::size_t kSize>
inline constexpr bool kHasExactnessCheck<std::array<T, kSize>> = kHasExactnessCheck<T>;

// OperatorView::value_mask. Null if T has no padding, or if the compiler cannot find it.
template <typename T>
const void* get_value_mask() noexcept {
  if constexpr (std::has_unique_object_representations_v<T> || !can_clear_padding<T>()) {
    return nullptr;
  } else {
    struct Mask {
      alignas(T) std::array<unsigned char, sizeof(T)> bytes;
      bool has_padding;

      Mask() noexcept {
        bytes.fill(UCHAR_MAX);
        clear_padding(*reinterpret_cast<std::remove_cv_t<T>*>(bytes.data()));
        has_padding = std::ranges::any_of(bytes, [](unsigned char byte) { return byte != UCHAR_MAX; });
      }
    };
    static const Mask mask;
    return mask.has_padding ? mask.bytes.data() : nullptr;
  }
}

// Compares two elements that both differ from themselves. Only operator== knows which bytes are values, so it gets
// copies in which each NaN that both have is a number.
template <typename T>
bool are_equal_without_nans(const void* first, const void* second) {
  struct Copy {
    alignas(T) std::array<std::byte, sizeof(T)> bytes;
  };
  const auto copies = std::make_unique<std::array<Copy, 2>>();
  auto& left = copies->front().bytes;
  auto& right = copies->back().bytes;
  std::memcpy(left.data(), first, sizeof(T));
  std::memcpy(right.data(), second, sizeof(T));
  if (const auto* const mask = static_cast<const std::byte*>(get_value_mask<T>())) {
    for (Copy& copy : *copies)
      std::ranges::transform(copy.bytes, std::span(mask, sizeof(T)), copy.bytes.begin(), std::bit_and());
  }
  if (left == right) return true;
  const auto equals_left = [&](const auto& bytes) {
    return std::equal_to<T>()(*reinterpret_cast<const T*>(left.data()), *reinterpret_cast<const T*>(bytes.data()));
  };

  // The bits of a floating-point number's last byte. Clearing one in both copies preserves all differences.
  constexpr std::byte kSignBit{0x80};
  constexpr std::byte kExponentBit{0x40};
  std::vector<std::size_t> sign_indexes;
  for (std::size_t index = 1; index < sizeof(T); ++index) {
    const bool can_be_last_byte = (index + 1) % std::min(alignof(T), sizeof(float)) == 0 ||
                                  (alignof(T) >= 16 && index % 16 == 9);  // The x87 format has 10 bytes.
    if (!can_be_last_byte || ((left[index] & right[index]) | kSignBit) != std::byte{UCHAR_MAX}) continue;
    left[index] ^= kExponentBit;
    right[index] ^= kExponentBit;
    if (left[index] != right[index]) sign_indexes.push_back(index);
  }
  if (!equals_left(left)) return !can_clear_padding<T>();
  // The sign of a NaN depends on the parenthesisation. An integer with the same bits is equal to itself.
  for (const std::size_t index : sign_indexes) {
    left[index] ^= kExponentBit;
    if (!equals_left(left)) right[index] ^= kSignBit;
    left[index] ^= kExponentBit;
  }
  return equals_left(right);
}

// Two elements that both contain a NaN count as equal if their other fields are.
template <typename T>
bool is_equal(const void* first, const void* second) {
  const T& left = *static_cast<const T*>(first);
  const T& right = *static_cast<const T*>(second);
  const std::equal_to<T> equals;
  if (equals(left, right)) return true;
  if (equals(left, left) || equals(right, right)) return false;
  if constexpr (std::floating_point<T>) {
    return true;
  } else {
    return are_equal_without_nans<T>(first, second);
  }
}

}  // namespace detail

template <typename T>
concept Element = std::is_trivially_copyable_v<T>;

template <typename Function, typename T>
concept ElementFunction = std::is_invocable_r_v<T, const Function&, const T&, const T&>;

template <typename Function, typename T>
concept VectorFunction = std::invocable<const Function&, std::span<const T>, std::span<const T>, std::span<T>>;

// Copies share one immutable state, and so does each request that uses the operator.
template <Element T, typename Function>
class Operator {
 public:
  using ElementType = T;

  Operator(std::string name, const T& identity, Function function, OperatorOptions options)
      : state_(std::make_shared<const State>(State{identity, std::move(name), std::move(function), options})) {}

  // The view is valid while this object or a copy of it exists.
  [[nodiscard]] OperatorView get_view() const noexcept {
    constexpr bool kIsBuiltin = requires { Function::kIsBuiltin; };
    OperatorView view{.name = state_->name,
                      .apply = &apply,
                      .context = &state_->function,
                      .identity = &state_->identity,
                      .element_bytes = sizeof(T),
                      .element_alignment = alignof(T),
                      .can_fail = !is_noexcept(),
                      .is_exact = state_->options.is_exact,
                      .is_element_wise = state_->options.is_element_wise || ElementFunction<Function, T>,
                      .element_type = detail::get_type_info<T>(),
                      .has_exact_identity = state_->options.has_exact_identity,
                      .is_builtin = kIsBuiltin,
                      .value_mask = detail::get_value_mask<T>()};
    if constexpr (detail::kHasExactnessCheck<T> && !kIsBuiltin) {
      if (view.is_exact) view.is_equal = &detail::is_equal<T>;
    }
    return view;
  }

  // Keeps the view valid.
  [[nodiscard]] std::shared_ptr<const void> share_state() const noexcept { return state_; }

 private:
  struct State {
    T identity;
    std::string name;
    Function function;
    OperatorOptions options;
  };

  static constexpr bool is_noexcept() {
    if constexpr (ElementFunction<Function, T>) {
      return std::is_nothrow_invocable_v<const Function&, const T&, const T&>;
    } else {
      return std::is_nothrow_invocable_v<const Function&, std::span<const T>, std::span<const T>, std::span<T>>;
    }
  }

  [[gnu::hot]] static void apply(const void* context, const void* lower, const void* upper, void* result,
                                 std::size_t count) {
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

  std::shared_ptr<const State> state_;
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
