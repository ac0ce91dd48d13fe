// Calls the program's functions for one rank's range of partitions, so that the rest of the loop sees one `fold` and
// one `apply` for each rank and step.
//
// Unless every rank has exactly one partition, those two are in place, whatever the program's form: `fold` appends the
// range's inputs to a block, and `apply` advances a state over the range. Memory must not grow with the range, so
// `apply` folds each input again, unless the program itself is in place or the NodeCache has the step.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "loop/block/block_operator.hpp"
#include "loop/step/node_cache.hpp"
#include "loop/step/step_failure.hpp"
#include "loop/step/step_input.hpp"
#include "rankscan/step_program.hpp"
#include "storage/partition_map.hpp"

namespace rankscan::loop {

// `options` are resolved. Equal on all ranks.
[[nodiscard]] PartitionMap make_partition_map(const StepLoopOptions& options, int rank_count);

class PartitionRunner {
 public:
  PartitionRunner(StepProgram& program, const BlockOperator& operation, const StepLoopOptions& options, int rank,
                  int rank_count, std::chrono::nanoseconds timeout = kNoTimeout);

  [[nodiscard]] const PartitionMap& get_map() const noexcept { return naming_.map; }
  [[nodiscard]] const FailureNaming& get_naming() const noexcept { return naming_; }
  [[nodiscard]] std::uint32_t get_range_length() const noexcept { return range_length_; }
  // The program's own `apply` defines the next partition's state.
  [[nodiscard]] bool is_program_in_place() const noexcept { return is_program_in_place_; }
  // fold_step and apply_step both replace any block b with b·input.
  [[nodiscard]] bool is_in_place() const noexcept { return is_program_in_place_ || method_ != Method::kDirect; }

  // These three throw what the program or StepInput throws. describe_current_exception then tells where.

  // `block` has been initialized, and only folded since. The operator's exception sets its has_operator_failed.
  // Only with a `budget` it can throw InputPending.
  void fold_step(std::uint64_t step, const void* parameters, std::byte* block, const WorkBudget* budget = nullptr);
  void apply_step(std::uint64_t step, const void* parameters, std::byte* state, RangeOutput& output);
  // Requires is_in_place() and an exact operator. Replaces the dense state with its successor, without `apply`.
  void advance_state(std::uint64_t step, const void* parameters, std::byte* state);
  // Call it in a catch block.
  [[nodiscard]] StepFailure describe_current_exception(std::uint64_t step) const;

  // No step that has been folded so far will be applied.
  void forget_steps() { node_cache_.release_steps_before(UINT64_MAX); }

  // `index` is that of a partition in this rank's range. The context's input is valid until the next call.
  [[nodiscard]] StepContext make_context(std::uint64_t step, std::uint32_t index, StepPhase phase);

 private:
  enum class Method : std::uint8_t {
    kDirect,  // The functions work on the block itself.
    kChain,   // An exact operator combines the partitions' inputs from left to right.
    kTree,    // A rounding operator combines them by the canonical tree of all partitions.
  };

  void fold_directly(std::uint64_t step, const void* parameters, std::byte* block, StepPhase phase);
  void apply_range(std::uint64_t step, const void* parameters, std::byte* state, RangeOutput& output);
  std::span<const StepContext> list_contexts(std::uint64_t step, StepPhase phase);
  const std::byte* fold_input(std::uint64_t step, const void* parameters, std::uint32_t index);
  void apply_partition(std::uint64_t step, const void* parameters, std::uint32_t index, std::byte* state,
                       RangeOutput& output);
  void apply_rounding_step(std::uint64_t step, const void* parameters, std::uint32_t index, const std::byte* input,
                           std::byte* state, RangeOutput& output);
  void fold_chain(std::uint64_t step, const void* parameters, std::byte* block);
  void apply_chain(std::uint64_t step, const void* parameters, std::byte* state, RangeOutput* output);
  const std::byte* extend_chain(const std::byte* product, const std::byte* input, std::uint32_t link_index);
  void fold_tree(std::uint64_t step, const void* parameters, std::byte* block);
  void apply_tree(std::uint64_t step, const void* parameters, std::byte* state, RangeOutput& output);
  std::byte* get_scratch_vector(std::size_t index);
  [[nodiscard]] bool uses_range_functions(const std::byte* block) const noexcept {
    return has_range_functions_ && get_header(block).form == BlockForm::kDense;
  }

  StepProgram& program_;
  const BlockOperator& operation_;
  FailureNaming naming_;
  int rank_;
  std::uint32_t first_partition_;
  std::uint32_t range_length_;
  bool is_program_in_place_;
  bool has_range_functions_;
  Method method_ = Method::kDirect;
  // Set if the program is a `step`, and the operator rounds.
  decltype(StepLoopOptions::find_distant_element) find_distant_element_;
  // Of the latest call of the program or the operator.
  StepPhase phase_ = StepPhase::kFold;
  std::uint32_t index_ = 0;
  std::optional<StepInput> input_;
  std::vector<StepContext> contexts_;
  std::vector<std::byte> cells_;  // The inputs of contexts_.
  std::vector<AlignedBuffer> scratch_vectors_;
  NodeCache node_cache_;
};

}  // namespace rankscan::loop
