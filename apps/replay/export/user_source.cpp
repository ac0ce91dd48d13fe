#include <fmt/format.h>
#include <fmt/ranges.h>
#include <utf8proc.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "replay/export/columns.hpp"
#include "replay/export/record_fields.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kGroupBytes = std::size_t{32} << 10U;
// The columns before the fields.
constexpr std::size_t kStepColumn = 0;
constexpr std::size_t kPartitionColumn = 1;
constexpr std::size_t kFirstFieldColumn = 3;

template <typename Value>
Value load_value(const std::byte* address) {
  Value value;
  std::memcpy(&value, address, sizeof(value));
  return value;
}

std::string convert_utf32(Bytes bytes) {
  std::string text;
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(utf8proc_int32_t)) {
    const auto code_point = load_value<utf8proc_int32_t>(&bytes[offset]);
    std::array<utf8proc_uint8_t, 4> units{};
    const utf8proc_ssize_t unit_count =
        utf8proc_encode_char(utf8proc_codepoint_valid(code_point) ? code_point : 0xfffd, units.data());
    text.append(units.begin(), units.begin() + unit_count);
  }
  return text;
}

class UserSource final : public RecordSource {
 public:
  UserSource(std::string_view metadata, const RecordSelection& selection)
      : type_(parse_record_fields(metadata)), first_selected_offset_(selection.first_offset) {
    if (!selection.books.empty() || !selection.accounts.empty()) {
      throw std::invalid_argument("--book and --account apply only to the output of `rankscan replay`");
    }
    TableSchema schema{{"_step"}, {"_partition", ColumnType::kSigned, 32}, {"_index"}};
    for (const RecordField& field : type_.fields) schema.push_back(field.column);
    const bool selects_all = selection.columns.size() == 1 && selection.columns.front() == kSummaryColumns;
    column_indices_ = find_columns(schema, std::span(selection.columns).subspan(selects_all ? 1 : 0));
    for (const std::size_t index : column_indices_) schema_.push_back(schema[index]);
  }

  [[nodiscard]] const TableSchema& get_schema() const noexcept override { return schema_; }

  ExtentSummary begin_extent(const OutputExtent& extent, std::optional<std::uint64_t> first_offset) override {
    if (extent.bytes.size() % type_.record_bytes != 0) {
      throw InputError(fmt::format("partition {} has appended {} bytes in step {}, but its record_type has {} each",
                                   extent.partition, extent.bytes.size(), extent.step, type_.record_bytes));
    }
    extent_ = extent;
    record_count_ = extent.bytes.size() / type_.record_bytes;
    totals_.record_count += record_count_;
    row_count_ = 0;
    const std::uint64_t offset = std::min(first_offset.value_or(UINT64_MAX), first_selected_offset_);
    first_index_ = std::min(first_selected_offset_ - offset, record_count_);
    return {record_count_};
  }

  std::optional<std::size_t> select_next_records(std::uint64_t max_count) override {
    first_index_ += row_count_;
    row_count_ = std::min({record_count_ - first_index_, kGroupBytes / type_.record_bytes + 1, max_count});
    return row_count_ == 0 ? std::nullopt : std::optional(row_count_);
  }

  void append_rows(TableBatch& batch) override {
    for (std::size_t column = 0; column < column_indices_.size(); ++column) {
      const std::size_t index = column_indices_[column];
      if (index >= kFirstFieldColumn) {
        append_field(type_.fields[index - kFirstFieldColumn], batch.row_count, batch.columns[column]);
        continue;
      }
      auto* const values = batch.columns[column].values.add_values<std::uint64_t>(row_count_);
      for (std::size_t row = 0; row < row_count_; ++row) {
        values[row] = index == kStepColumn        ? extent_.step
                      : index == kPartitionColumn ? extent_.partition
                                                  : first_index_ + row;
      }
    }
    batch.row_count += row_count_;
  }

  void append_binary_records(std::vector<std::byte>& bytes) const override {
    bytes.insert(bytes.end(), get_record(0), get_record(row_count_));
  }

  RecordTotals take_totals() noexcept override { return std::exchange(totals_, {}); }

 private:
  [[nodiscard]] const std::byte* get_record(std::size_t row) const {
    return extent_.bytes.data() + (first_index_ + row) * type_.record_bytes;
  }

  template <typename Stored, typename Value>
  void append_numbers(const RecordField& field, ColumnValues& column) const {
    auto* const values = column.values.add_values<Value>(row_count_);
    for (std::size_t row = 0; row < row_count_; ++row) {
      values[row] = static_cast<Value>(+load_value<Stored>(get_record(row) + field.offset));
    }
  }

  template <typename Signed>
  void append_integers(const RecordField& field, ColumnValues& column) const {
    using Unsigned = std::make_unsigned_t<Signed>;
    if (field.column.type == ColumnType::kDecimal) {
      field.kind == 'i' ? append_numbers<Signed, Int128>(field, column)
                        : append_numbers<Unsigned, Int128>(field, column);
    } else if (field.kind == 'i') {
      append_numbers<Signed, std::int64_t>(field, column);
    } else {
      append_numbers<Unsigned, std::uint64_t>(field, column);
    }
  }

  void append_texts(const RecordField& field, ColumnValues& column) const {
    std::string converted;
    for (std::size_t row = 0; row < row_count_; ++row) {
      const Bytes bytes(get_record(row) + field.offset, field.byte_count);
      std::string_view text(view_values<char>(bytes).data(), bytes.size());
      if (field.kind == 'U') text = converted = convert_utf32(bytes);
      if (field.kind == 'V') text = converted = fmt::format("{:02x}", fmt::join(view_values<unsigned char>(bytes), ""));
      add_text_value(text.substr(0, text.find_last_not_of('\0') + 1), column);
    }
  }

  void append_timestamps(const RecordField& field, std::size_t first_row, ColumnValues& column) const {
    constexpr std::int64_t kNotATime = INT64_MIN;
    for (std::size_t row = 0; row < row_count_; ++row) {
      const auto value = load_value<std::int64_t>(get_record(row) + field.offset);
      value == kNotATime ? column.null_rows.add_value(static_cast<std::uint32_t>(first_row + row))
                         : column.values.add_value(value);
    }
  }

  void append_field(const RecordField& field, std::size_t first_row, ColumnValues& column) const {
    if (field.column.type == ColumnType::kText) return append_texts(field, column);
    if (field.column.type == ColumnType::kTimestamp) return append_timestamps(field, first_row, column);
    if (field.column.type == ColumnType::kFloat) {
      return field.byte_count == 4 ? append_numbers<float, double>(field, column)
                                   : append_numbers<double, double>(field, column);
    }
    switch (field.byte_count) {
      case 1:
        return append_integers<std::int8_t>(field, column);
      case 2:
        return append_integers<std::int16_t>(field, column);
      case 4:
        return append_integers<std::int32_t>(field, column);
      case 8:
        return append_integers<std::int64_t>(field, column);
      default:
        return append_numbers<Int128, Int128>(field, column);
    }
  }

  RecordFields type_;
  std::uint64_t first_selected_offset_;
  TableSchema schema_;
  std::vector<std::size_t> column_indices_;
  RecordTotals totals_;
  OutputExtent extent_;
  std::size_t record_count_ = 0;
  std::size_t first_index_ = 0;  // Of the selected records in the extent.
  std::size_t row_count_ = 0;
};

}  // namespace

std::unique_ptr<RecordSource> make_user_source(std::string_view metadata, const RecordSelection& selection) {
  return std::make_unique<UserSource>(metadata, selection);
}

}  // namespace rankscan::replay
