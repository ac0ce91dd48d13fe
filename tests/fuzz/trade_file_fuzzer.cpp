// A binary trade file is refused with InputError or yields only valid events.
#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string>

#include "base/assert.hpp"
#include "fuzz/fuzz_input.hpp"
#include "fuzz/input_error_filter.hpp"
#include "replay/input/binary/trade_file.hpp"
#include "replay/input/binary/trade_file_writer.hpp"
#include "unit/replay/input/temporary_file.hpp"

namespace rankscan::replay {
namespace {

// Gives arbitrary events and an arbitrary symbol table the right checksums, to reach the checks behind those.
File make_checksummed_file(std::string_view bytes, std::size_t event_count) {
  File file = make_temporary_file("");
  for (std::size_t index = 0; index < event_count; ++index) {
    StoredEvent stored;
    std::memcpy(static_cast<void*>(&stored), bytes.data(), sizeof(stored));
    bytes.remove_prefix(sizeof(stored));
    const Event event{stored.quantity, stored.price, stored.book, static_cast<EventKind>(stored.kind)};
    encode_events({&event, 1}, index, {&stored, 1});
    file.write_at(sizeof(TradeFileHeader) + index * sizeof(stored), std::as_bytes(std::span(&stored, 1)));
  }
  TradeFileHeader header{.version = 2,
                         .symbol_table_bytes = static_cast<std::uint32_t>(bytes.size()),
                         .event_count = event_count,
                         .symbol_table_checksum = compute_symbol_table_checksum(bytes)};
  header.header_checksum = compute_header_checksum(header);
  file.write_at(0, std::as_bytes(std::span(&header, 1)));
  file.write_at(file.get_size(), std::as_bytes(std::span(bytes)));
  return file;
}

// Overwrites a valid file of the current version at the offset bytes[0]. It must then be refused, or be unchanged.
void check_overwritten_file(std::string_view bytes) {
  File file = make_temporary_file("");
  TradeFileWriter writer(&file);
  const std::array events{Event{1, 2}, Event{3, 4}};
  writer.append_events(events);
  writer.finish({"A"});
  if (!bytes.empty()) {
    file.write_at(static_cast<unsigned char>(bytes[0]) % file.get_size(),
                  std::as_bytes(std::span(bytes.substr(1, bytes.size() % 3))));
  }
  fuzz::try_parse([&] {
    TradeFile trades(file.get_descriptor_path());
    RANKSCAN_ASSERT(trades.get_summary().book_names == std::vector<std::string>{"A"});
    RANKSCAN_ASSERT(std::ranges::equal(trades.read_events({0, trades.get_summary().event_count}), events));
  });
}

void check_events(const File& file) {
  fuzz::try_parse([&] {
    TradeFile trades(file.get_descriptor_path());
    trades.copy_events({0, trades.get_summary().event_count}, [&](std::span<const Event> events) {
      for (const Event& event : events) {
        fuzz::check_property(event.book < trades.get_summary().book_names.size() && event.kind <= kLastEventKind,
                             "the book and the kind of an event exist");
        fuzz::check_property(event.quantity != INT64_MIN && event.price != INT64_MIN, "its values can be negated");
      }
    });
  });
}

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace replay = rankscan::replay;
  const std::string bytes(data, data + size);
  replay::check_events(replay::make_temporary_file(bytes));
  replay::check_events(replay::make_checksummed_file(bytes, size / 32));
  replay::check_overwritten_file(bytes);
  return 0;
}
