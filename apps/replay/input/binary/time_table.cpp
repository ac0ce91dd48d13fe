#include "replay/input/binary/time_table.hpp"

#include <array>
#include <cstring>

#include "base/assert.hpp"
#include "replay/hash.hpp"
#include "replay/input/binary/event_buffer.hpp"

namespace rankscan::replay {
namespace {

// The table has two of these for each book, and then their hash.
struct StoredTime {
  std::array<double, kDateOrderCount> values{};
  std::uint32_t scale = 0;
  std::uint32_t is_whole_day = 0;
};
static_assert(sizeof(StoredTime) == 24);

StoredTime encode_time(const RowTime& time) {
  return {time.values, static_cast<std::uint32_t>(time.scale), time.is_whole_day ? 1U : 0U};
}

RowTime decode_time(const StoredTime& time) {
  return {time.values, static_cast<RowTime::Scale>(time.scale), time.is_whole_day != 0};
}

}  // namespace

std::size_t get_time_table_bytes(std::size_t book_count) noexcept {
  return 2 * book_count * sizeof(StoredTime) + sizeof(std::uint64_t);
}

std::vector<std::byte> encode_time_table(std::span<const TimeRange> ranges, std::size_t book_count) {
  RANKSCAN_ASSERT(ranges.size() <= book_count);
  std::vector<StoredTime> times(2 * book_count);
  for (std::size_t book = 0; book < ranges.size(); ++book) {
    times[2 * book] = encode_time(ranges[book].first);
    times[2 * book + 1] = encode_time(ranges[book].last);
  }
  const std::span<const std::byte> bytes = std::as_bytes(std::span(times));
  const std::uint64_t checksum = hash_bytes(bytes);
  std::vector<std::byte> table(bytes.begin(), bytes.end());
  table.resize(get_time_table_bytes(book_count));
  std::memcpy(&table[bytes.size()], &checksum, sizeof(checksum));
  return table;
}

std::vector<TimeRange> read_time_table(const File& file, std::uint64_t offset, std::size_t book_count) {
  std::vector<StoredTime> times(2 * book_count);
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(times));
  std::uint64_t checksum = 0;
  read_exactly(file, offset, bytes);
  read_exactly(file, offset + bytes.size(), std::as_writable_bytes(std::span(&checksum, 1)));
  if (checksum != hash_bytes(bytes)) {
    throw_corrupt(file, "the time table does not match its checksum");
  }
  std::vector<TimeRange> ranges(book_count);
  for (std::size_t book = 0; book < book_count; ++book) {
    ranges[book] = {decode_time(times[2 * book]), decode_time(times[2 * book + 1])};
  }
  return ranges;
}

}  // namespace rankscan::replay
