#include "replay/input/conversion.hpp"

#include "replay/input/binary/trade_file_writer.hpp"

namespace rankscan::replay {
namespace {

EventSummary write_events(const BatchProducer& produce_batches, File& output) {
  TradeFileWriter writer(output);
  return writer.finish(produce_batches([&](EventBatch batch) { writer.append_batch(std::move(batch)); }));
}

}  // namespace

EventSummary write_trade_file(const BatchProducer& produce_batches, const std::filesystem::path& output_path) {
  File output = File::create_new(output_path);
  try {
    EventSummary summary = write_events(produce_batches, output);
    output.sync();
    sync_parent_directory(output_path);
    return summary;
  } catch (...) {
    std::error_code ignored;
    std::filesystem::remove(output_path, ignored);
    throw;
  }
}

TemporaryTradeFile::TemporaryTradeFile(const TradeInput& input)
    : file_(File::create_unnamed(std::filesystem::temp_directory_path())) {
  write_events(std::bind_front(read_trade_input, input), file_);
}

}  // namespace rankscan::replay
