// Parses one part of a trade file or a stored input into row batches.
#pragma once

#include <functional>
#include <span>

#include "replay/csv/trade_parser.hpp"
#include "replay/ingest/row_spool.hpp"

namespace rankscan::replay {

// As BlockBuilder::append_batch. It does not throw InputError.
using RowBatchSink = std::function<void(RowBatch&, std::span<const SourceRow> source_rows)>;

// Returns the summary without its blocks.
[[nodiscard]] PartSummary parse_part(const PlannedFile& file, const Part& part, const Schema& schema,
                                     const ReaderOptions& options, const RowBatchSink& sink,
                                     InputObserver observe_input);

}  // namespace rankscan::replay
