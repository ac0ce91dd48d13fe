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

EventSummary convert_to_shards(const TradeInput& input, const ShardOptions& options,
                               const std::filesystem::path& directory) {
  if (input.expected_event_count && !is_stored_input(input)) {
    return write_shards_in_order(std::bind_front(read_trade_input, input), *input.expected_event_count, options,
                                 directory);
  }
  const PreparedTradeFile prepared(input);
  const auto open_reader = [&] {
    std::unique_ptr<EventReader> reader = open_stored_events(prepared.get_path());
    check_same_input(prepared.get_path().native(), reader->get_summary(), prepared.get_input_id());
    return reader;
  };
  return write_shards(open_reader, options, directory);
}

PreparedTradeFile::PreparedTradeFile(const TradeInput& input) {
  if (is_stored_input(input)) {
    input_id_ = replay::get_input_id(check_stored_input(input));  // Fails once here, and not in every rank.
    path_ = std::filesystem::canonical(input.paths.front());
    return;
  }
  File& file = converted_file_.emplace(File::create_unnamed(std::filesystem::temp_directory_path()));
  input_id_ = replay::get_input_id(write_events(std::bind_front(read_trade_input, input), file));
  path_ = file.get_descriptor_path();
}

}  // namespace rankscan::replay
