// What rankscan-parquet sends when it reads a trade file. Rows travel as CSV text, so that one parser defines their
// meaning. The output is a sequence of frames, each a FrameHeader and its payload.
//
//   describe PATH                                 kColumn for each column, kRowGroup for each group, kRows for a sample
//   read PATH FIRST_GROUP END_GROUP USES SEPARATOR   kRows. USES has a ColumnUse for each column.
#pragma once

#include <cstdint>

namespace rankscan::replay::parquet_input {

// The exit status for a request that no other process would serve either. Any other failure is one of its host.
inline constexpr int kRefusalStatus = 1;
inline constexpr int kHostErrorStatus = 3;

enum class FrameKind : std::uint32_t {
  kColumn,       // A ColumnType, and the name.
  kRowGroup,     // The row count, as a std::uint64_t.
  kRows,         // Whole rows, with commas, doubled quotes and line feeds.
  kError,        // Why the file cannot be read. It is the last frame.
  kSystemError,  // Instead of that, if a system call has failed: its errno in decimal digits.
};

struct FrameHeader {
  FrameKind kind = FrameKind::kError;
  std::uint32_t payload_bytes = 0;
};

enum class ColumnType : char {
  kOther = 'o',
  kNumber = 'n',
  kTemporal = 't',  // Written as in ISO 8601.
  kUtcTime = 'z',   // A time of day, written likewise.
  // Arrow's durations, written as counts of their unit.
  kSeconds = '0',
  kMilliseconds = '3',
  kMicroseconds = '6',
  kNanoseconds = '9',
  kBoolean = 'b',      // Written as true or false.
  kShortFloat = 'f',   // Of 32 bits.
  kUnsupported = 'u',  // Such as a list. Its values are not read.
};

enum class ColumnUse : char {
  kUnread = 'u',  // Each value is a dash.
  kText = 't',
  kNumber = 'n',  // A typed number has the separator, and a text that is exact or has too many decimals.
};

}  // namespace rankscan::replay::parquet_input
