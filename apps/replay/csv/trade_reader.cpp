#include "replay/csv/trade_reader.hpp"

namespace rankscan::replay {

void read_trade_files(std::span<const InputFile> files, const Schema& schema, const ReaderOptions& options,
                      const RowHandlers& handlers) {
  check_schema(schema);
  TradeParser parser(schema, options);
  for (std::uint32_t index = 0; index < files.size(); ++index) {
    TradeSource source(files[index], schema, handlers.is_other_format);
    if (source.get_kind() == SourceKind::kOtherFormat && handlers.read_other_file) {
      handlers.read_other_file(index, source.get_stream());
    }
    if (source.get_kind() != SourceKind::kRows) continue;
    if (handlers.on_file_begin) handlers.on_file_begin(index, source.describe_file());
    const csv::ParseState state = parser.parse_range(source, index, {}, source.make_initial_state(),
                                                     {handlers.prepare_batch, handlers.consume_batch});
    source.check_file_end(state);
    if (handlers.on_file_end) handlers.on_file_end(index, state.summary);
  }
}

}  // namespace rankscan::replay
