// Reads one column of a row group as CSV fields.
#pragma once

#include <parquet/column_reader.h>
#include <parquet/metadata.h>
#include <parquet/schema.h>

#include <cstddef>
#include <cstring>
#include <memory>
#include <string>
#include <vector>

#include "parquet/value_text.hpp"
#include "replay/csv/parquet_protocol.hpp"

namespace rankscan::parquet_helper {

[[nodiscard]] std::vector<replay::parquet_input::ColumnType> list_column_types(const parquet::FileMetaData& metadata);

class ColumnText {
 public:
  static constexpr std::size_t kCopyBytes = 32;  // A copy of a fixed size needs no call.

  // Without a reader, each field is a dash.
  ColumnText(std::shared_ptr<parquet::ColumnReader> reader, NumberStyle style)
      : reader_(std::move(reader)), style_(style) {}

  // Replaces the fields by those of the next rows. A null is empty. Throws parquet::ParquetException.
  void read_fields(std::size_t row_count);
  [[nodiscard]] std::size_t get_byte_count() const noexcept { return text_.size(); }
  // Returns the end of the field. It may write kCopyBytes beyond that.
  [[nodiscard]] char* copy_field(std::size_t row, char* destination) const noexcept {
    const char* const field = text_.data() + offsets_[row];
    const std::size_t size = offsets_[row + 1] - offsets_[row];
    std::memcpy(destination, field, kCopyBytes);
    if (size > kCopyBytes) std::memcpy(destination, field, size);
    return destination + size;
  }

 private:
  template <typename Type, typename Append>
  void read_values(std::size_t row_count, const Append& append_value);
  template <typename Type>
  void read_integers(std::size_t row_count);
  void read_typed_values(std::size_t row_count);

  std::shared_ptr<parquet::ColumnReader> reader_;
  NumberStyle style_;
  std::string text_;
  std::vector<std::size_t> offsets_;  // Of each field in text_, and of its end.
};

}  // namespace rankscan::parquet_helper
