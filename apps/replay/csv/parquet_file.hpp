// A Parquet trade file, whose rows rankscan-parquet supplies as CSV text. A row's line is its number from 1. All
// functions throw InputError without the file's name, or std::system_error for a fault of this host.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "replay/csv/chunker.hpp"
#include "replay/csv/file_layout.hpp"
#include "replay/csv/parquet_protocol.hpp"
#include "replay/input/parquet_helper.hpp"
#include "system/file.hpp"

namespace rankscan::replay {

class ParquetRowReader {
 public:
  // `file_name` is for the message of a std::system_error.
  ParquetRowReader(std::vector<std::string> arguments, std::string file_name);

  // Replaces `payload`. Returns nullopt at the end. If the process dies, another continues at the same frame.
  [[nodiscard]] std::optional<parquet_input::FrameKind> read_frame(std::string& payload);
  // Replaces `rows` by the next whole rows, or by nothing at the end.
  void read_rows(std::string& rows);

 private:
  void start_helper();
  std::optional<parquet_input::FrameKind> receive_frame(std::string& payload);

  std::vector<std::string> arguments_;
  std::string file_name_;
  std::optional<ParquetHelper> helper_;
  std::uint64_t frame_count_ = 0;  // That read_frame has returned.
};

class ParquetFile {
 public:
  // `file` is a regular file, and outlives this object.
  explicit ParquetFile(const File& file);

  [[nodiscard]] csv::FileLayout detect_layout(const std::string& path, const Schema& schema) const;
  // Refuses a column whose type does not fit its use.
  void check_column_types(const csv::FileLayout& layout) const;

  // The row groups divide the offsets [0, file size) in proportion to their rows. A range has those that begin in it.
  [[nodiscard]] std::uint64_t count_rows(csv::ByteRange range) const;
  // Without a binding, all columns are read as text.
  [[nodiscard]] std::unique_ptr<ParquetRowReader> open_range(csv::ByteRange range, const ColumnBinding* binding,
                                                             char decimal_separator) const;

 private:
  // The first group that begins at `offset` or later.
  [[nodiscard]] std::size_t find_row_group(std::uint64_t offset) const;

  std::string name_;
  std::string descriptor_path_;
  std::uint64_t size_;
  std::vector<std::string> names_;
  std::vector<parquet_input::ColumnType> types_;
  std::vector<std::uint64_t> first_rows_{0};  // Of each row group, and then the row count.
  std::string sample_rows_;
};

}  // namespace rankscan::replay
