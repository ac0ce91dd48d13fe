#include "parquet/input_modes.hpp"

#include <arrow/util/io_util.h>
#include <parquet/exception.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <cstdio>
#include <limits>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>

#include "parquet/column_text.hpp"

namespace rankscan::parquet_helper {
namespace {

using replay::parquet_input::ColumnType;
using replay::parquet_input::ColumnUse;
using replay::parquet_input::FrameHeader;
using replay::parquet_input::FrameKind;

constexpr std::int64_t kBatchRowCount = 2048;
constexpr std::int64_t kSampleRowCount = 200;
constexpr std::ptrdiff_t kMaxFrameBytes = 256 << 10;  // Apart from its last row.

void write_frame(FrameKind kind, std::string_view payload) {
  const FrameHeader header{kind, static_cast<std::uint32_t>(payload.size())};
  if (std::fwrite(&header, sizeof(header), 1, stdout) != 1 ||
      std::fwrite(payload.data(), 1, payload.size(), stdout) != payload.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write to the rankscan command");
  }
}

// A failure of `function` is reported as one of the file, unless a system call has failed or memory is exhausted.
template <typename Function>
void visit_file(const char* path, const Function& function) {
  try {
    parquet::ReaderProperties properties;
    properties.enable_buffered_stream();  // Memory then depends on the size of a page, and not of a row group.
    properties.set_page_checksum_verification(true);
    function(*parquet::ParquetFileReader::OpenFile(path, false, properties));
  } catch (const parquet::ParquetStatusException& error) {
    const int error_number = error.status().IsOutOfMemory() ? ENOMEM : arrow::internal::ErrnoFromStatus(error.status());
    // A malformed offset gives EINVAL.
    error_number == 0 || error_number == EINVAL ? write_frame(FrameKind::kError, error.what())
                                                : write_frame(FrameKind::kSystemError, std::to_string(error_number));
  } catch (const parquet::ParquetException& error) {
    write_frame(FrameKind::kError, error.what());
  }
}

// Writes at most `row_limit` rows, and returns their count.
std::int64_t write_rows(parquet::RowGroupReader& group, std::string_view uses, char separator, std::int64_t row_limit) {
  const std::int64_t row_count = std::min(group.metadata()->num_rows(), row_limit);
  std::vector<ColumnText> columns;
  for (int index = 0; index < std::ssize(uses) && row_count > 0; ++index) {
    const auto use = static_cast<ColumnUse>(uses[index]);
    if (use != ColumnUse::kUnread &&
        group.metadata()->ColumnChunk(index)->num_values() != group.metadata()->num_rows()) {
      throw parquet::ParquetException("the value count of a column is not the row count of its group");
    }
    columns.emplace_back(use == ColumnUse::kUnread ? nullptr : group.Column(index),
                         NumberStyle{use == ColumnUse::kNumber, separator});
  }
  std::string text;
  for (std::int64_t first_row = 0; first_row < row_count; first_row += kBatchRowCount) {
    const auto batch_row_count = static_cast<std::size_t>(std::min(kBatchRowCount, row_count - first_row));
    std::size_t byte_count = 0;
    for (ColumnText& column : columns) {
      column.read_fields(batch_row_count);
      byte_count += column.get_byte_count() + batch_row_count;
    }
    text.resize(std::max(text.size(), byte_count));
    char* end = text.data();
    for (std::size_t row = 0; row < batch_row_count; ++row) {
      for (const ColumnText& column : columns) {
        end = column.copy_field(row, end);
        *end++ = ',';
      }
      end[-1] = '\n';
      if (end - text.data() >= kMaxFrameBytes || row + 1 == batch_row_count) {
        write_frame(FrameKind::kRows, {text.data(), std::exchange(end, text.data())});
      }
    }
  }
  return row_count;
}

}  // namespace

void describe_input_file(std::span<char*> arguments) {
  if (arguments.size() != 1) throw std::invalid_argument("describe takes one argument");
  visit_file(arguments[0], [](parquet::ParquetFileReader& reader) {
    const parquet::FileMetaData& metadata = *reader.metadata();
    if (metadata.num_columns() == 0) throw parquet::ParquetException("it has no column");
    const std::vector<ColumnType> types = list_column_types(metadata);
    std::string uses;
    for (int index = 0; index < metadata.num_columns(); ++index) {
      const parquet::ColumnDescriptor& column = *metadata.schema()->Column(index);
      const ColumnType type = types[index];
      const std::string name = column.max_repetition_level() > 0 ? metadata.schema()->GetColumnRoot(index)->name()
                                                                 : column.path()->ToDotString();
      write_frame(FrameKind::kColumn, static_cast<char>(type) + name);
      uses += static_cast<char>(type == ColumnType::kUnsupported ? ColumnUse::kUnread : ColumnUse::kText);
    }
    std::uint64_t total_row_count = 0;
    for (int group = 0; group < metadata.num_row_groups(); ++group) {
      const std::int64_t row_count = metadata.RowGroup(group)->num_rows();
      if (row_count < 0) throw parquet::ParquetException("a row group has a negative row count");
      write_frame(FrameKind::kRowGroup, {reinterpret_cast<const char*>(&row_count), sizeof(row_count)});
      total_row_count += row_count;
    }
    if (std::cmp_not_equal(total_row_count, metadata.num_rows())) {
      throw parquet::ParquetException("its row count is not that of its row groups");
    }
    std::int64_t row_limit = kSampleRowCount;
    for (int group = 0; group < metadata.num_row_groups() && row_limit > 0; ++group) {
      row_limit -= write_rows(*reader.RowGroup(group), uses, '.', row_limit);
    }
  });
}

void read_input_file(std::span<char*> arguments) {
  if (arguments.size() != 5) throw std::invalid_argument("read takes five arguments");
  visit_file(arguments[0], [&](parquet::ParquetFileReader& reader) {
    const std::string_view uses = arguments[3];
    if (std::ssize(uses) != reader.metadata()->num_columns())
      throw parquet::ParquetException("its columns have changed");
    for (int group = std::stoi(arguments[1]); group < std::stoi(arguments[2]); ++group) {
      write_rows(*reader.RowGroup(group), uses, arguments[4][0], std::numeric_limits<std::int64_t>::max());
    }
  });
}

}  // namespace rankscan::parquet_helper
