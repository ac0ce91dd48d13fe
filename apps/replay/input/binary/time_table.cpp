#include "replay/input/binary/time_table.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <span>

#include "base/assert.hpp"
#include "replay/hash.hpp"
#include "replay/input/binary/event_buffer.hpp"

namespace rankscan::replay {
namespace {

struct StoredTime {
  std::array<double, 2> values{};  // With the day first, and with the month first.
  std::uint16_t scale = 0;
  std::uint16_t has_seconds = 0;  // This and the zone are 0 before kPropertiesVersion.
  std::uint8_t is_whole_day = 0;
  RowTime::Zone zone = RowTime::Zone::kAbsent;
  std::int16_t zone_minutes = 0;
};

// The table has one of these for each book, and then their hash. Before kPropertiesVersion it has only the times.
struct StoredBook {
  std::array<StoredTime, 2> times;
  std::array<double, 2> year_first_values{};
  BookProperties properties;
};
static_assert(sizeof(StoredBook) == 80);

StoredTime encode_time(const RowTime& time) {
  return {{time.values[kDayFirst], time.values[kMonthFirst]},
          static_cast<std::uint16_t>(time.scale),
          static_cast<std::uint16_t>(time.has_seconds),
          static_cast<std::uint8_t>(time.is_whole_day),
          time.zone,
          time.zone_minutes};
}

RowTime decode_time(const StoredBook& book, std::size_t index, std::uint32_t version) {
  const StoredTime& time = book.times[index];
  const double unambiguous_value =
      time.values[0] == time.values[1] ? time.values[0] : std::numeric_limits<double>::quiet_NaN();
  return {.values = {time.values[0], time.values[1],
                     version >= kPropertiesVersion ? book.year_first_values[index] : unambiguous_value},
          .scale = static_cast<RowTime::Scale>(time.scale),
          .is_whole_day = time.is_whole_day != 0,
          .zone_minutes = time.zone_minutes,
          .zone = version >= kPropertiesVersion ? time.zone : RowTime::Zone::kUnrecorded,
          .has_seconds = time.has_seconds != 0};
}

}  // namespace

std::vector<std::byte> encode_time_table(const EventSummary& summary) {
  std::vector<StoredBook> books(summary.book_names.size());
  RANKSCAN_ASSERT(summary.time_ranges.size() <= books.size() && summary.properties.size() <= books.size());
  for (std::size_t book = 0; book < summary.time_ranges.size(); ++book) {
    const auto& [first, last] = summary.time_ranges[book];
    books[book] = {{encode_time(first), encode_time(last)}, {first.values[kYearFirst], last.values[kYearFirst]}};
  }
  for (std::size_t book = 0; book < summary.properties.size(); ++book) {
    books[book].properties = summary.properties[book];
  }
  const std::span<const std::byte> bytes = std::as_bytes(std::span(books));
  const std::uint64_t checksum = hash_bytes(bytes);
  std::vector<std::byte> table(bytes.begin(), bytes.end());
  table.resize(bytes.size() + sizeof(checksum));
  std::memcpy(&table[bytes.size()], &checksum, sizeof(checksum));
  return table;
}

std::size_t read_time_table(const File& file, std::uint64_t offset, std::uint32_t version, EventSummary& summary) {
  const std::size_t book_count = summary.book_names.size();
  const std::size_t book_bytes = version >= kPropertiesVersion ? sizeof(StoredBook) : sizeof(StoredBook::times);
  std::vector<std::byte> bytes(book_count * book_bytes);
  std::uint64_t checksum = 0;
  read_exactly(file, offset, bytes);
  read_exactly(file, offset + bytes.size(), std::as_writable_bytes(std::span(&checksum, 1)));
  if (checksum != hash_bytes(bytes)) {
    throw_corrupt(file, "the time table does not match its checksum");
  }
  summary.time_ranges.resize(book_count);
  summary.properties.resize(book_count);
  for (std::size_t book = 0; book < book_count; ++book) {
    StoredBook stored;
    std::memcpy(static_cast<void*>(&stored), &bytes[book * book_bytes], book_bytes);
    summary.time_ranges[book] = {decode_time(stored, 0, version), decode_time(stored, 1, version)};
    summary.properties[book] = stored.properties;
  }
  return bytes.size() + sizeof(checksum);
}

}  // namespace rankscan::replay
