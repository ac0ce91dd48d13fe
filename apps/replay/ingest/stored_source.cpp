#include "replay/ingest/stored_source.hpp"

#include <vector>

#include "replay/input/trade_input.hpp"
#include "replay/migration/legacy_shards.hpp"

namespace rankscan::replay {

bool is_stored_format(std::string_view start) { return is_binary_trade_file(start) || is_shard_file(start); }

StoredSource::StoredSource(TradeSource& source, const std::filesystem::path& data_path) {
  InputStream* const stream = source.get_stream();
  if (stream != nullptr && is_shard_file(stream->peek_text(csv::kHeadBytes))) {
    throw InputError("the file is a part of a directory of shards; pass that directory");
  }
  if (stream != nullptr && stream->is_compressed()) {  // A binary file is read by offset.
    File& copy = decompressed_copy_.emplace(File::create_unnamed(std::filesystem::temp_directory_path()));
    std::vector<std::byte> buffer(1 << 20);
    while (const std::size_t byte_count = stream->read_next(buffer))
      copy.write_next(std::span(buffer).first(byte_count));
  }
  reader_ = open_stored_events(decompressed_copy_ ? decompressed_copy_->get_descriptor_path() : data_path);
}

}  // namespace rankscan::replay
