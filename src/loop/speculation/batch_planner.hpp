// Decides, alike on all leaders, how each batch is planned and whether it chains the carry. It owns the chained batches
// in flight, and passes every batch's result to the speculator.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>

#include "loop/lane/batch_scanner.hpp"
#include "loop/speculation/chain_policy.hpp"
#include "loop/speculation/chained_batch.hpp"

namespace rankscan::loop {

// A lockstep batch bypasses it, because the leaders can differ in what such a batch leaves them.
class BatchPlanner {
 public:
  BatchPlanner(RankState& state, BatchScanner& scanner, StepApplier& applier, Speculator& speculator, TrueCarry& carry)
      : state_(state), scanner_(scanner), applier_(applier), speculator_(speculator), carry_(carry) {}

  // Also gives the scanner the batch's chain.
  [[nodiscard]] detail::BatchPlanning plan_batch(std::span<const std::uint64_t> steps, std::uint64_t window,
                                                 int concurrency);
  // For the oldest batch in flight.
  void finish_batch(std::span<const std::uint64_t> steps, std::uint64_t window, const BatchResult& result);

 private:
  std::optional<ChainedBatch>& get_chained_batch(std::uint64_t index) noexcept {
    return chained_batches_[index % chained_batches_.size()];
  }
  void update_costs(const BatchSignals& signals);

  RankState& state_;
  BatchScanner& scanner_;
  StepApplier& applier_;
  Speculator& speculator_;
  TrueCarry& carry_;
  ChainPolicy policy_;
  detail::ElementCosts costs_;
  std::uint64_t started_count_ = 0;
  std::uint64_t finished_count_ = 0;
  std::array<std::optional<ChainedBatch>, kMaxBatchesInFlight> chained_batches_;
  std::map<std::pair<std::size_t, int>, bool> chain_decisions_;  // For costs_, by length and concurrency.
};

}  // namespace rankscan::loop
