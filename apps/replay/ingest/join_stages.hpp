// The stages that send the candidates' rows to their owners, compare them exactly, and return the edits to the blocks.
#pragma once

#include <vector>

#include "replay/ingest/match_stage.hpp"
#include "replay/reconciliation/key_join.hpp"

namespace rankscan::replay {

struct JoinedRows {
  std::uint64_t row_count = 0;  // At most this many rows take part.
  JoinSummary summary{};
  std::vector<Shuffle> shuffles{};

  // Only for tasks. The result ascends by row.
  [[nodiscard]] std::vector<RowEdit> read_edits(std::size_t block_index, const TaskContext& context) const;
};

// Collective.
[[nodiscard]] JoinedRows join_rows(StageRunner& stages, ParsedInput& input, Candidates candidates);

// Collective. Compares consecutive files that have rows without keys.
[[nodiscard]] EarliestError compare_file_boundaries(StageRunner& stages, ParsedInput& input);

}  // namespace rankscan::replay
