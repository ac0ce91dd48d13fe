#include "replay/input/binary/annotation_codec.hpp"

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

namespace rankscan::replay {
namespace {

class ColumnWriter {
 public:
  void write_integer(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7U) bytes_.push_back(static_cast<std::byte>(value | 0x80U));
    bytes_.push_back(static_cast<std::byte>(value));
  }

  // Writes the zigzag encoded difference of each row's value from the previous one, modulo 2^64.
  template <typename Row, typename Value>
  void write_differences(std::span<const Row> rows, Value Row::*member) {
    std::uint64_t previous = 0;
    for (const Row& row : rows) {
      const auto value = static_cast<std::uint64_t>(row.*member);
      const std::uint64_t difference = value - std::exchange(previous, value);
      write_integer(difference << 1U ^ (0 - (difference >> 63U)));
    }
  }

  // Writes all fields but `nanoseconds` once for each run of times that share them.
  void write_time_formats(std::span<const EventTime> times) {
    while (!times.empty()) {
      const EventTime& format = times.front();
      const auto has_other_format = [&](EventTime time) {
        time.nanoseconds = format.nanoseconds;
        return time != format;
      };
      const std::size_t run_length = std::ranges::find_if(times, has_other_format) - times.begin();
      write_integer(run_length - 1);
      write_integer(static_cast<std::uint64_t>(format.precision_ns));
      write_integer(static_cast<std::uint64_t>(format.base));
      write_integer(format.date_layouts);
      write_integer(static_cast<std::uint16_t>(format.zone_minutes));
      write_integer(format.zone_hash);
      times = times.subspan(run_length);
    }
  }

  // Writes the length of each value's common prefix with the previous one and that of the rest, and then the rests.
  void write_texts(const TextColumn& column, EventRange rows) {
    write_integer(column.empty() ? 0 : 1);
    if (column.empty()) return;
    std::string suffixes;
    std::string_view previous;
    for (std::size_t row = rows.begin; row < rows.end; ++row) {
      const std::string_view value = column[row];
      const std::size_t prefix_bytes = std::ranges::mismatch(value, previous).in1 - value.begin();
      write_integer(prefix_bytes);
      write_integer(value.size() - prefix_bytes);
      suffixes.append(value.substr(prefix_bytes));
      previous = value;
    }
    const Bytes suffix_bytes = std::as_bytes(std::span(suffixes));
    bytes_.insert(bytes_.end(), suffix_bytes.begin(), suffix_bytes.end());
  }

  [[nodiscard]] std::vector<std::byte> take_bytes() { return std::move(bytes_); }

 private:
  std::vector<std::byte> bytes_;
};

// After a malformed value, all reads return zeros.
class ColumnReader {
 public:
  explicit ColumnReader(Bytes bytes) : bytes_(bytes) {}

  [[nodiscard]] bool is_valid() const noexcept { return is_valid_; }
  [[nodiscard]] bool is_at_end() const noexcept { return bytes_.empty(); }

  [[nodiscard]] std::uint64_t read_integer(std::uint64_t max_value = UINT64_MAX) {
    std::uint64_t value = 0;
    for (unsigned shift = 0; shift < 64 && !bytes_.empty(); shift += 7) {
      const auto byte = std::to_integer<std::uint64_t>(bytes_.front());
      bytes_ = bytes_.subspan(1);
      value |= (byte & 0x7fU) << shift;
      if (byte < 0x80) return value <= max_value ? value : mark_invalid();
    }
    return mark_invalid();
  }

  template <typename Row, typename Value>
  void read_differences(std::vector<Row>& rows, Value Row::*member, std::uint64_t max_value = UINT64_MAX) {
    std::uint64_t value = 0;
    for (Row& row : rows) {
      const std::uint64_t difference = read_integer();
      value += difference >> 1U ^ (0 - (difference & 1U));
      row.*member = static_cast<Value>(value <= max_value ? value : mark_invalid());
    }
  }

  void read_time_formats(std::span<EventTime> times) {
    while (!times.empty()) {
      const std::size_t run_length = read_integer(times.size() - 1) + 1;
      const EventTime format{.precision_ns = static_cast<std::int64_t>(read_integer()),
                             .base = static_cast<TimeBase>(read_integer(static_cast<std::uint64_t>(kLastTimeBase))),
                             .date_layouts = static_cast<std::uint8_t>(read_integer(UINT8_MAX)),
                             .zone_minutes = static_cast<std::int16_t>(read_integer(UINT16_MAX)),
                             .zone_hash = static_cast<std::uint16_t>(read_integer(UINT16_MAX))};
      std::ranges::fill(times.first(run_length), format);
      times = times.subspan(run_length);
    }
  }

  [[nodiscard]] TextColumn read_texts(std::size_t row_count) {
    TextColumn column;
    if (read_integer(1) == 0) return column;
    std::vector<std::pair<std::uint64_t, std::uint64_t>> lengths(row_count);
    for (auto& [prefix_bytes, suffix_bytes] : lengths) {
      prefix_bytes = read_integer();
      suffix_bytes = read_integer();
    }
    std::string value;
    for (const auto& [prefix_bytes, suffix_bytes] : lengths) {
      if (prefix_bytes > value.size() || suffix_bytes > bytes_.size()) {
        mark_invalid();
        break;
      }
      value.resize(prefix_bytes);
      value.append(reinterpret_cast<const char*>(bytes_.data()), suffix_bytes);
      bytes_ = bytes_.subspan(suffix_bytes);
      column.push_back(value);
    }
    return column;
  }

 private:
  std::uint64_t mark_invalid() {
    is_valid_ = false;
    bytes_ = bytes_.first(0);
    return 0;
  }

  Bytes bytes_;
  bool is_valid_ = true;
};

template <typename Row>
std::span<const Row> select_rows(const std::vector<Row>& column, EventRange rows) {
  return column.empty() ? std::span<const Row>() : std::span(column).subspan(rows.begin, rows.end - rows.begin);
}

}  // namespace

std::vector<std::byte> encode_annotations(const EventAnnotations& annotations, EventRange rows) {
  if (annotations == EventAnnotations()) return {};
  ColumnWriter writer;
  const std::span<const SourceRow> source_rows = select_rows(annotations.source_rows, rows);
  writer.write_integer(source_rows.empty() ? 0 : 1);
  writer.write_differences(source_rows, &SourceRow::file_index);
  writer.write_differences(source_rows, &SourceRow::line);
  const std::span<const EventTime> times = select_rows(annotations.times, rows);
  writer.write_integer(times.empty() ? 0 : 1);
  writer.write_time_formats(times);
  writer.write_differences(times, &EventTime::nanoseconds);
  writer.write_texts(annotations.keys, rows);
  for (const TextColumn& column : annotations.kept_columns) writer.write_texts(column, rows);
  return writer.take_bytes();
}

std::optional<EventAnnotations> decode_annotations(Bytes bytes, std::size_t row_count) {
  EventAnnotations annotations;
  if (bytes.empty()) return annotations;
  ColumnReader reader(bytes);
  annotations.source_rows.resize(reader.read_integer(1) * row_count);
  reader.read_differences(annotations.source_rows, &SourceRow::file_index, UINT32_MAX);
  reader.read_differences(annotations.source_rows, &SourceRow::line);
  annotations.times.resize(reader.read_integer(1) * row_count);
  reader.read_time_formats(annotations.times);
  reader.read_differences(annotations.times, &EventTime::nanoseconds);
  annotations.keys = reader.read_texts(row_count);
  while (!reader.is_at_end()) annotations.kept_columns.push_back(reader.read_texts(row_count));
  if (!reader.is_valid()) return std::nullopt;
  return annotations;
}

}  // namespace rankscan::replay
