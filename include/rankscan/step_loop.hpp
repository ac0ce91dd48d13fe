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

#include "rankscan/padding.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan {

template <typename T>
struct StepLoopResult : StepLoopSummary {
  std::vector<T> carry;
};

namespace detail {

template <typename T, typename GetParameters, typename Fold, typename Apply>
class TypedStepProgram final : public StepProgram {
 public:
  using Value = std::remove_cvref_t<std::invoke_result_t<GetParameters&, std::uint64_t, std::span<const T>>>;
  static_assert(std::equality_comparable<Value>, "get_parameters must return a type with operator==");
  static_assert(!std::ranges::borrowed_range<Value> && !std::is_pointer_v<Value>,
                "get_parameters must return a value, because the carry changes while the parameters are in use");

  TypedStepProgram(GetParameters& parameter_function, Fold& fold_function, Apply& apply_function)
      : get_parameters_(parameter_function), fold_(fold_function), apply_(apply_function) {}

  [[gnu::hot]] Parameters get_parameters(std::uint64_t step, std::span<const std::byte> carry,
                                         const Parameters& candidate) override {
    Value value = get_parameters_(step, cast_elements<const T>(carry));
    if (candidate != nullptr && get_value(candidate.get()) == value) {
      return candidate;
    }
    return std::make_shared<const Value>(std::move(value));
  }
  bool are_equal(const void* first_parameters, const void* second_parameters) override {
    return get_value(first_parameters) == get_value(second_parameters);
  }
  [[gnu::hot]] void fold(std::uint64_t step, const void* parameters, std::span<std::byte> input) override {
    fold_(step, get_value(parameters), cast_elements<T>(input));
  }
  [[gnu::hot]] void apply(std::uint64_t step, const void* parameters, std::span<std::byte> state,
                          StepOutput& output) override {
    apply_(step, get_value(parameters), cast_elements<T>(state), output);
  }
  bool clear_padding(std::span<std::byte> vector) noexcept override {
    for (T& element : cast_elements<T>(vector)) detail::clear_padding(element);
    return can_clear_padding<T>();
  }

 private:
  static const Value& get_value(const void* parameters) noexcept { return *static_cast<const Value*>(parameters); }
  template <typename Target, typename Byte>
  static std::span<Target> cast_elements(std::span<Byte> bytes) noexcept {
    return {reinterpret_cast<Target*>(bytes.data()), bytes.size() / sizeof(T)};
  }

  GetParameters& get_parameters_;
  Fold& fold_;
  Apply& apply_;
};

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
  // step order; a recovery repeats some steps. Recovers from transient failures, and throws Error for any other.
  template <typename GetParameters, typename Fold, typename Apply>
  StepLoopResult<ElementType> run(std::vector<ElementType> initial, GetParameters&& get_parameters, Fold&& fold,
                                  Apply&& apply) {
    detail::TypedStepProgram<ElementType, GetParameters, Fold, Apply> program(get_parameters, fold, apply);
    const StepLoopSummary summary = run_step_loop(communicator_, operation_.get_view(), program,
                                                  std::as_writable_bytes(std::span(initial)), options_);
    return {summary, std::move(initial)};
  }

 private:
  Operation operation_;
  Communicator& communicator_;
  StepLoopOptions options_;
};

}  // namespace rankscan
