// All stages from the plan of an input to its checked events, which are still in the hosts' spools.
#pragma once

#include "replay/ingest/event_set.hpp"
#include "replay/ingest/history_stages.hpp"
#include "replay/ingest/join_stages.hpp"
#include "replay/ingest/merge_stages.hpp"

namespace rankscan::replay {

class ReconciledInput {
 public:
  // Collective. Both arguments outlive the object. Throws InputError for the earliest row or file that is refused.
  ReconciledInput(StageRunner& stages, InputPlan& plan);

  [[nodiscard]] const InputDescription& get_description() const noexcept { return description_; }
  [[nodiscard]] const FinalBlocks& get_blocks() const noexcept { return merged_ ? merged_->get_blocks() : blocks_; }
  [[nodiscard]] std::uint64_t get_first_event_index(std::size_t block_index) const {
    return first_event_indices_[block_index];
  }

 private:
  void check_totals(const TradeInput& input, std::uint64_t event_count) const;
  void describe_input(CheckedEvents events);

  ParsedInput parsed_;
  EarliestError error_;
  JoinedRows joined_;
  FinalBlocks blocks_;  // Of the files.
  std::optional<MergedInput> merged_;
  std::vector<std::uint64_t> first_event_indices_;
  InputDescription description_;
};

}  // namespace rankscan::replay
