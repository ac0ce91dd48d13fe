// Records as typed columns, between a RecordSource and the encoder of a file format.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/bytes.hpp"
#include "rankscan/affine.hpp"

namespace rankscan::replay {

// With the type of its values in a batch.
enum class ColumnType : std::uint8_t {
  kSigned,     // std::int64_t.
  kUnsigned,   // Its bits as std::int64_t.
  kFloat,      // double.
  kDecimal,    // Int128.
  kTimestamp,  // std::int64_t: nanoseconds since 1970-01-01T00:00, without a zone.
  kLabel,      // std::uint32_t: an index into Column::labels.
  kText,       // std::uint32_t: the value's end in ColumnValues::text.
};

// All text, in the schema and in a batch, is valid UTF-8.
struct Column {
  std::string name;
  ColumnType type = ColumnType::kSigned;
  int precision = 64;  // In digits for a decimal, and otherwise in bits.
  int scale = 0;
  bool is_nullable = false;
  std::vector<std::string> labels{};  // Distinct.

  static auto get_fields(auto& self) {
    return std::tie(self.name, self.type, self.precision, self.scale, self.is_nullable, self.labels);
  }
};

using TableSchema = std::vector<Column>;

// A short text is copied faster in whole blocks of this size than by a call.
inline constexpr std::size_t kCopyBlockBytes = 16;

// kCopyBlockBytes after `text` are readable, and as many after the returned end are overwritten.
inline char* copy_padded_text(std::string_view text, char* target) noexcept {
  std::memcpy(target, text.data(), kCopyBlockBytes);
  if (text.size() > kCopyBlockBytes) text.copy(target, text.size());
  return target + text.size();
}

// It keeps its capacity, and does not initialize the values that it adds. kCopyBlockBytes after them are accessible.
class ValueBuffer {
 public:
  template <typename Value>
  [[nodiscard]] Value* add_values(std::size_t count) {
    size_ += count * sizeof(Value);
    if (size_ + kCopyBlockBytes > bytes_.size()) [[unlikely]]
      bytes_.resize(2 * size_ + kCopyBlockBytes);
    return reinterpret_cast<Value*>(bytes_.data() + size_) - count;
  }
  template <typename Value>
  void add_value(Value value) {
    std::memcpy(add_values<Value>(1), &value, sizeof(value));
  }
  void add_text(std::string_view text) { text.copy(add_values<char>(text.size()), text.size()); }
  // `size` is at most get_size().
  void truncate(std::size_t size) noexcept { size_ = size; }
  [[nodiscard]] std::size_t get_size() const noexcept { return size_; }
  [[nodiscard]] Bytes get_bytes() const noexcept { return {bytes_.data(), size_}; }

 private:
  std::vector<std::byte> bytes_;
  std::size_t size_ = 0;
};

// `bytes` is aligned for Value.
template <typename Value>
[[nodiscard]] std::span<const Value> view_values(Bytes bytes) noexcept {
  return {reinterpret_cast<const Value*>(bytes.data()), bytes.size() / sizeof(Value)};
}

struct ColumnValues {
  ValueBuffer values;     // Of the rows that are not null.
  ValueBuffer text;       // The values of kText, concatenated.
  ValueBuffer null_rows;  // Ascending, as std::uint32_t.
};

inline constexpr std::size_t kBatchBytes = std::size_t{1} << 20U;

struct TableBatch {
  std::vector<ColumnValues> columns;
  std::size_t row_count = 0;

  // It then stays in a core's second-level cache, unless wide rows would make its pages short.
  [[nodiscard]] bool is_full() const noexcept {
    constexpr std::size_t kMinRowCount = 1024;
    std::size_t byte_count = 0;
    for (const ColumnValues& column : columns) byte_count += column.values.get_size() + column.text.get_size();
    return byte_count >= (row_count < kMinRowCount ? kBatchBytes : kBatchBytes / 4);
  }
  void clear() noexcept {
    for (ColumnValues& column : columns) {
      for (ValueBuffer* buffer : {&column.values, &column.text, &column.null_rows}) buffer->truncate(0);
    }
    row_count = 0;
  }
};

}  // namespace rankscan::replay
