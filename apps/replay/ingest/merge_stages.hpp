// The stages of --merge-by time, which turn the blocks of all files into blocks in the order of time.
#pragma once

#include <optional>
#include <vector>

#include "replay/ingest/history_stages.hpp"
#include "replay/reconciliation/time_merge.hpp"

namespace rankscan::replay {

// It is not movable, because the tasks of its shuffles refer to it.
class MergedInput {
 public:
  // Collective. `files` has a block, and outlives the object. Throws InputError if the order of an event is open.
  MergedInput(StageRunner& stages, const FinalBlocks& files);
  MergedInput(const MergedInput&) = delete;
  MergedInput& operator=(const MergedInput&) = delete;

  // Their layout has one file.
  [[nodiscard]] const FinalBlocks& get_blocks() const noexcept { return blocks_; }

 private:
  [[nodiscard]] Stage make_stage(std::string name, const std::vector<std::size_t>& block_indices) const;

  std::vector<MergeKey> splitters_;
  Shuffle pieces_;
  InputLayout layout_;
  std::vector<std::size_t> partitions_;  // By block.
  Shuffle images_;
  FinalBlocks blocks_;
};

}  // namespace rankscan::replay
