// Lets any process of a step loop recompute any rank's lost output. docs/output-directory.md has an example.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <type_traits>
#include <utility>

#include "rankscan/step_program.hpp"

namespace rankscan {

// The loop calls it on a background thread, one call at a time, while the program's own functions run on the loop's
// thread. After an exception, or a call that exceeds OutputOptions::io_timeout, the loop recomputes the output without
// it. Such a call may outlive the loop, so a recomputer that can block must own the data that it uses.
class OutputRecomputer {
 public:
  virtual ~OutputRecomputer() = default;

  // Equivalent to the program's get_parameters. The result is passed only to this object's apply().
  virtual StepProgram::Parameters get_parameters(std::uint64_t step, std::span<const std::byte> carry) = 0;
  // Announces that apply() is called next for the steps [first_step, end_step) of `rank`, in order.
  virtual void select_steps(int /*rank*/, std::uint64_t /*first_step*/, std::uint64_t /*end_step*/) {}
  // Equivalent to the program's in-place `apply` on `rank`: it appends the same bytes, and replaces the dense `state`
  // with state·input.
  virtual void apply(int rank, std::uint64_t step, const void* parameters, std::span<std::byte> state,
                     StepOutput& output) = 0;
};

namespace detail {

template <typename T, typename GetParameters, typename Apply>
class TypedOutputRecomputer final : public OutputRecomputer {
 public:
  TypedOutputRecomputer(GetParameters parameter_function, Apply apply_function)
      : get_parameters_(std::move(parameter_function)), apply_(std::move(apply_function)) {}

  StepProgram::Parameters get_parameters(std::uint64_t step, std::span<const std::byte> carry) override {
    return std::make_shared<const Value>(
        get_parameters_(step, std::span(reinterpret_cast<const T*>(carry.data()), carry.size() / sizeof(T))));
  }
  void apply(int rank, std::uint64_t step, const void* parameters, std::span<std::byte> state,
             StepOutput& output) override {
    apply_(rank, step, *static_cast<const Value*>(parameters),
           std::span(reinterpret_cast<T*>(state.data()), state.size() / sizeof(T)), output);
  }

 private:
  using Value = std::remove_cvref_t<std::invoke_result_t<GetParameters&, std::uint64_t, std::span<const T>>>;

  GetParameters get_parameters_;
  Apply apply_;
};

}  // namespace detail

// Returns a value for OutputOptions::recomputer. With T as the loop's element type:
//
//   P get_parameters(std::uint64_t step, std::span<const T> carry);
//   void apply(int rank, std::uint64_t step, const P& parameters, std::span<T> state, StepOutput& output);
template <Element T, typename GetParameters, typename Apply>
[[nodiscard]] std::shared_ptr<OutputRecomputer> make_output_recomputer(GetParameters get_parameters, Apply apply) {
  return std::make_shared<detail::TypedOutputRecomputer<T, GetParameters, Apply>>(std::move(get_parameters),
                                                                                  std::move(apply));
}

}  // namespace rankscan
