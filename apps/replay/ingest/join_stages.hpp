// Compares the candidates' rows exactly, and gives the blocks their edits. If all rows of each key meet in one block,
// the task that opens the block joins them. Otherwise stages send the rows to their owners, and the edits back.
#pragma once

#include <optional>
#include <vector>

#include "replay/ingest/match_stage.hpp"
#include "replay/reconciliation/final_block.hpp"

namespace rankscan::replay {

struct JoinedRows {
  JoinSummary summary{};
  std::vector<Shuffle> shuffles{};
  std::optional<Candidates> block_candidates{};  // If they are joined by block. The other members are then empty.

  // Only for tasks.
  [[nodiscard]] EditedBlock open_block(ParsedInput& input, std::size_t block_index, const TaskContext& context) const;
};

// Collective.
[[nodiscard]] JoinedRows join_rows(StageRunner& stages, ParsedInput& input, Candidates candidates);

// Collective. Compares consecutive files that have rows without keys.
[[nodiscard]] EarliestError compare_file_boundaries(StageRunner& stages, ParsedInput& input);

// Collective. Reports the first refusal by an OmittedKeyCheck of the join. `rows.summary` includes those of the blocks.
[[nodiscard]] EarliestError check_omitted_amendments(StageRunner& stages, ParsedInput& input, const JoinedRows& rows);

}  // namespace rankscan::replay
