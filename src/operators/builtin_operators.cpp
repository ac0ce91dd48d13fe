// Each operator is one scalar function, whose loop the compiler vectorises once for each instruction set.
#include "rankscan/builtin_operators.hpp"

#include <array>
#include <cmath>
#include <functional>
#include <limits>
#include <string_view>

#include "operators/builtin_kernels.hpp"
#include "operators/ordered_arithmetic.hpp"

namespace rankscan::operators {
namespace {

// Indexed by BuiltinOperator and DataType. A name includes the type, so that ranks that disagree on it are detected.
#define RANKSCAN_NAME_EACH_TYPE(name)                                                                         \
  {                                                                                                           \
    name "_int8", name "_int16", name "_int32", name "_int64", name "_uint8", name "_uint16", name "_uint32", \
        name "_uint64", name "_float32", name "_float64"                                                      \
  }
constexpr std::array<std::array<std::string_view, 10>, 10> kNames{{
    RANKSCAN_NAME_EACH_TYPE("sum"),
    RANKSCAN_NAME_EACH_TYPE("product"),
    RANKSCAN_NAME_EACH_TYPE("min"),
    RANKSCAN_NAME_EACH_TYPE("max"),
    RANKSCAN_NAME_EACH_TYPE("bitwise_and"),
    RANKSCAN_NAME_EACH_TYPE("bitwise_or"),
    RANKSCAN_NAME_EACH_TYPE("bitwise_xor"),
    RANKSCAN_NAME_EACH_TYPE("logical_and"),
    RANKSCAN_NAME_EACH_TYPE("logical_or"),
    RANKSCAN_NAME_EACH_TYPE("logical_xor"),
}};
#undef RANKSCAN_NAME_EACH_TYPE

// IEEE 754 leaves the bits of a NaN result to the processor and to the compiler's order of the operands. Here, it is
// the first NaN operand or, if there is none, the negative NaN of x86-64.
template <std::floating_point T, typename Function>
T combine_with_portable_nan(T lower, T upper) {
  const T result = Function{}(lower, std::isnan(lower) ? T{0} : upper);
#if !defined(__x86_64__)
  if (std::isnan(result) && !std::isunordered(lower, upper)) return -std::numeric_limits<T>::quiet_NaN();
#endif
  return result;
}

// Integers are combined as unsigned values that are not promoted to int, so that overflow wraps.
template <typename T, typename Function, int kIdentityValue>
struct Arithmetic {
  using Operation = Function;
  static constexpr T kIdentity = static_cast<T>(kIdentityValue);
  static constexpr bool kIsExact = std::integral<T>;

  static T combine(T lower, T upper) {
    if constexpr (std::integral<T>) {
      using Unsigned = std::make_unsigned_t<decltype(lower + upper)>;
      return static_cast<T>(Function{}(static_cast<Unsigned>(lower), static_cast<Unsigned>(upper)));
    } else {
      return combine_with_portable_nan<T, Function>(lower, upper);
    }
  }
};

template <typename T, typename Function, int kIdentityValue>
struct Logical {
  static constexpr T kIdentity = kIdentityValue;
  static constexpr bool kIsExact = true;

  static T combine(T lower, T upper) { return static_cast<T>(Function{}(T{lower != 0}, T{upper != 0})); }
};

// Selects the operand that precedes the other. NaN precedes every number, which keeps the selection associative.
template <typename T, typename Precedes>
struct Extremum {
  using Limits = std::numeric_limits<T>;
  static constexpr T kGreatest = Limits::has_infinity ? Limits::infinity() : Limits::max();
  static constexpr T kLeast = Limits::has_infinity ? static_cast<T>(-Limits::infinity()) : Limits::lowest();
  static constexpr T kIdentity = Precedes{}(kLeast, kGreatest) ? kGreatest : kLeast;
  static constexpr bool kIsExact = true;

  static T combine(T lower, T upper) {
    const T selected = Precedes{}(upper, lower) ? upper : lower;
    if constexpr (std::floating_point<T>) {
      const T nan_or_selected = std::isnan(upper) ? upper : selected;
      return std::isnan(lower) ? lower : nan_or_selected;
    } else {
      return selected;
    }
  }
};

template <typename T, typename Definition, InstructionSet kSet = InstructionSet::kBaseline>
[[gnu::always_inline]] inline void combine_elements(const void* /*context*/, const void* __restrict lower,
                                                    const void* __restrict upper, void* __restrict result,
                                                    std::size_t count) {
  std::size_t index = 0;
  if constexpr (!Definition::kIsExact) {
    index = OrderedArithmetic<kSet>::template combine_registers<typename Definition::Operation>(
        static_cast<const T*>(lower), static_cast<const T*>(upper), static_cast<T*>(result), count);
  }
  for (; index < count; ++index) {
    static_cast<T*>(result)[index] =
        Definition::combine(static_cast<const T*>(lower)[index], static_cast<const T*>(upper)[index]);
  }
}

template <typename T, typename Definition>
RANKSCAN_TARGET_AVX2 void apply_avx2(const void* context, const void* lower, const void* upper, void* result,
                                     std::size_t count) {
  combine_elements<T, Definition, InstructionSet::kAvx2>(context, lower, upper, result, count);
}

template <typename T, typename Definition>
RANKSCAN_TARGET_AVX512 void apply_avx512(const void* context, const void* lower, const void* upper, void* result,
                                         std::size_t count) {
  combine_elements<T, Definition, InstructionSet::kAvx512>(context, lower, upper, result, count);
}

template <typename T, typename Definition>
OperatorView make_view(BuiltinOperator kind, InstructionSet instruction_set) {
  constexpr std::array<OperatorView::Function, 3> kFunctions{combine_elements<T, Definition>, apply_avx2<T, Definition>,
                                                             apply_avx512<T, Definition>};
  return {.name = kNames[static_cast<std::size_t>(kind)][static_cast<std::size_t>(get_data_type<T>())],
          .apply = kFunctions[static_cast<std::size_t>(instruction_set)],
          .identity = &Definition::kIdentity,
          .element_bytes = sizeof(T),
          .element_alignment = alignof(T),
          .can_fail = false,
          .is_exact = Definition::kIsExact,
          .is_element_wise = true,
          .is_builtin = true};
}

template <typename T>
std::optional<OperatorView> find_integer_view(BuiltinOperator kind, InstructionSet instruction_set) {
  switch (kind) {
    case BuiltinOperator::kBitwiseAnd:
      return make_view<T, Arithmetic<T, std::bit_and<>, -1>>(kind, instruction_set);
    case BuiltinOperator::kBitwiseOr:
      return make_view<T, Arithmetic<T, std::bit_or<>, 0>>(kind, instruction_set);
    case BuiltinOperator::kBitwiseXor:
      return make_view<T, Arithmetic<T, std::bit_xor<>, 0>>(kind, instruction_set);
    case BuiltinOperator::kLogicalAnd:
      return make_view<T, Logical<T, std::bit_and<>, 1>>(kind, instruction_set);
    case BuiltinOperator::kLogicalOr:
      return make_view<T, Logical<T, std::bit_or<>, 0>>(kind, instruction_set);
    case BuiltinOperator::kLogicalXor:
      return make_view<T, Logical<T, std::bit_xor<>, 0>>(kind, instruction_set);
    default:
      return std::nullopt;
  }
}

template <typename T>
std::optional<OperatorView> find_view(BuiltinOperator kind, InstructionSet instruction_set) {
  switch (kind) {
    case BuiltinOperator::kSum:
      return make_view<T, Arithmetic<T, std::plus<>, 0>>(kind, instruction_set);
    case BuiltinOperator::kProduct:
      return make_view<T, Arithmetic<T, std::multiplies<>, 1>>(kind, instruction_set);
    case BuiltinOperator::kMin:
      return make_view<T, Extremum<T, std::less<>>>(kind, instruction_set);
    case BuiltinOperator::kMax:
      return make_view<T, Extremum<T, std::greater<>>>(kind, instruction_set);
    default:
      if constexpr (std::integral<T>) {
        return find_integer_view<T>(kind, instruction_set);
      }
      return std::nullopt;
  }
}

}  // namespace

std::optional<OperatorView> find_builtin_kernel(BuiltinOperator kind, DataType type,
                                                InstructionSet instruction_set) noexcept {
  // Indexed by DataType.
  static constexpr std::array kFinders{find_view<std::int8_t>,   find_view<std::int16_t>,  find_view<std::int32_t>,
                                       find_view<std::int64_t>,  find_view<std::uint8_t>,  find_view<std::uint16_t>,
                                       find_view<std::uint32_t>, find_view<std::uint64_t>, find_view<float>,
                                       find_view<double>};
  const auto type_index = static_cast<std::size_t>(type);
  return type_index < kFinders.size() ? kFinders[type_index](kind, instruction_set) : std::nullopt;
}

}  // namespace rankscan::operators

namespace rankscan {

std::optional<OperatorView> find_builtin_operator(BuiltinOperator kind, DataType type) noexcept {
  static const InstructionSet instruction_set = detect_instruction_set();
  return operators::find_builtin_kernel(kind, type, instruction_set);
}

}  // namespace rankscan
