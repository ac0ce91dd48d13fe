// The stages that summarise the final events of each block, and combine the summaries of each book and of each file in
// order. That scan makes the checks of order, currency and reversals across blocks, and those of whole files.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "replay/ingest/stage_runner.hpp"
#include "replay/reconciliation/final_block.hpp"

namespace rankscan::replay {

// The blocks of an input, as the stages after the join see them.
struct FinalBlocks {
  const InputLayout& layout;
  // A stage with a task for each of these blocks.
  std::function<Stage(std::string name, std::vector<std::size_t> block_indices)> make_stage;
  std::function<EditedBlock(std::size_t block_index, const TaskContext&)> open_block;
};

struct CheckedEvents {
  std::vector<std::uint64_t> first_event_indices;  // By block.
  Fingerprinter fingerprinter;
  InputHistory history;
  JoinSummary join_summary;  // Of the joins that have opened the blocks.
};

// Collective. It reports an error unless `error` has an earlier one. With any error, the result is incomplete.
// `retention` is that of the summaries. The first stage that combines them also runs `side_tasks`.
[[nodiscard]] CheckedEvents check_histories(StageRunner& stages, const FinalBlocks& blocks, ShuffleRetention retention,
                                            SideTasks side_tasks, EarliestError& error);

}  // namespace rankscan::replay
