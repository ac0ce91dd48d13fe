#include <fmt/format.h>

#include <bit>
#include <chrono>
#include <utility>

#include "replay/export/table_encoder.hpp"
#include "replay/input/decimal.hpp"
#include "replay/input/digit_words.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

using Unsigned128 = __uint128_t;

constexpr std::uint64_t kWordScale = 100'000'000;
constexpr int kFastScale = 16;
// No number or time is longer, together with the bytes that its function may overwrite after it.
constexpr std::size_t kMaxNumberBytes = 64;

char* write_word(std::uint64_t word, std::size_t byte_count, char* cursor) {
  std::memcpy(cursor, &word, sizeof(word));
  return cursor + byte_count;
}

char* write_short_integer(std::uint64_t value, char* cursor) {
  const std::uint64_t digits = format_digits(value);
  const unsigned zero_count = std::countr_zero((digits ^ kZeroDigits) | std::uint64_t{1} << 56U) / 8;
  return write_word(digits >> (8 * zero_count), 8 - zero_count, cursor);
}

char* write_unsigned(std::uint64_t value, char* cursor) {
  if (value < kWordScale) return write_short_integer(value, cursor);
  const std::uint64_t high = value / kWordScale;
  if (high < kWordScale) {
    cursor = write_short_integer(high, cursor);
  } else {
    cursor = write_word(format_digits(high % kWordScale), 8, write_short_integer(high / kWordScale, cursor));
  }
  return write_word(format_digits(value % kWordScale), 8, cursor);
}

char* write_sign(bool is_negative, char* cursor) {
  *cursor = '-';
  return cursor + static_cast<int>(is_negative);
}

// Formats the values of one column.
class ColumnFormatter {
 public:
  explicit ColumnFormatter(const Column& column)
      : type_(column.type), precision_(column.precision), scale_(column.scale) {
    for (int digit = 0; digit < kFastScale; ++digit) (digit < scale_ ? divisor_ : fraction_factor_) *= 10;
    for (const std::string& label : column.labels) {
      labels_.push_back(format_csv_text(label).append(kCopyBlockBytes, '\0'));
    }
  }

  void begin_batch(const ColumnValues& values) {
    values_ = values.values.get_bytes().data();
    text_ = view_values<char>(values.text.get_bytes()).data();
    text_offset_ = 0;
    null_rows_ = view_values<std::uint32_t>(values.null_rows.get_bytes());
  }

  // Appends the field and a comma.
  void append_field(std::size_t row, ValueBuffer& buffer) {
    if (!null_rows_.empty() && null_rows_.front() == row) {
      null_rows_ = null_rows_.subspan(1);
      return buffer.add_value(',');
    }
    const bool is_text = type_ == ColumnType::kLabel || type_ == ColumnType::kText;
    const std::string_view text = is_text ? take_text() : "";
    const std::size_t size = buffer.get_size();
    char* const begin = buffer.add_values<char>(text.size() + kMaxNumberBytes);
    char* const end = is_text ? copy_padded_text(text, begin) : write_number(begin);
    *end = ',';
    buffer.truncate(size + (end + 1 - begin));
  }

 private:
  template <typename Value>
  Value take_value() {
    Value value;
    std::memcpy(&value, std::exchange(values_, values_ + sizeof(value)), sizeof(value));
    return value;
  }

  // The result is padded.
  std::string_view take_text() {
    const auto index = take_value<std::uint32_t>();
    if (type_ == ColumnType::kLabel) return {labels_[index].data(), labels_[index].size() - kCopyBlockBytes};
    const std::string_view value(text_ + std::exchange(text_offset_, index), text_ + index);
    bool is_plain = value.empty() || is_letter(value.front()) || is_digit(value.front());
    for (const char character : value) is_plain &= (character > ',') & (character != ';');
    if (is_plain) return value;
    cached_text_ = format_csv_text(value).append(kCopyBlockBytes, '\0');
    return {cached_text_.data(), cached_text_.size() - kCopyBlockBytes};
  }

  char* write_number(char* cursor) {
    if (type_ == ColumnType::kDecimal) return write_decimal(take_value<Int128>(), cursor);
    if (type_ == ColumnType::kTimestamp) return write_timestamp(take_value<std::int64_t>(), cursor);
    if (type_ == ColumnType::kFloat) {
      const auto value = take_value<double>();
      return precision_ == 32 ? fmt::format_to(cursor, "{}", static_cast<float>(value))
                              : fmt::format_to(cursor, "{}", value);
    }
    const auto bits = take_value<std::uint64_t>();
    const bool is_negative = type_ == ColumnType::kSigned && bits >> 63U != 0;
    return write_unsigned(is_negative ? 0 - bits : bits, write_sign(is_negative, cursor));
  }

  // As format_decimal, which takes several times as long.
  char* write_decimal(Int128 value, char* cursor) const {
    const auto sign_mask = static_cast<Unsigned128>(value >> 127U);
    const Unsigned128 magnitude = (static_cast<Unsigned128>(value) ^ sign_mask) - sign_mask;
    if (scale_ > kFastScale || magnitude >> 64U >= divisor_) [[unlikely]] {
      return std::ranges::copy(format_decimal(value, scale_), cursor).out;
    }
    const auto integer = static_cast<std::uint64_t>(magnitude / divisor_);
    const std::uint64_t fraction = (static_cast<std::uint64_t>(magnitude) - integer * divisor_) * fraction_factor_;
    cursor = write_unsigned(integer, write_sign(value < 0, cursor));
    if (fraction == 0) return cursor;
    *cursor++ = '.';
    std::uint64_t digits = format_digits(fraction / kWordScale);
    if (fraction % kWordScale != 0)
      cursor = write_word(std::exchange(digits, format_digits(fraction % kWordScale)), 8, cursor);
    return write_word(digits, 8 - std::countl_zero(digits ^ kZeroDigits) / 8, cursor);
  }

  char* write_timestamp(std::int64_t nanoseconds, char* cursor) {
    constexpr std::int64_t kSecondNs = 1'000'000'000;
    const std::int64_t second = nanoseconds / kSecondNs - static_cast<int>(nanoseconds % kSecondNs < 0);
    if (std::exchange(cached_second_, second) != second) {
      const std::chrono::sys_seconds time{std::chrono::seconds(second)};
      const auto day = std::chrono::floor<std::chrono::days>(time);
      const std::chrono::year_month_day date(day);
      const std::chrono::hh_mm_ss clock(time - day);
      cached_text_ = fmt::format("{}-{:02}-{:02}T{:02}:{:02}:{:02}.", static_cast<int>(date.year()),
                                 static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()),
                                 clock.hours().count(), clock.minutes().count(), clock.seconds().count());
    }
    cursor += cached_text_.copy(cursor, cached_text_.size());
    const auto fraction = static_cast<std::uint64_t>((nanoseconds % kSecondNs + kSecondNs) % kSecondNs);
    *cursor = static_cast<char>('0' + fraction / kWordScale);
    return write_word(format_digits(fraction % kWordScale), 8, cursor + 1);
  }

  ColumnType type_;
  int precision_;
  int scale_;
  std::uint64_t divisor_ = 1;          // 10^scale_, like the next only up to kFastScale.
  std::uint64_t fraction_factor_ = 1;  // 10^(kFastScale - scale_).
  std::vector<std::string> labels_;    // Fields, with padding.
  std::int64_t cached_second_ = INT64_MIN;
  std::string cached_text_;  // Of that second, or the latest field with an escape.

  // What remains of the batch.
  const std::byte* values_ = nullptr;
  const char* text_ = nullptr;
  std::uint32_t text_offset_ = 0;
  std::span<const std::uint32_t> null_rows_;
};

class CsvEncoder final : public TableEncoder {
 public:
  CsvEncoder(const TableSchema& schema, bool writes_header)
      : formatters_(schema.begin(), schema.end()), header_(writes_header ? format_csv_header(schema) : "") {}

  [[gnu::flatten]] std::span<const Bytes> encode_batch(const TableBatch& batch) override {
    text_.truncate(0);
    if (!std::exchange(is_file_begun_, true)) text_.add_text(header_);
    for (std::size_t index = 0; index < formatters_.size(); ++index)
      formatters_[index].begin_batch(batch.columns[index]);
    for (std::size_t row = 0; row < batch.row_count; ++row) {
      const std::size_t row_offset = text_.get_size();
      for (ColumnFormatter& formatter : formatters_) formatter.append_field(row, text_);
      text_.truncate(text_.get_size() - 1);
      // Readers skip an empty line.
      if (text_.get_size() == row_offset) text_.add_text("\"\"");
      text_.add_value('\n');
    }
    part_ = text_.get_bytes();
    return {&part_, 1};
  }

  std::span<const Bytes> finish_file() override {
    part_ = std::exchange(is_file_begun_, false) ? Bytes() : std::as_bytes(std::span(header_));
    return {&part_, 1};
  }

 private:
  std::vector<ColumnFormatter> formatters_;
  std::string header_;
  bool is_file_begun_ = false;
  Bytes part_;
  ValueBuffer text_;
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
