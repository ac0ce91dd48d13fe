// A lane leader's part in a batch that chains the carry. On the owner of a slice, it computes the carries of the
// slice's steps and validates their predicted parameters.
//
// The report of a step is the header of its total. It is validated if the step's total has its vector, its carry gives
// its parameters, and the next carry has been computed. That carry is the true one only if all earlier steps are
// validated too. A validated report holds the next carry if the owner knows that no validated report follows it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "context/batch_chain.hpp"
#include "loop/lane/rank_state.hpp"
#include "loop/speculation/speculator.hpp"
#include "loop/speculation/true_carry.hpp"

namespace rankscan::loop {

class ChainedBatch final : public detail::BatchChain {
 public:
  // `steps` are consecutive.
  ChainedBatch(RankState& state, StepApplier& applier, Speculator& speculator, TrueCarry& carry,
               std::span<const std::uint64_t> steps);

  // Call it once the speculator has taken the results of all earlier batches.
  void mark_as_oldest() noexcept { is_oldest_ = true; }

  struct Outcome {
    std::size_t accepted_count = 0;  // Leading steps, the last of which has the next carry in its report.
    bool is_interrupted = false;     // One of this batch's own steps has met a misprediction or an exception.
  };
  // Passes the carries of the accepted steps, as far as this rank has computed them, to the TrueCarry and the verifier.
  // Records a failure if this rank's get_parameters disagrees with that of the last step's owner.
  [[nodiscard]] Outcome read_reports(const std::byte* reports);

 private:
  void summarize_slice(const Slice& slice, std::byte* summary) override;
  [[nodiscard]] bool has_carry() const noexcept override { return is_oldest_; }
  void resolve_slice(const Slice& slice, const std::byte* preceding, std::byte* carries, std::byte* reports) override;
  void restrict_prefixes(const std::byte* prefixes, const std::byte* inputs, std::byte* results,
                         std::size_t element_count) const override;

  // False if an earlier step must be scanned again or awaits a step decision, or if this rank is leaving the loop.
  [[nodiscard]] bool follows_accepted_steps() const noexcept {
    return is_oldest_ && carry_.get_next_step() == first_step_ && !speculator_.is_blocked();
  }
  void record_slice(std::uint64_t end_step);
  bool chain_carries(const Slice& slice, const std::byte* preceding);
  [[nodiscard]] bool does_carry_keep_parameters(const std::byte* report);
  template <typename Byte>
  [[nodiscard]] Byte* get_block(Byte* blocks, std::size_t index) const noexcept {
    return blocks + index * operation_.get_block_bytes();
  }

  const BlockOperator& operation_;
  WorkBudget& budget_;
  StepVerifier& verifier_;
  StepApplier& applier_;
  Speculator& speculator_;
  TrueCarry& carry_;
  std::uint64_t first_step_;
  std::size_t step_count_;
  bool is_oldest_ = false;
  SliceCarries slice_carries_;
  std::vector<CarryDigest> carry_digests_;  // After each step of slice_carries_.
};

}  // namespace rankscan::loop
