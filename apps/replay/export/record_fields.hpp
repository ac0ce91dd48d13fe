// The record type in the metadata of a user's step loop. docs/reference/output-directory.md specifies it.
#pragma once

#include "replay/export/table.hpp"

namespace rankscan::replay {

inline constexpr std::size_t kMaxRecordFieldCount = 4096;
inline constexpr std::size_t kMaxUserRecordBytes = std::size_t{1} << 20U;

// A scalar, or one element of an array.
struct RecordField {
  Column column;
  char kind = 'i';  // NumPy's: one of "biufSUVM".
  std::size_t offset = 0;
  std::size_t byte_count = 0;
};

struct RecordFields {
  std::vector<RecordField> fields;  // At least one.
  std::size_t record_bytes = 0;
};

// Throws InputError, which names the field.
[[nodiscard]] RecordFields parse_record_fields(std::string_view metadata);

}  // namespace rankscan::replay
