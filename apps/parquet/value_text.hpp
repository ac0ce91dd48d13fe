// The text of Parquet's typed values. Each function appends to `text`.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace rankscan::parquet_helper {

struct NumberStyle {
  bool is_number = false;  // As ColumnUse::kNumber.
  char separator = '.';
};

// Quoted if necessary.
void append_csv_field(std::string& text, std::string_view value);
void append_hexadecimal(std::string& text, std::span<const std::uint8_t> bytes, bool is_uuid);

// The number unscaled / 10^scale. The bytes are a big-endian integer in two's complement.
void append_decimal(std::string& text, std::int64_t unscaled, int scale, NumberStyle style);
void append_decimal(std::string& text, std::span<const std::uint8_t> unscaled, int scale, NumberStyle style);
void append_double(std::string& text, double value, NumberStyle style);

// `day` counts from 1970-01-01. `ticks` count from midnight, and a second has 10^decimals of them.
void append_date(std::string& text, std::int64_t day);
void append_time_of_day(std::string& text, std::int64_t ticks, int decimals);
void append_timestamp(std::string& text, std::int64_t day, std::int64_t ticks, int decimals);

}  // namespace rankscan::parquet_helper
