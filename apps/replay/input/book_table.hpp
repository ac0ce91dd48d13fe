// What an input says about its books apart from their events.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "replay/input/binary/block_list.hpp"

namespace rankscan::replay {

// 01/02/2024 has two readings and 01/02/24 three, and only the whole input can tell which one is meant.
enum DateOrder : std::size_t { kDayFirst, kMonthFirst, kYearFirst, kDateOrderCount };

// The time of a CSV row. It is only compared with others, and never enters a result.
struct RowTime {
  // The values are stored.
  enum class Scale : std::uint8_t { kNone, kNumber, kTimeOfDay, kCalendar };
  enum class Zone : std::uint8_t {
    kAbsent,
    kOffset,
    kName,        // Or any value of a zone column.
    kUnrecorded,  // From a file of version 3, whose converter applied a kOffset and ignored a kName.
  };

  std::array<double, kDateOrderCount> values{};  // Seconds, except for kNumber. NaN for a reading that is no date.
  Scale scale = Scale::kNone;
  bool is_whole_day = false;      // A date without a time of day.
  std::uint16_t word_hash = 0;    // Of the unknown words beside a time of day, such as a zone. It is not stored.
  std::int16_t zone_minutes = 0;  // East of Greenwich. They have been subtracted from `values`.
  Zone zone = Zone::kAbsent;
  bool has_seconds = false;  // The time of day was written with seconds.
  // Within the second, or -1 if unknown. It orders two times whose `values` are rounded alike. Only
  // RowTable::range_nanoseconds stores it.
  std::int32_t nanosecond = -1;

  static auto get_fields(auto& self) {
    return std::tie(self.values, self.scale, self.is_whole_day, self.zone_minutes, self.zone, self.has_seconds);
  }
};

// Of those events of a book that have a time.
struct TimeRange {
  RowTime first;
  RowTime last;
};

// What all rows of a book must share, whatever their files and columns. Zeros mean that no row has stated it.
struct BookProperties {
  std::array<char, 8> currency{};  // In upper case, and truncated.
  std::uint64_t owner_hash = 0;    // Of an account that is not part of the book's name.
};

// A column of accounts that are not part of the books' names.
struct OwnerColumn {
  std::string name;
  std::vector<std::string> values;  // By book. Empty or absent if no row of the book has one.

  static auto get_fields(auto& self) { return std::tie(self.name, self.values); }
};

inline std::vector<std::string> list_column_names(std::span<const OwnerColumn> columns) {
  std::vector<std::string> names;
  for (const OwnerColumn& column : columns) {
    names.push_back(column.name);
  }
  return names;
}

struct OwnerTable {
  std::vector<OwnerColumn> columns;
  std::vector<std::string> hashed_column_names;  // Of the columns that BookProperties::owner_hash comes from.

  static auto get_fields(auto& self) { return std::tie(self.columns, self.hashed_column_names); }
};

// The parts of a row table that grow with the input.
enum RowListKind : std::size_t { kAmountList, kIdentifierList, kRowListCount };

// What a converted input keeps of its CSV rows.
struct StoredRows {
  std::vector<std::byte> table{};  // See encode_row_table.
  std::array<BlockList, kRowListCount> lists{};
};

struct BookTable {
  std::vector<std::string> names;          // In order of first appearance.
  std::vector<TimeRange> time_ranges;      // By book. Books beyond its end have no times.
  std::vector<BookProperties> properties;  // Likewise.
  StoredRows rows{};
};

}  // namespace rankscan::replay
