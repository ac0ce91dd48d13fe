// Writes and reads stored input without the CSV reader.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <string>
#include <vector>

#include "replay/input/binary/trade_file_writer.hpp"
#include "replay/input/input_error.hpp"
#include "unit/replay/input/temporary_file.hpp"

namespace rankscan::replay::stored_input {

inline auto throws_input_error(const std::string& message) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(message));
}

// Event i is a trade of the quantity i in book i % 3.
inline Event make_numbered_event(std::uint64_t index, std::int64_t price = 1) {
  return {static_cast<std::int64_t>(index) * kQuantityScale, price * kPriceScale,
          static_cast<std::uint32_t>(index % 3)};
}

inline EventBatch make_numbered_batch(EventRange range, std::int64_t price = 1) {
  EventBatch batch{.first_index = range.begin};
  batch.annotations.kept_columns.resize(1);
  for (std::uint64_t index = range.begin; index < range.end; ++index) {
    batch.events.push_back(make_numbered_event(index, price));
    batch.annotations.source_rows.push_back({static_cast<std::uint32_t>(index / 1000 % 2), index + 2});
    batch.annotations.times.push_back({.nanoseconds = static_cast<std::int64_t>(index * 999), .base = TimeBase::kUtc});
    batch.annotations.keys.push_back(fmt::format("T{}", index));
    batch.annotations.kept_columns[0].push_back(index % 5 == 0 ? "" : "desk");
  }
  return batch;
}

inline InputMetadata make_metadata() {
  InputMetadata metadata{.book_names = {"A", "BB", "C"},
                         .books = {{.currency = "USD", .last_time = {5, 1, TimeBase::kUtc}, .last_event_hash = 7}},
                         .source_files = {"a.csv", "b.csv"},
                         .key_column_names = {"id"},
                         .kept_column_names = {"desk"}};
  for (const std::string name : {"first", "second"}) {
    metadata.attachments[name].append_block(std::as_bytes(std::span(name)));
  }
  return metadata;
}

inline void expect_metadata(const EventReader& reader) {
  InputMetadata metadata = reader.read_metadata();
  const InputMetadata expected = make_metadata();
  EXPECT_EQ(metadata.book_names, expected.book_names);
  EXPECT_EQ(metadata.books, expected.books);
  EXPECT_EQ(metadata.source_files, expected.source_files);
  EXPECT_EQ(metadata.key_column_names, expected.key_column_names);
  EXPECT_EQ(metadata.kept_column_names, expected.kept_column_names);
  EXPECT_EQ(metadata.attachments.size(), 2U);
  for (auto& [name, blocks] : metadata.attachments) {
    EXPECT_THAT(blocks.read_next_block(), testing::ElementsAreArray(std::as_bytes(std::span(name))));
    EXPECT_FALSE(blocks.has_next_block());
  }
}

// Its batches have no relation to the sizes of the formats.
inline BatchProducer make_numbered_producer(std::uint64_t event_count, std::int64_t price = 1) {
  return [=](const BatchSink& sink) {
    for (std::uint64_t index = 0; index < event_count; index += 7001) {
      sink(make_numbered_batch({index, std::min(event_count, index + 7001)}, price));
    }
    return make_metadata();
  };
}

inline File write_temporary_trade_file(const BatchProducer& produce_batches) {
  File file = make_temporary_file("");
  TradeFileWriter writer(file);
  writer.finish(produce_batches([&](const EventBatch& batch) { writer.append_batch(batch); }));
  return file;
}

inline std::vector<Event> list_events(EventReader& reader, EventRange range) {
  std::vector<Event> events;
  reader.copy_events(range,
                     [&](std::span<const Event> part) { events.insert(events.end(), part.begin(), part.end()); });
  return events;
}

inline std::vector<Event> list_all_events(EventReader& reader) {
  return list_events(reader, {0, reader.get_summary().event_count});
}

inline void expect_numbered_events(EventReader& reader, EventRange range) {
  const std::vector<Event> events = list_events(reader, range);
  ASSERT_EQ(events.size(), range.end - range.begin);
  for (std::size_t row = 0; row < events.size(); ++row) {
    ASSERT_EQ(events[row], make_numbered_event(range.begin + row)) << range.begin + row;
  }
}

// Reads every byte that the input has stored.
inline void read_whole_input(EventReader& reader) {
  reader.copy_batches({0, reader.get_summary().event_count}, [](const EventBatch&) {});
  InputMetadata metadata = reader.read_metadata();
  for (auto& [name, blocks] : metadata.attachments) {
    while (blocks.has_next_block()) std::ignore = blocks.read_next_block();
  }
}

inline void flip_bit(File& file, std::uint64_t bit) {
  std::array<std::byte, 1> byte{};
  ASSERT_EQ(file.read_at(bit / 8, byte), 1U);
  file.write_at(bit / 8, std::array{byte[0] ^ std::byte{1} << bit % 8});
}

// Copies the bytes from `offset` on, without truncating the target.
inline void overwrite_file(const std::filesystem::path& target, const std::filesystem::path& source,
                           std::size_t offset) {
  const File file = File::open_for_reading(source);
  std::vector<std::byte> bytes(file.get_size() - offset);
  ASSERT_EQ(file.read_at(offset, bytes), bytes.size());
  File::open_for_writing(target).write_at(offset, bytes);
}

}  // namespace rankscan::replay::stored_input
