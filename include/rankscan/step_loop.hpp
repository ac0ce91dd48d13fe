// A chain of dependent scans, with speculation, recovery, checkpoints and ordered output. On every rank it means:
//
//   carry = initial
//   for step in 0 .. step_count - 1:
//     parameters = get_parameters(step, carry)
//     fold(step, parameters, input)
//     prefix, total = exclusive_scan_with_total(input)
//     apply(step, parameters, carry·prefix, output)
//     carry = carry·total
#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "rankscan/loop_parameters.hpp"
#include "rankscan/padding.hpp"
#include "rankscan/sparse_view.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan {

struct RoundingAffineComposition;

template <typename T>
struct StepLoopResult : StepLoopSummary {
  std::vector<T> carry;
};

namespace detail {

template <typename Target, typename Byte>
std::span<Target> cast_elements(std::span<Byte> bytes) noexcept {
  return {reinterpret_cast<Target*>(bytes.data()), bytes.size() / sizeof(Target)};
}

template <typename T, typename GetParameters>
using ParameterType = std::remove_cvref_t<std::invoke_result_t<GetParameters&, std::uint64_t, std::span<const T>>>;

template <typename Operation>
inline constexpr bool kHasElementFunction = false;
template <typename T, typename Function>
inline constexpr bool kHasElementFunction<Operator<T, Function>> =
    ElementFunction<Function, T> || std::is_same_v<Function, RoundingAffineComposition>;

// Comparable types whose equal values can have different bytes. The operator== of an array is not constrained.
template <typename T>
constexpr bool has_value_comparison() noexcept {
  if constexpr (std::is_aggregate_v<T> || !std::is_class_v<T>) {
    return kHasExactnessCheck<T>;
  } else {
    return std::equality_comparable<T> && !std::has_unique_object_representations_v<T>;
  }
}

// The methods of `Base`, which is StepProgram or SparseStepProgram, that are the same for both.
template <typename Base, typename T, typename GetParameters>
class TypedParameters : public Base {
 public:
  using Value = ParameterType<T, GetParameters>;
  static_assert(std::equality_comparable<Value>, "get_parameters must return a type with operator==");
  static_assert(!std::ranges::borrowed_range<Value> && !std::is_pointer_v<Value>,
                "get_parameters must return a value, because the carry changes while the parameters are in use");

  [[gnu::hot]] StepProgram::Parameters get_parameters(std::uint64_t step, std::span<const std::byte> carry,
                                                      const StepProgram::Parameters& candidate) final {
    Value value = get_parameters_(step, cast_elements<const T>(carry));
    if (candidate != nullptr && get_value(candidate.get()) == value) {
      return candidate;
    }
    return std::make_shared<const Value>(std::move(value));
  }
  bool are_equal(const void* first_parameters, const void* second_parameters) final {
    return get_value(first_parameters) == get_value(second_parameters);
  }
  bool clear_padding(std::span<std::byte> vector) noexcept final {
    for (T& element : cast_elements<T>(vector)) detail::clear_padding(element);
    return can_clear_padding<T>();
  }

  [[nodiscard]] ProgramTraits get_traits() final {
    using Function = std::remove_cvref_t<GetParameters>;
    ProgramTraits traits{.has_element_function = has_element_function_,
                         .may_have_unused_bytes = detail::may_contain_union<T>() || !can_clear_padding<T>(),
                         .has_parameter_bytes = HasValueBytes<Value>};
    if constexpr (has_value_comparison<T>()) traits.are_elements_equal = &is_equal<T>;
    if constexpr (kHasBoundConstants<Function>) {
      traits.parameter_constants = get_value_bytes(get_parameters_.constants, byte_buffer_);
    } else if constexpr (std::is_empty_v<Function>) {
      traits.parameter_constants.emplace();
    }
    return traits;
  }
  std::span<const std::byte> get_parameter_bytes([[maybe_unused]] const void* parameters) final {
    if constexpr (HasValueBytes<Value>) return get_value_bytes(get_value(parameters), byte_buffer_);
    return {};
  }

  void set_has_element_function(bool has_element_function) noexcept { has_element_function_ = has_element_function; }

 protected:
  explicit TypedParameters(GetParameters& parameter_function, auto... base_arguments)
      : Base(base_arguments...), get_parameters_(parameter_function) {}
  ~TypedParameters() = default;

  static const Value& get_value(const void* parameters) noexcept { return *static_cast<const Value*>(parameters); }

 private:
  GetParameters& get_parameters_;
  bool has_element_function_ = false;
  std::vector<std::byte> byte_buffer_;
};

template <typename T, typename GetParameters, typename Fold, typename Apply>
class TypedStepProgram final : public TypedParameters<StepProgram, T, GetParameters> {
 public:
  TypedStepProgram(GetParameters& parameter_function, Fold& fold_function, Apply& apply_function)
      : TypedParameters<StepProgram, T, GetParameters>(parameter_function),
        fold_(fold_function),
        apply_(apply_function) {}

  [[gnu::hot]] void fold(std::uint64_t step, const void* parameters, std::span<std::byte> input) override {
    fold_(step, this->get_value(parameters), cast_elements<T>(input));
  }
  [[gnu::hot]] void apply(std::uint64_t step, const void* parameters, std::span<std::byte> state,
                          StepOutput& output) override {
    apply_(step, this->get_value(parameters), cast_elements<T>(state), output);
  }

 private:
  Fold& fold_;
  Apply& apply_;
};

template <typename T, typename GetParameters, typename Fold, typename Apply>
class TypedSparseProgram final : public TypedParameters<SparseStepProgram, T, GetParameters> {
 public:
  static_assert(
      std::invocable<Apply&, std::uint64_t, const ParameterType<T, GetParameters>&, SparseView<T>, StepOutput&>,
      "if fold takes a SparseView, apply must take one too");

  TypedSparseProgram(GetParameters& parameter_function, Fold& fold_function, Apply& apply_function)
      : TypedParameters<SparseStepProgram, T, GetParameters>(parameter_function, sizeof(T)),
        fold_(fold_function),
        apply_(apply_function) {}

  [[gnu::hot]] void fold_sparse(std::uint64_t step, const void* parameters, SparseVector& input) override {
    fold_(step, this->get_value(parameters), SparseView<T>(input));
  }
  [[gnu::hot]] void apply_sparse(std::uint64_t step, const void* parameters, SparseVector& state,
                                 StepOutput& output) override {
    apply_(step, this->get_value(parameters), SparseView<T>(state), output);
  }

 private:
  Fold& fold_;
  Apply& apply_;
};

// A generic `fold` gets a span, and is not instantiated for a view.
template <typename Fold, typename T, typename Parameters>
concept SparseFold = !std::invocable<Fold&, std::uint64_t, const Parameters&, std::span<T>> &&
                     std::invocable<Fold&, std::uint64_t, const Parameters&, SparseView<T>>;

}  // namespace detail

template <typename Operation>
class StepLoop {
 public:
  using ElementType = typename Operation::ElementType;

  StepLoop(Communicator& communicator, Operation operation, StepLoopOptions options)
      : operation_(std::move(operation)), communicator_(communicator), options_(std::move(options)) {}

  // Collective. `initial` has one size on all ranks, and rank 0's value counts.
  // With T as ElementType, and any type P that has operator==:
  //
  //   P get_parameters(std::uint64_t step, std::span<const T> carry);          // The same result on all ranks.
  //   void fold(std::uint64_t step, const P& parameters, std::span<T> input);  // `input` starts as the identity.
  //   void apply(std::uint64_t step, const P& parameters, std::span<T> state, StepOutput& output);
  //
  // get_parameters and fold are also called with predicted arguments, in any order. apply sees true arguments only, in
  // step order; a recovery repeats some steps. If an option is false, the functions can see wrong states before the
  // loop fails, but nothing from those is stored or returned. Recovers from transient failures, and throws Error for
  // any other.
  //
  // fold and apply may both take a SparseView<T> instead of the span. That implies StepLoopOptions::is_in_place.
  template <typename GetParameters, typename Fold, typename Apply>
  StepLoopResult<ElementType> run(std::vector<ElementType> initial, GetParameters&& get_parameters, Fold&& fold,
                                  Apply&& apply) {
    if constexpr (detail::SparseFold<Fold, ElementType, detail::ParameterType<ElementType, GetParameters>>) {
      detail::TypedSparseProgram<ElementType, GetParameters, Fold, Apply> program(get_parameters, fold, apply);
      StepLoopOptions options = options_;
      options.is_in_place = true;
      return run_program(std::move(initial), program, options);
    } else {
      detail::TypedStepProgram<ElementType, GetParameters, Fold, Apply> program(get_parameters, fold, apply);
      return run_program(std::move(initial), program, options_);
    }
  }

 private:
  StepLoopResult<ElementType> run_program(std::vector<ElementType> carry, auto& program,
                                          const StepLoopOptions& options) {
    program.set_has_element_function(detail::kHasElementFunction<Operation>);
    const StepLoopSummary summary =
        run_step_loop(communicator_, operation_.get_view(), program, std::as_writable_bytes(std::span(carry)), options);
    return {summary, std::move(carry)};
  }

  Operation operation_;
  Communicator& communicator_;
  StepLoopOptions options_;
};

}  // namespace rankscan
