// Reads one column of a row group as CSV fields.
#pragma once

#include <parquet/column_reader.h>
#include <parquet/schema.h>

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "parquet/value_text.hpp"
#include "replay/csv/parquet_protocol.hpp"

namespace rankscan::parquet_helper {

[[nodiscard]] replay::parquet_input::ColumnType get_column_type(const parquet::ColumnDescriptor& column);

class ColumnText {
 public:
  // Without a reader, each field is a dash.
  ColumnText(std::shared_ptr<parquet::ColumnReader> reader, NumberStyle style)
      : reader_(std::move(reader)), style_(style) {}

  // Replaces the fields by those of the next rows. A null is empty. Throws parquet::ParquetException.
  void read_fields(std::size_t row_count);
  [[nodiscard]] std::string_view get_field(std::size_t row) const noexcept {
    return reader_ ? std::string_view(text_.data() + offsets_[row], offsets_[row + 1] - offsets_[row]) : "-";
  }

 private:
  template <typename Type, typename Append>
  void read_values(std::size_t row_count, const Append& append_value);
  template <typename Type>
  void read_integers(std::size_t row_count);

  std::shared_ptr<parquet::ColumnReader> reader_;
  NumberStyle style_;
  std::string text_;
  std::vector<std::size_t> offsets_;  // Of each field in text_, and of its end.
};

}  // namespace rankscan::parquet_helper
