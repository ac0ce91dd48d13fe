// The decoded states and the parameters from which a repair group recomputes a range of steps.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/aligned_buffer.hpp"
#include "loop/repair/log_transfer.hpp"
#include "loop/storage/missing_output.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

// What a repair knows of the loop's vectors.
struct VectorDescription {
  std::span<const std::byte> initial;  // The carry before step 0.
  std::size_t alignment = 0;

  // Returns an aligned copy.
  [[nodiscard]] AlignedBuffer copy_vector(std::span<const std::byte> vector) const;
};

// A row is one state that passes through the group's members in order. Without a wrap, row i is the range's step i.
// With one, that holds for the members after the wrap. The earlier members run the previous step in that row, so there
// is one more row. In step 0 they run nothing, and the state is the initial carry.
class LoggedSteps {
 public:
  using ParameterFunction =
      std::function<StepProgram::Parameters(std::uint64_t step, std::span<const std::byte> carry)>;

  // `log` has the entries of group.get_logged_steps(steps). Throws std::runtime_error if one is corrupt.
  LoggedSteps(const storage::RepairGroup& group, storage::StepRange steps, const LogSegment& log,
              const VectorDescription& vectors, ParameterFunction get_parameters);

  [[nodiscard]] std::size_t get_row_count() const noexcept { return states_.size(); }
  // The steps that `rank` runs in all rows.
  [[nodiscard]] storage::StepRange get_steps(std::uint32_t rank) const noexcept {
    return {precedes_wrap(rank) ? first_logged_step_ : steps_.begin, steps_.end};
  }
  [[nodiscard]] std::size_t get_row(std::uint32_t rank, std::uint64_t step) const noexcept {
    return step + (precedes_wrap(rank) ? 1 : 0) - steps_.begin;
  }
  // Initially the state of the group's first member.
  [[nodiscard]] std::span<std::byte> get_state(std::size_t row) { return {states_[row].get(), vector_bytes_}; }
  // Calls the parameter function once for each logged carry.
  [[nodiscard]] const void* get_parameters(std::uint64_t step);

 private:
  struct LoggedCarry {
    std::uint64_t step = 0;
    AlignedBuffer carry;
    StepProgram::Parameters parameters{};
  };

  [[nodiscard]] bool precedes_wrap(std::uint32_t rank) const noexcept { return rank >= first_rank_before_wrap_; }

  storage::StepRange steps_;
  std::uint64_t first_logged_step_;
  std::uint32_t first_rank_before_wrap_;  // Exceeds all ranks if there is no wrap.
  std::size_t vector_bytes_;
  ParameterFunction parameter_function_;
  std::vector<AlignedBuffer> states_;
  std::vector<LoggedCarry> carries_;
  std::vector<std::size_t> carry_indices_;  // For each step from first_logged_step_ on.
};

}  // namespace rankscan::loop
