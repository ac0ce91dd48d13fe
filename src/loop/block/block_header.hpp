// The start of each block: its step, its flags, and the signals of its batch.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "context/batch_chain.hpp"
#include "loop/verification/hash128.hpp"

namespace rankscan::loop {

// What the ranks tell each other with each batch. The comments say how two ranks' values are combined.
struct BatchSignals {
  Hash128 verification_sum{};               // The sum, which is zero if the steps that it covers are right.
  std::int64_t time_ns = 0;                 // The lower rank's, so the total has rank 0's clock.
  std::uint64_t digest = 0;                 // The sum.
  std::uint64_t storage_signals = 0;        // The sum.
  std::uint16_t output_kib = 0;             // The maximum. Of a rank's output since its previous batch; it saturates.
  std::uint16_t window_limit = UINT16_MAX;  // The minimum.
  bool must_halt : 1 = false;               // The disjunction. Set for a stop request.
  bool needs_step_decision : 1 = false;     // The disjunction. Set by a rank that has a backlog, or is blocked.
  detail::ElementCosts costs{};             // The maxima.

  void limit_window(std::uint32_t step_count) noexcept {
    window_limit = static_cast<std::uint16_t>(std::min<std::uint32_t>(window_limit, step_count));
  }
};

enum class BlockForm : std::uint8_t {
  kDense,       // All elements.
  kSparse,      // Some elements, with their indices. The others are the identity or, in a state, unknown.
  kHeaderOnly,  // The vector has been omitted, because the receiver does not need it.
  kNodes,       // A vector for each maximal node of a NodeRange. In a state, the carry precedes them.
};

struct BlockHeader {
  std::uint64_t step = 0;
  // The vector is undefined if any of these four is set. has_operator_failed depends on the parenthesisation, so it can
  // differ between the totals of two ranks, unless the batch has a uniform total. The others cannot.
  bool is_fold_skipped : 1 = false;  // A rank had no time for the step, or was blocked.
  bool has_fold_failed : 1 = false;
  bool has_operator_failed : 1 = false;
  bool has_step_mismatch : 1 = false;
  bool is_state : 1 = false;      // The vector includes the carry and the inputs of all lower ranks.
  bool is_validated : 1 = false;  // The true carry gives the parameters that the step was folded with.
  // In a report that holds the next carry: that carry also gives the parameters of this step.
  bool next_carry_keeps_parameters : 1 = false;
  // BlockOperator sets these three, and sparse_count.
  bool absorbs_identity : 1 = false;        // x·identity is x for each element x.
  bool has_neutral_identities : 1 = false;  // Only in a rank's input. See BlockOperator::mark_neutral_identities.
  bool has_inputs : 1 = false;  // Only while PartitionRunner folds a block: its vector is a product of inputs.
  BlockForm form = BlockForm::kDense;
  std::uint32_t sparse_count = 0;  // The elements of a sparse block, or the vectors of a block of nodes.
  // Used in the first block of a batch. In an in-place rank's state with StepLayout::kSeparate, verification_sum is the
  // hash of the state that `apply` must leave.
  BatchSignals signals{};

  [[nodiscard]] bool has_vector() const noexcept {
    return !is_fold_skipped && !has_fold_failed && !has_operator_failed && !has_step_mismatch;
  }
};

static_assert(sizeof(BlockHeader) <= 64, "it takes one cache line of each block");

[[nodiscard]] inline const BlockHeader& get_header(const std::byte* block) noexcept {
  return *reinterpret_cast<const BlockHeader*>(block);
}
[[nodiscard]] inline BlockHeader& get_header(std::byte* block) noexcept {
  return *reinterpret_cast<BlockHeader*>(block);
}

// The partitions whose inputs a block of nodes combines. It follows the header.
struct NodeRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;

  // Of the range's maximal node that begins at `partition`.
  [[nodiscard]] std::uint32_t get_node_width(std::uint32_t partition) const noexcept {
    return std::uint32_t{1} << std::countr_zero(partition | std::bit_floor(end - partition));
  }
  // Of its last maximal node. The range is not empty.
  [[nodiscard]] std::uint32_t get_last_width() const noexcept {
    return std::uint32_t{1} << std::countr_zero(end | std::bit_floor(end - begin));
  }
};

[[nodiscard]] inline const NodeRange& get_node_range(const std::byte* block) noexcept {
  return *reinterpret_cast<const NodeRange*>(block + sizeof(BlockHeader));
}
[[nodiscard]] inline NodeRange& get_node_range(std::byte* block) noexcept {
  return *reinterpret_cast<NodeRange*>(block + sizeof(BlockHeader));
}

[[nodiscard]] inline BatchSignals combine_signals(const BatchSignals& lower, const BatchSignals& upper) noexcept {
  return {.verification_sum = lower.verification_sum + upper.verification_sum,
          .time_ns = lower.time_ns,
          .digest = lower.digest + upper.digest,
          .storage_signals = lower.storage_signals + upper.storage_signals,
          .output_kib = std::max(lower.output_kib, upper.output_kib),
          .window_limit = std::min(lower.window_limit, upper.window_limit),
          .must_halt = lower.must_halt || upper.must_halt,
          .needs_step_decision = lower.needs_step_decision || upper.needs_step_decision,
          .costs = {std::max(lower.costs.application_level, upper.costs.application_level),
                    std::max(lower.costs.input_level, upper.costs.input_level),
                    std::max(lower.costs.carry_level, upper.costs.carry_level)}};
}

[[nodiscard]] inline BlockHeader combine_headers(const BlockHeader& lower, const BlockHeader& upper) noexcept {
  return {.step = lower.step,
          .is_fold_skipped = lower.is_fold_skipped || upper.is_fold_skipped,
          .has_fold_failed = lower.has_fold_failed || upper.has_fold_failed,
          .has_operator_failed = lower.has_operator_failed || upper.has_operator_failed,
          .has_step_mismatch = lower.has_step_mismatch || upper.has_step_mismatch || lower.step != upper.step,
          .is_state = lower.is_state,
          .absorbs_identity = upper.absorbs_identity,
          .signals = combine_signals(lower.signals, upper.signals)};
}

}  // namespace rankscan::loop
