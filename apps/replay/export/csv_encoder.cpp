#include <fmt/format.h>

#include <chrono>
#include <utility>

#include "replay/export/table_encoder.hpp"
#include "replay/input/decimal.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

void append_text(std::string& text, std::string_view value) {
  const auto is_plain = [](char character) { return character > ',' && character != ';'; };
  if (value.empty() ||
      ((is_letter(value.front()) || is_digit(value.front())) && std::ranges::all_of(value, is_plain))) {
    text.append(value);
  } else {
    text.append(format_csv_text(value));
  }
}

template <typename Integer>
void append_integer(std::string& text, Integer value) {
  const fmt::format_int digits(value);
  text.append(digits.data(), digits.size());
}

class CsvEncoder final : public TableEncoder {
 public:
  CsvEncoder(TableSchema schema, bool writes_header)
      : schema_(std::move(schema)), header_(writes_header ? format_csv_header(schema_) : "") {
    for (Column& column : schema_) {
      for (std::string& label : column.labels) label = format_csv_text(label);
    }
  }

  Bytes encode_batch(const TableBatch& batch) override {
    text_.assign(std::exchange(is_file_begun_, true) ? "" : header_);
    std::vector<std::size_t> null_counts(schema_.size());
    for (std::size_t row = 0; row < batch.row_count; ++row) {
      for (std::size_t index = 0; index < schema_.size(); ++index) {
        const auto null_rows = view_values<std::uint32_t>(batch.columns[index].null_rows.get_bytes());
        if (null_counts[index] < null_rows.size() && null_rows[null_counts[index]] == row) {
          ++null_counts[index];
        } else {
          append_value(schema_[index], batch.columns[index], row - null_counts[index]);
        }
        text_ += ',';
      }
      text_.pop_back();
      // Readers skip an empty line.
      if (schema_.size() == 1 && (text_.empty() || text_.back() == '\n')) text_ += "\"\"";
      text_ += '\n';
    }
    return std::as_bytes(std::span(text_));
  }

  Bytes finish_file() override {
    return std::exchange(is_file_begun_, false) ? Bytes() : std::as_bytes(std::span(header_));
  }

 private:
  void append_value(const Column& column, const ColumnValues& values, std::size_t index) {
    const Bytes bytes = values.values.get_bytes();
    switch (column.type) {
      case ColumnType::kSigned:
        return append_integer(text_, view_values<std::int64_t>(bytes)[index]);
      case ColumnType::kUnsigned:
        return append_integer(text_, view_values<std::uint64_t>(bytes)[index]);
      case ColumnType::kFloat: {
        const double value = view_values<double>(bytes)[index];
        text_ += column.precision == 32 ? fmt::to_string(static_cast<float>(value)) : fmt::to_string(value);
        return;
      }
      case ColumnType::kDecimal:
        return append_decimal(text_, view_values<Int128>(bytes)[index], column.scale);
      case ColumnType::kTimestamp:
        return append_timestamp(view_values<std::int64_t>(bytes)[index]);
      case ColumnType::kLabel:
        text_ += column.labels[view_values<std::uint32_t>(bytes)[index]];
        return;
      case ColumnType::kText: {
        const auto ends = view_values<std::uint32_t>(bytes);
        const char* const text = view_values<char>(values.text.get_bytes()).data();
        return append_text(text_, {text + (index == 0 ? 0 : ends[index - 1]), text + ends[index]});
      }
    }
  }

  void append_timestamp(std::int64_t nanoseconds) {
    constexpr std::int64_t kSecondNs = 1'000'000'000;
    const std::int64_t second = nanoseconds / kSecondNs - static_cast<int>(nanoseconds % kSecondNs < 0);
    if (second != cached_second_) {
      const std::chrono::sys_seconds time{std::chrono::seconds(second)};
      const auto day = std::chrono::floor<std::chrono::days>(time);
      const std::chrono::year_month_day date(day);
      const std::chrono::hh_mm_ss clock(time - day);
      second_text_ = fmt::format("{}-{:02}-{:02}T{:02}:{:02}:{:02}", static_cast<int>(date.year()),
                                 static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()),
                                 clock.hours().count(), clock.minutes().count(), clock.seconds().count());
      cached_second_ = second;
    }
    text_ += second_text_;
    // The point replaces a leading 1, which keeps the zeros after it.
    const std::size_t point = text_.size();
    append_integer(text_, kSecondNs + (nanoseconds % kSecondNs + kSecondNs) % kSecondNs);
    text_[point] = '.';
  }

  TableSchema schema_;  // Its labels are CSV fields.
  std::string header_;
  bool is_file_begun_ = false;
  std::string text_;
  std::int64_t cached_second_ = INT64_MIN;
  std::string second_text_;
};

}  // namespace

std::string format_csv_header(const TableSchema& schema) {
  std::string header;
  for (const Column& column : schema) header.append(format_csv_text(column.name)).append(",");
  header.back() = '\n';
  return header;
}

std::unique_ptr<TableEncoder> make_csv_encoder(const TableSchema& schema, bool writes_header) {
  return std::make_unique<CsvEncoder>(schema, writes_header);
}

}  // namespace rankscan::replay
