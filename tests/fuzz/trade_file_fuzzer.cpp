// A binary trade file is refused with InputError or yields only valid events, and so are the codecs behind its
// checksums.
#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string>

#include "fuzz/fuzz_input.hpp"
#include "fuzz/input_error_filter.hpp"
#include "replay/input/binary/event_codec.hpp"
#include "replay/input/binary/trade_file.hpp"
#include "replay/input/binary/trade_file_writer.hpp"
#include "replay/migration/chained_fingerprint.hpp"
#include "replay/migration/legacy_amounts.hpp"
#include "replay/migration/legacy_trade_file.hpp"
#include "unit/replay/input/temporary_file.hpp"

namespace rankscan::replay {
namespace {

using fuzz::ByteVector;
using fuzz::check_property;

EventBatch make_batch() {
  EventBatch batch{0, {{1, 2}, {-3000, 40, 0, EventKind::kTrade, FeeKind::kDeclared, 5}}};
  batch.annotations = {.source_rows = {{0, 2}, {1, 9}}, .times = {{}, {7, 1, TimeBase::kUtc}}};
  for (const char* key : {"T10", "T11"}) batch.annotations.keys.push_back(key);
  return batch;
}

void check_event(const Event& event, std::size_t book_count) {
  check_property(event.book < book_count && event.kind <= kLastEventKind && event.fee_kind <= kLastFeeKind,
                 "the book and the kinds of an event exist");
  check_property(event.quantity != INT64_MIN && event.price != INT64_MIN && event.declared_fee != INT64_MIN,
                 "its values can be negated");
}

// Gives arbitrary events and an arbitrary symbol table the right checksums, to reach the checks behind those.
File make_version_2_file(Bytes bytes, std::size_t event_count) {
  File file = make_temporary_file("");
  for (std::size_t index = 0; index < event_count; ++index) {
    CanonicalEvent stored;
    std::memcpy(static_cast<void*>(&stored), bytes.data(), sizeof(stored));
    bytes = bytes.subspan(sizeof(stored));
    stored.checksum = compute_event_checksum(stored, index);
    file.write_at(sizeof(LegacyTradeFileHeader) + index * sizeof(stored), std::as_bytes(std::span(&stored, 1)));
  }
  write_header(file, LegacyTradeFileHeader{.format = {kTradeFileMagic, 2},
                                           .symbol_table_bytes = static_cast<std::uint32_t>(bytes.size()),
                                           .event_count = event_count,
                                           .symbol_table_checksum = hash_bytes(bytes)});
  file.write_at(file.get_size(), bytes);
  return file;
}

void check_file(const File& file) {
  fuzz::try_parse([&] {
    TradeFile trades(file.get_descriptor_path());
    trades.copy_events({0, trades.get_summary().event_count}, [&](std::span<const Event> events) {
      for (const Event& event : events) check_event(event, trades.get_summary().book_names.size());
    });
  });
}

void check_modified_file(fuzz::FuzzInput& input) {
  static const ByteVector original = [] {
    File file = make_temporary_file("");
    TradeFileWriter writer(file);
    writer.append_batch(make_batch());
    writer.finish({.book_names = {"A"}, .source_files = {"a", "b"}});
    ByteVector bytes(file.get_size());
    read_exactly(file, 0, bytes);
    return bytes;
  }();
  File file = make_temporary_file("");
  file.write_at(0, input.take_datagram({original}));
  fuzz::try_parse([&] {
    TradeFile trades(file.get_descriptor_path());
    check_property(trades.get_summary().book_names == std::vector<std::string>{"A"} &&
                       std::ranges::equal(trades.read_events({0, 2}), make_batch().events) &&
                       trades.read_annotations({0, 2}) == make_batch().annotations &&
                       trades.read_metadata().source_files.size() == 2,
                   "a modified file is refused, or has the same contents");
  });
}

// The block gets the right checksums.
void check_modified_block(fuzz::FuzzInput& input) {
  ByteVector original;
  encode_event_segment(make_batch().events, original);
  original.erase(original.begin(), original.begin() + get_segment_table_bytes(2));
  const ByteVector block = input.take_datagram({original});
  std::vector<Event> events(input.take_index(2) == 0 ? 2 : 1 + input.take_index(kBlockEventCount));
  const std::span<Event> part = std::span(events).subspan(input.take_index(events.size()));
  const std::uint64_t entry = (hash_bytes(block) & ~std::uint64_t{0xffff}) | (block.size() & 0xffffU);
  const Bytes table = std::as_bytes(std::span(&entry, 1));
  if (SegmentTable::parse_table(table, events.size(), hash_bytes(table, events.size()))
          .value()
          .decode_events(block, events.size() - part.size(), 300, part)) {
    for (const Event& event : part) check_event(event, 300);
  }
}

void check_legacy_row_table(Bytes bytes) {
  fuzz::try_parse([&] {
    const BlockList amounts = extract_legacy_amounts(bytes, [](const BlockDigest&) { return BlockList(); });
    if (!amounts.has_next_block()) return;
    check_legacy_amounts({.book_names = {"A"}, .attachments = {{kLegacyAmountsAttachment, amounts}}},
                         [](std::uint32_t /*book*/) { return Int128{1}; });
  });
}

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace replay = rankscan::replay;
  const rankscan::Bytes bytes = std::as_bytes(std::span(data, size));
  replay::check_file(replay::make_temporary_file(std::string(data, data + size)));
  replay::check_file(replay::make_version_2_file(bytes, size / 32));
  replay::check_legacy_row_table(bytes);
  rankscan::fuzz::FuzzInput input(data, size);
  replay::check_modified_file(input);
  while (!input.is_empty()) {
    replay::check_modified_block(input);
  }
  return 0;
}
