// A chain of dependent steps, with speculation, recovery, checkpoints and ordered output. It means this program:
//
//   state = initial
//   for each step:
//     parameters = get_parameters(step, state)
//     for each partition:
//       step({step, partition}, parameters, state, output)
//
// The partitions run in parallel, on states that a scan predicts and the loop verifies. docs/guides/step-loop.md
// also defines the result for a rounding operator, and for a program of `fold` and `apply`.
#pragma once

#include <algorithm>
#include <array>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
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

// The first argument of `fold` or `apply`. A generic function gets the step's index.
template <typename Function, typename... Arguments>
[[gnu::always_inline]] inline void invoke_with_context(Function& function, const StepContext& context,
                                                       Arguments&&... arguments) {
  if constexpr (std::invocable<Function&, const std::uint64_t&, Arguments...>) {
    function(context.step, std::forward<Arguments>(arguments)...);
  } else {
    function(context, std::forward<Arguments>(arguments)...);
  }
}

template <typename Function, typename... Arguments>
concept InvocableWithContext = std::invocable<Function&, const std::uint64_t&, Arguments...> ||
    std::invocable<Function&, const StepContext&, Arguments...>;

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
    if (candidate != nullptr && is_same_value(get_value(candidate.get()), value)) {
      return candidate;
    }
    return std::make_shared<const Value>(std::move(value));
  }
  bool are_equal(const void* first_parameters, const void* second_parameters) final {
    return is_same_value(get_value(first_parameters), get_value(second_parameters));
  }
  bool clear_padding(std::span<std::byte> vector) noexcept final {
    for (T& element : cast_elements<T>(vector)) detail::clear_padding(element);
    return can_clear_padding<T>();
  }

  [[nodiscard]] ProgramTraits get_traits() final {
    ProgramTraits traits{.has_step_function = has_step_function_,
                         .has_element_function = has_element_function_,
                         .may_have_unused_bytes = detail::may_contain_union<T>() || !can_clear_padding<T>(),
                         .has_parameter_bytes = HasValueBytes<Value>};
    if constexpr (has_value_comparison<T>()) traits.are_elements_equal = &is_equal<T>;
    traits.has_constant_parameters = std::is_empty_v<Value>;
    return traits;
  }
  std::span<const std::byte> get_parameter_bytes([[maybe_unused]] const void* parameters) final {
    if constexpr (HasValueBytes<Value>) return get_value_bytes(get_value(parameters), byte_buffer_);
    return {};
  }

  void set_has_element_function(bool has_element_function) noexcept { has_element_function_ = has_element_function; }
  void set_has_step_function(bool has_step_function) noexcept { has_step_function_ = has_step_function; }

 protected:
  explicit TypedParameters(GetParameters& parameter_function, auto... base_arguments)
      : Base(base_arguments...), get_parameters_(parameter_function) {}
  ~TypedParameters() = default;

  static const Value& get_value(const void* parameters) noexcept { return *static_cast<const Value*>(parameters); }

 private:
  // operator== may ignore a field that fold reads, or the sign of a zero.
  bool is_same_value(const Value& first, const Value& second) {
    if (!(first == second)) return false;
    if constexpr (HasValueBytes<Value> && !std::is_empty_v<Value>) {
      return std::ranges::equal(get_value_bytes(first, comparison_buffers_[0]),
                                get_value_bytes(second, comparison_buffers_[1]));
    }
    return true;
  }

  GetParameters& get_parameters_;
  bool has_element_function_ = false;
  bool has_step_function_ = false;
  std::vector<std::byte> byte_buffer_;
  std::array<std::vector<std::byte>, 2> comparison_buffers_;
};

template <typename T, typename GetParameters, typename Fold, typename Apply>
class TypedStepProgram final : public TypedParameters<StepProgram, T, GetParameters> {
 public:
  TypedStepProgram(GetParameters& parameter_function, Fold& fold_function, Apply& apply_function)
      : TypedParameters<StepProgram, T, GetParameters>(parameter_function),
        fold_(fold_function),
        apply_(apply_function) {}

  [[gnu::hot]] void fold(const StepContext& context, const void* parameters, std::span<std::byte> input) override {
    invoke_with_context(fold_, context, this->get_value(parameters), cast_elements<T>(input));
  }
  [[gnu::hot]] void apply(const StepContext& context, const void* parameters, std::span<std::byte> state,
                          StepOutput& output) override {
    invoke_with_context(apply_, context, this->get_value(parameters), cast_elements<T>(state), output);
  }

 private:
  Fold& fold_;
  Apply& apply_;
};

template <typename T, typename GetParameters, typename Fold, typename Apply>
class TypedSparseProgram final : public TypedParameters<SparseStepProgram, T, GetParameters> {
 public:
  static_assert(InvocableWithContext<Apply, const ParameterType<T, GetParameters>&, SparseView<T>, StepOutput&>,
                "if fold takes a SparseView, apply must take one too");

  TypedSparseProgram(GetParameters& parameter_function, Fold& fold_function, Apply& apply_function)
      : TypedParameters<SparseStepProgram, T, GetParameters>(parameter_function, sizeof(T)),
        fold_(fold_function),
        apply_(apply_function) {}

  [[gnu::hot]] void fold_sparse(const StepContext& context, const void* parameters, SparseVector& input) override {
    invoke_with_context(fold_, context, this->get_value(parameters), SparseView<T>(input));
  }
  [[gnu::hot]] void apply_sparse(const StepContext& context, const void* parameters, SparseVector& state,
                                 StepOutput& output) override {
    invoke_with_context(apply_, context, this->get_value(parameters), SparseView<T>(state), output);
  }

 private:
  Fold& fold_;
  Apply& apply_;
};

// A generic `fold` gets a span, and is not instantiated for a view.
template <typename Fold, typename T, typename Parameters>
concept SparseFold = !InvocableWithContext<Fold, const Parameters&, std::span<T>> &&
                     InvocableWithContext<Fold, const Parameters&, SparseView<T>>;

// The vector that `step` takes after `Arguments`. A generic function gets a span.
template <typename Step, typename T, typename... Arguments>
using StepVector =
    std::conditional_t<std::invocable<Step&, const StepContext&, Arguments..., std::span<T>, StepOutput&>, std::span<T>,
                       SparseView<T>>;

struct NoParameters {
  friend bool operator==(NoParameters, NoParameters) = default;
};

}  // namespace detail

template <typename Operation>
class StepLoop {
 public:
  using ElementType = typename Operation::ElementType;

  StepLoop(Communicator& communicator, Operation operation, StepLoopOptions options)
      : operation_(std::move(operation)), communicator_(communicator), options_(std::move(options)) {}

  // For a `step` whose operator rounds. `are_close` is pure, and tells whether two elements differ only by rounding.
  // The loop fails unless that holds for what `step` makes of each state, and state·input.
  template <std::predicate<const ElementType&, const ElementType&> AreClose>
  StepLoop(Communicator& communicator, Operation operation, StepLoopOptions options, AreClose are_close)
      : StepLoop(communicator, std::move(operation), std::move(options)) {
    options_.find_distant_element = [are_close = std::move(are_close)](
                                        std::span<const std::byte> expected,
                                        std::span<const std::byte> actual) -> std::optional<std::size_t> {
      const auto expected_elements = detail::cast_elements<const ElementType>(expected);
      const auto actual_elements = detail::cast_elements<const ElementType>(actual);
      for (std::size_t index = 0; index < expected_elements.size(); ++index) {
        const std::size_t offset = index * sizeof(ElementType);
        const bool is_identical = std::memcmp(&expected[offset], &actual[offset], sizeof(ElementType)) == 0;
        if (!is_identical && !are_close(expected_elements[index], actual_elements[index])) return index;
      }
      return std::nullopt;
    };
  }

  // All forms of run are collective. `initial` has one size on all ranks, and rank 0's value counts. They recover from
  // transient failures, and throw Error for any other. With T as ElementType, and any type P that has operator==:
  //
  //   P get_parameters(std::uint64_t step, std::span<const T> carry);
  //   void step(const StepContext& context, const P& parameters, std::span<T> state, StepOutput& output);
  //
  // `step` replaces `state` with state·x, where x is what it makes of the identity. Both functions are pure, and are
  // also called with predicted arguments, in any order; the output of those calls is discarded. `step` may take a
  // SparseView<T> instead of the span. The operator must be exact, or the loop must have `are_close`.
  template <typename GetParameters, typename Step>
  StepLoopResult<ElementType> run(std::vector<ElementType> initial, GetParameters&& get_parameters, Step&& step) {
    using Parameters = detail::ParameterType<ElementType, GetParameters>;
    using Vector = detail::StepVector<Step, ElementType, const Parameters&>;
    static_assert(std::invocable<Step&, const StepContext&, const Parameters&, Vector, StepOutput&>,
                  "step must take a StepContext, the parameters, a span or a SparseView, and a StepOutput");
    auto apply = [&step](const StepContext& context, const Parameters& parameters, Vector state, StepOutput& output) {
      step(context, parameters, state, output);
    };
    auto fold = [apply](const StepContext& context, const Parameters& parameters, Vector input) {
      DiscardedOutput output;
      apply(context, parameters, input, output);
    };
    return run_functions(std::move(initial), get_parameters, fold, apply, /*has_step_function=*/true);
  }

  // The same without parameters: void step(const StepContext& context, std::span<T> state, StepOutput& output).
  template <typename Step>
  StepLoopResult<ElementType> run(std::vector<ElementType> initial, Step&& step) {
    using Vector = detail::StepVector<Step, ElementType>;
    static_assert(std::invocable<Step&, const StepContext&, Vector, StepOutput&>,
                  "step must take a StepContext, a span or a SparseView, and a StepOutput");
    return run(
        std::move(initial), [](std::uint64_t, std::span<const ElementType>) { return detail::NoParameters(); },
        [&step](const StepContext& context, detail::NoParameters, Vector state, StepOutput& output) {
          step(context, state, output);
        });
  }

  // The operator defines the states of this form. Either function may take a StepContext instead of the step's index:
  //
  //   void fold(std::uint64_t step, const P& parameters, std::span<T> input);  // `input` starts as the identity.
  //   void apply(std::uint64_t step, const P& parameters, std::span<T> state, StepOutput& output);
  //
  // get_parameters and fold are also called with predicted arguments, in any order. apply sees true arguments only, in
  // step order; a recovery repeats some steps. If an option is false, the functions can see wrong states before the
  // loop fails, but nothing from those is stored or returned.
  //
  // fold and apply may both take a SparseView<T> instead of the span. That implies StepLoopOptions::is_in_place.
  template <typename GetParameters, typename Fold, typename Apply>
  StepLoopResult<ElementType> run(std::vector<ElementType> initial, GetParameters&& get_parameters, Fold&& fold,
                                  Apply&& apply) {
    return run_functions(std::move(initial), get_parameters, fold, apply, /*has_step_function=*/false);
  }

  // The same for a long `initial` that a host's ranks share, as through a mapped file. It must not change during the
  // call. Only on_finish gets the final carry.
  template <typename GetParameters, typename Fold, typename Apply>
  StepLoopSummary run_from(std::span<const ElementType> initial, GetParameters&& get_parameters, Fold&& fold,
                           Apply&& apply) {
    return run_program(initial, {}, get_parameters, fold, apply, /*has_step_function=*/false);
  }

 private:
  template <typename GetParameters, typename Fold, typename Apply>
  StepLoopResult<ElementType> run_functions(std::vector<ElementType> carry, GetParameters& get_parameters, Fold& fold,
                                            Apply& apply, bool has_step_function) {
    const StepLoopSummary summary = run_program(carry, carry, get_parameters, fold, apply, has_step_function);
    return {summary, std::move(carry)};
  }

  template <typename GetParameters, typename Fold, typename Apply>
  StepLoopSummary run_program(std::span<const ElementType> initial, std::span<ElementType> result,
                              GetParameters& get_parameters, Fold& fold, Apply& apply, bool has_step_function) {
    constexpr bool kIsSparse = detail::SparseFold<Fold, ElementType, detail::ParameterType<ElementType, GetParameters>>;
    std::conditional_t<kIsSparse, detail::TypedSparseProgram<ElementType, GetParameters, Fold, Apply>,
                       detail::TypedStepProgram<ElementType, GetParameters, Fold, Apply>>
        program(get_parameters, fold, apply);
    program.set_has_element_function(detail::kHasElementFunction<Operation>);
    program.set_has_step_function(has_step_function);
    StepLoopOptions options = options_;
    options.is_in_place = options.is_in_place || kIsSparse;
    return run_step_loop(communicator_, operation_.get_view(), program, std::as_bytes(initial),
                         std::as_writable_bytes(result), options);
  }

  Operation operation_;
  Communicator& communicator_;
  StepLoopOptions options_;
};

}  // namespace rankscan
