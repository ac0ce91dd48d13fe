// Reads the times of a block of rows. TimeParser reads one, and those after it that differ only in their minutes and
// seconds, or in the last digits of a Unix timestamp, follow from it by arithmetic.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "replay/schema/column_binding.hpp"
#include "replay/schema/field_block.hpp"
#include "replay/schema/short_text.hpp"
#include "replay/schema/time_text.hpp"

namespace rankscan::replay {

class TimeColumnReader {
 public:
  // If `default_zone` is not empty, it replaces the zone column. It outlives the reader.
  TimeColumnReader(const TimeSyntax& syntax, const ColumnBinding& binding, std::string_view default_zone);

  [[nodiscard]] bool has_columns() const noexcept { return main_column_ != kNoColumn; }
  // Rejects the rows with an invalid time. The caller rejects those with a declared null marker.
  void read_times(FieldBlock& block, BlockValues<EventTime>& times);

 private:
  static constexpr std::size_t kPatternBytes = 3 * sizeof(ByteVector);
  static_assert(kPatternBytes <= kPaddingBytes);

  // The texts of `size` bytes in which each byte, xor that of `bytes`, is at most that of `limits`.
  struct Pattern {
    std::size_t size = SIZE_MAX;
    std::array<char, kPatternBytes> bytes{};
    std::array<char, kPatternBytes> limits{};
    VariableDigits digits;
    EventTime time;  // If those digits are zeros.

    [[nodiscard]] bool matches_text(std::string_view text) const noexcept;
    [[nodiscard]] std::int64_t read_variable_ns(const char* text) const noexcept;
  };

  // Returns false if the time is invalid.
  [[nodiscard]] bool read_new_pattern(const FieldBlock& block, std::size_t row, EventTime& time);

  TimeParser parser_;
  std::size_t date_column_;
  std::size_t time_column_;
  std::size_t zone_column_;
  std::size_t main_column_;  // That of the time, or else of the date.
  std::string_view default_zone_;
  Pattern pattern_;   // Of the main column.
  std::string date_;  // The fields beside the pattern.
  std::string zone_;
};

}  // namespace rankscan::replay
