// The messages between a Parquet encoder and `rankscan-parquet write`. The encoder makes the pages, and that program
// their file's footer. Each message is its size as a u64, and then its bytes. The first request is the schema, which
// has no reply.
#pragma once

#include "replay/export/table.hpp"

namespace rankscan::replay {

// The argument of `write`. Change it with the messages.
inline constexpr std::string_view kParquetProtocolVersion = "3";

// The values are those of the Parquet format.
enum class PageEncoding : std::uint8_t { kPlain = 0, kRunLength = 3, kDelta = 5, kDictionary = 8 };

// One column's pages in a row group. Sizes include the pages' headers.
struct ChunkSummary {
  std::int64_t dictionary_bytes = 0;  // Of the first page, if that is a dictionary.
  std::int64_t stored_bytes = 0;
  std::int64_t uncompressed_bytes = 0;
  std::int64_t null_count = 0;
  std::vector<PageEncoding> encodings{};  // Of each page of values.
  std::string least{};                    // The bounds in the PLAIN encoding, or empty.
  std::string greatest{};

  static auto get_fields(auto& self) {
    return std::tie(self.dictionary_bytes, self.stored_bytes, self.uncompressed_bytes, self.null_count, self.encodings,
                    self.least, self.greatest);
  }
};

struct RowGroupSummary {
  std::int64_t row_count = 0;
  std::vector<ChunkSummary> chunks{};

  static auto get_fields(auto& self) { return std::tie(self.row_count, self.chunks); }
};

// The reply is the Snappy stream of `page`. If that is empty, it is the footer of a file in which the row groups follow
// kParquetMagic.
struct ParquetRequest {
  std::vector<std::byte> page{};
  std::vector<RowGroupSummary> row_groups{};

  static auto get_fields(auto& self) { return std::tie(self.page, self.row_groups); }
};

inline constexpr std::string_view kParquetMagic = "PAR1";

// The other columns have no PLAIN pages of values.
[[nodiscard]] inline bool has_snappy_pages(const Column& column) noexcept {
  return column.type == ColumnType::kDecimal || column.type == ColumnType::kText || column.type == ColumnType::kFloat;
}

[[nodiscard]] constexpr Int128 get_max_decimal(int precision) noexcept {
  Int128 value = 0;
  while (precision-- > 0) value = 10 * value + 9;
  return value;
}

[[nodiscard]] constexpr int get_decimal_bytes(int precision) noexcept {
  int byte_count = 1;
  while (get_max_decimal(precision) >> (8 * byte_count - 1) != 0) ++byte_count;
  return byte_count;
}

}  // namespace rankscan::replay
