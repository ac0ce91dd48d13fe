// What the two kinds of RecordSource share.
#pragma once

#include "replay/export/record_source.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {

// Adds a value of any bytes to a column of kText.
void add_text_value(std::string_view text, ColumnValues& column);

// The indices of the columns `names`, or of all if it is empty. Throws std::invalid_argument.
[[nodiscard]] std::vector<std::size_t> find_columns(const TableSchema& schema, std::span<const std::string> names);

[[nodiscard]] std::unique_ptr<RecordSource> make_replay_source(const RunDescription& run,
                                                               const RecordSelection& selection);
[[nodiscard]] std::unique_ptr<RecordSource> make_user_source(std::string_view metadata,
                                                             const RecordSelection& selection);

}  // namespace rankscan::replay
