// The type-erased step loop, which StepLoop and the language bindings wrap. See docs/guides/step-loop.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string_view>

#include "rankscan/communicator.hpp"
#include "rankscan/data_set.hpp"
#include "rankscan/export.h"
#include "rankscan/output.hpp"

namespace rankscan {

inline constexpr std::uint64_t kAutoWindow = 0;

// Equal on all ranks. It covers the steps since the job started or resumed.
struct SpeculationStatistics {
  std::uint64_t batch_count = 0;             // Fused calls.
  std::uint64_t scanned_step_count = 0;      // Steps in all batches, discarded ones included.
  std::uint64_t window_sum = 0;              // The sum, over scanned steps, of the steps in flight at their start.
  std::uint64_t rollback_count = 0;          // Batches whose totals revealed at least one misprediction.
  std::uint64_t discarded_step_count = 0;    // Scanned steps that had to be folded and scanned again.
  std::uint64_t parameter_change_count = 0;  // Steps whose parameters differ from those of the previous step.
  std::uint64_t sequential_step_count = 0;   // Steps that ran rank after rank, because a partial result failed.
  std::uint64_t chained_step_count = 0;      // Steps whose carry was computed on one host only.

  [[nodiscard]] double get_mean_window() const noexcept {
    return scanned_step_count == 0 ? 0 : static_cast<double>(window_sum) / static_cast<double>(scanned_step_count);
  }
};

struct StepLoopProgress {
  std::uint64_t step_count = 0;            // This rank has applied the steps before it. A recovery can lower it.
  std::uint64_t saved_step_count = 0;      // All output before it is durable. The loss of output lowers it.
  std::uint64_t missing_output_count = 0;  // The pairs of a partition and a step whose output is not recomputed yet.
};

// Equal on all ranks.
struct StepLoopSummary {
  std::uint64_t step_count = 0;  // The completed steps, to which the carry and the digest belong.
  bool is_stopped = false;       // A stop request ended the loop before it was complete.
  std::uint64_t digest = 0;      // The sum of all StepOutput::add_to_digest values of all ranks, modulo 2^64.
  SpeculationStatistics statistics{};
};

// step_count, partition_count, input, window, commit, is_in_place, has_uniform_parameters, output.identity and whether
// output.directory is empty must be equal on all ranks. Callbacks are optional, and run on the loop's thread. An
// exception in one fails the loop on all ranks.
struct StepLoopOptions {
  std::uint64_t step_count = 0;  // With `input`, 0 means all of its steps.
  // The result depends on it, and not on the rank count p. Rank r runs the partitions from partition_count·r/p up to
  // partition_count·(r + 1)/p, both rounded down. 0 means that of `input`, or else p.
  std::uint64_t partition_count = 0;
  // The loop passes each cell to the functions of its step and partition, and waits for cells that are unreachable. The
  // set's fingerprint is a part of the run's identity. The job then restarts and moves ranks without a launch option.
  std::optional<DataSet> input{};
  // The most steps in flight; 1 is lockstep. Memory and the timeout can lower it. kAutoWindow also adapts it to the
  // mispredictions.
  std::uint64_t window = kAutoWindow;
  OutputOptions output{};
  // With kBlocking each batch runs its own agreement, and batches do not overlap.
  Commit commit = Commit::kDeferred;
  // With an exact operator, `apply` defines the result: each rank gets the state that the previous one has left. The
  // loop predicts those states, for which `fold` and `apply` must both replace any vector v with v·input, and ranks
  // that share a core work on one vector. A wrong prediction gives kInvalidArgument. A step also succeeds if `fold`
  // throws on the identity, unless it throws on the rank's state too.
  bool is_in_place = false;

  // Polled once for each batch. Once it returns true on any rank, all ranks save a checkpoint and return.
  std::function<bool()> is_stop_requested{};
  // Called with the next step: before the first, and whenever steps are repeated, as after a recovery or for lost
  // output. It may make collective calls.
  std::function<void(std::uint64_t first_step)> on_start{};
  // Called after each batch, and after the last checkpoint. It must not make collective calls.
  std::function<void(const StepLoopProgress&)> on_progress{};
  // Called with the result; again if a rank fails before all ranks have returned from it. It may make collective calls.
  std::function<void(const StepLoopSummary&, std::span<const std::byte> carry)> on_finish{};

  // The parameters of all ranks are those that get_parameters returns on rank 0. Ranks then reuse parameters, and hosts
  // can omit carries. A rank that computes other bytes gives kMismatch. It needs ProgramTraits::has_parameter_bytes.
  bool has_uniform_parameters = false;
  // A loop that is not stopped checks the copies of its output again after on_finish. If some are lost, it restores
  // them and repeats on_finish. Set it if on_finish reads the output.
  bool checks_output_after_finish = false;
  // A `step` needs it if the operator is not exact, and no other loop calls it. `actual` is what `step` has made of a
  // partition's state, and `expected` is state·input. It must be pure, and returns the index of an element in which
  // they differ by more than rounding. That gives kInvalidArgument. StepLoop derives it from its `are_close`.
  std::function<std::optional<std::size_t>(std::span<const std::byte> expected, std::span<const std::byte> actual)>
      find_distant_element{};
};

// The arguments of one call of `step`, `fold` or `apply`.
struct StepContext {
  std::uint64_t step = 0;
  std::uint64_t partition = 0;
  // The cell of StepLoopOptions::input, or empty. It is valid during the call.
  std::span<const std::byte> input{};
  // True for `fold`, and for a `step` whose output is discarded. The vector is then not the partition's state, so a
  // check of its values would fail needlessly.
  bool is_prediction = false;
};

// Collects what `step` or `apply` produces in one step of one partition.
class StepOutput {
 public:
  // False if appended bytes are discarded: there is no output directory, or it already has this step's bytes.
  [[nodiscard]] virtual bool is_stored() const = 0;
  virtual void append_bytes(std::span<const std::byte> bytes) = 0;
  // Adds `value` to StepLoopSummary::digest, exactly once in spite of recoveries.
  virtual void add_to_digest(std::uint64_t value) noexcept = 0;
  // Appends StepContext::input. If no further bytes follow, a host that has this cell does not receive it again with
  // the output's copy.
  virtual void append_input(std::span<const std::byte> input) { append_bytes(input); }
  // Requires is_stored(). The partition's group, which is the same in all steps and jobs of a run with this partition
  // count. It is the partition alone unless the run started with OutputOptions::has_partition_groups.
  [[nodiscard]] virtual PartitionGroup get_group() const { return {}; }

  void append_text(std::string_view text) { append_bytes(std::as_bytes(std::span(text))); }
  // Padding bytes of `record` are stored as they are, so use a type without padding.
  template <Element Record>
  void append_record(const Record& record) {
    static_assert(!std::ranges::borrowed_range<Record> && !std::is_pointer_v<Record>,
                  "append_record would store an address; use append_bytes or append_text");
    append_bytes(std::as_bytes(std::span(&record, 1)));
  }

 protected:
  ~StepOutput() = default;
};

// The output of a `step` that runs as a prediction.
class DiscardedOutput final : public StepOutput {
 public:
  [[nodiscard]] bool is_stored() const override { return false; }
  void append_bytes(std::span<const std::byte> /*bytes*/) override {}
  void add_to_digest(std::uint64_t /*value*/) noexcept override {}
};

// Collects the output of one step of several partitions. StepOutput's methods refer to the selected one.
class RangeOutput : public StepOutput {
 public:
  // `index` is that of the partition's context; it is 0 at first. An exception is attributed to the selected partition.
  virtual void select_partition(std::size_t index) = 0;

 protected:
  ~RangeOutput() = default;
};

// What the loop needs to know about a program to run and verify it. It is equal on all ranks.
struct ProgramTraits {
  // `apply` is the program's `step`, and `fold` calls that with a DiscardedOutput. It implies is_in_place and
  // has_uniform_parameters.
  bool has_step_function = false;
  // The program implements fold_range and apply_range.
  bool has_range_functions = false;
  // The operator's function sees one element at a time, so that is_element_wise is no promise.
  bool has_element_function = false;
  // Optional. With may_have_unused_bytes, a byte that it ignores counts as unused.
  bool (*are_elements_equal)(const void* first, const void* second) = nullptr;
  // Equal elements can differ in bytes that OperatorView::value_mask keeps, such as those of a union.
  bool may_have_unused_bytes = false;
  // The program implements get_parameter_bytes.
  bool has_parameter_bytes = false;
  // The parameters have only one possible value, such as that of an empty type.
  bool has_constant_parameters = false;
};

class SparseStepProgram;

// The three pure functions of a loop. Vectors have the size of the carry, and are aligned as an operator's operands.
class StepProgram {
 public:
  // An immutable value of a type that only the program knows.
  using Parameters = std::shared_ptr<const void>;

  // Never returns null. To save an allocation it may return `candidate`, if that is not null and has the same value.
  virtual Parameters get_parameters(std::uint64_t step, std::span<const std::byte> carry,
                                    const Parameters& candidate) = 0;
  virtual bool are_equal(const void* first_parameters, const void* second_parameters) = 0;
  // `input` holds identity elements, or zeros if the operator has no identity; with is_in_place, any vector.
  virtual void fold(const StepContext& context, const void* parameters, std::span<std::byte> input) = 0;
  // `state` is carry·prefix, and may be overwritten.
  virtual void apply(const StepContext& context, const void* parameters, std::span<std::byte> state,
                     StepOutput& output) = 0;
  // Each has the effect of calling `fold`, or `apply`, for `contexts` in order on one vector. Those are all of this
  // rank's partitions in one step, and at least one. Their inputs are adjacent in memory. With
  // ProgramTraits::has_range_functions, a loop that is in place and has an exact operator calls these for dense
  // vectors, except while it explains a failure.
  virtual void fold_range(std::span<const StepContext> /*contexts*/, const void* /*parameters*/,
                          std::span<std::byte> /*input*/) {}
  virtual void apply_range(std::span<const StepContext> /*contexts*/, const void* /*parameters*/,
                           std::span<std::byte> /*state*/, RangeOutput& /*output*/) {}
  // Sets the elements' padding bytes to zero, in a copy that the loop hashes to recognise a run.
  // Returns false if the element type may have padding that it does not clear. `vector` can be empty.
  virtual bool clear_padding(std::span<std::byte> /*vector*/) noexcept { return false; }
  // The spans of the result are valid until the next call of any method.
  [[nodiscard]] virtual ProgramTraits get_traits() { return {}; }
  // Bytes that determine the parameters, and are equal for equal ones in any process. They are valid as long.
  virtual std::span<const std::byte> get_parameter_bytes(const void* /*parameters*/) { return {}; }
  // Null unless this is a SparseStepProgram. The library does not rely on run-time type information.
  virtual SparseStepProgram* get_sparse_program() noexcept { return nullptr; }

 protected:
  ~StepProgram() = default;
};

// Collective. `carry` holds the initial vector, of which rank 0's value counts, and receives the final one. Recovers
// from transient failures; throws Error for any other, and then leaves `carry` unchanged.
RANKSCAN_EXPORT StepLoopSummary run_step_loop(Communicator& communicator, const OperatorView& operation,
                                              StepProgram& program, std::span<std::byte> carry,
                                              const StepLoopOptions& options);
// The same with two vectors, which may be one. `initial` must not change during the call. If `result` is empty, only
// on_finish gets the final vector.
RANKSCAN_EXPORT StepLoopSummary run_step_loop(Communicator& communicator, const OperatorView& operation,
                                              StepProgram& program, std::span<const std::byte> initial,
                                              std::span<std::byte> result, const StepLoopOptions& options);

}  // namespace rankscan
