// Short columns of integers, packed with one bit width and one decimal exponent each. All arithmetic is modulo 2^64,
// so every value is kept exactly. docs/reference/stored-formats.md specifies the encoding.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "base/decimal_scale.hpp"
#include "rankscan/affine.hpp"

namespace rankscan::replay {

inline constexpr std::size_t kMaxPackedValueCount = 512;
using PackedValues = std::array<std::int64_t, kMaxPackedValueCount>;

// Appends to a vector, which has unspecified bytes after get_size() until the writer is destroyed. A column has at most
// kMaxPackedValueCount values, and its reader must know their count.
class PackedWriter {
 public:
  explicit PackedWriter(std::vector<std::byte>& bytes) noexcept : bytes_(bytes), size_(bytes.size()) {}
  PackedWriter(const PackedWriter&) = delete;
  PackedWriter& operator=(const PackedWriter&) = delete;
  ~PackedWriter() { bytes_.resize(size_); }

  [[nodiscard]] std::size_t get_size() const noexcept { return size_; }
  void erase_bytes(std::size_t begin, std::size_t end) noexcept;
  void replace_byte(std::size_t offset, std::byte value) noexcept { bytes_[offset] = value; }
  // Moves the bytes from `tail` on, which are few, in front of those from `begin` on.
  void move_tail(std::size_t begin, std::size_t tail);

  void write_varint(std::uint64_t value);
  void write_bytes(Bytes bytes);
  void write_text(std::string_view text) { write_bytes(std::as_bytes(std::span(text))); }
  // The values have been divided by 10^exponent. One value can stand for any number of equal ones.
  void write_column(std::span<const std::int64_t> values, unsigned exponent = 0);
  // The first value, and a column of the differences between neighbours.
  void write_differences(std::span<const std::int64_t> values);
  // It overwrites the values.
  void write_wide_column(std::span<Int128> values);

 private:
  std::byte* reserve_bytes(std::size_t byte_count) {
    if (bytes_.size() - size_ < byte_count) [[unlikely]]
      grow_buffer(byte_count);
    return bytes_.data() + size_;
  }
  void grow_buffer(std::size_t byte_count);

  std::vector<std::byte>& bytes_;
  std::size_t size_;
};

// A column in place. Value i is get_unscaled_value(i) * 10^exponent.
struct PackedColumn {
  const std::byte* bits = nullptr;
  std::size_t width = 0;
  std::uint64_t mask = 0;  // Of `width` bits.
  std::uint64_t base = 0;
  unsigned exponent = 0;

  // It reads up to kPackedPaddingBytes after the column.
  [[nodiscard]] std::uint64_t get_unscaled_value(std::size_t index) const noexcept {
    std::uint64_t word = 0;
    std::memcpy(&word, bits + index * width / 8, sizeof(word));
    return base + (word >> index * width % 8 & mask);
  }
};

inline constexpr std::size_t kPackedPaddingBytes = sizeof(std::uint64_t);

// Its functions throw InputError if the bytes are malformed or end too early.
class PackedReader {
 public:
  explicit PackedReader(Bytes bytes) noexcept : bytes_(bytes) {}

  [[nodiscard]] Bytes get_remaining_bytes() const noexcept { return bytes_; }
  [[noreturn]] static void throw_malformed();
  void check_end() const {
    if (!bytes_.empty()) throw_malformed();
  }

  [[nodiscard]] std::uint64_t read_varint(std::uint64_t max_value = UINT64_MAX) {
    std::uint64_t value = 0;
    for (std::size_t index = 0; index < bytes_.size() && index < 10; ++index) {
      const auto byte = std::to_integer<std::uint64_t>(bytes_[index]);
      value |= (byte & 0x7fU) << (7 * index);
      if (byte >= 0x80) continue;
      if (value > max_value) break;
      bytes_ = bytes_.subspan(index + 1);
      return value;
    }
    throw_malformed();
  }
  [[nodiscard]] Bytes read_bytes(std::uint64_t byte_count) {
    if (byte_count > bytes_.size()) throw_malformed();
    const Bytes result = bytes_.first(byte_count);
    bytes_ = bytes_.subspan(byte_count);
    return result;
  }
  [[nodiscard]] std::string_view read_text(std::uint64_t byte_count) {
    return {reinterpret_cast<const char*>(read_bytes(byte_count).data()), byte_count};
  }
  // `value_count` is positive.
  [[nodiscard]] PackedColumn view_column(std::size_t value_count);
  void read_column(std::span<std::int64_t> values);
  // Also requires each value to be in [0, max_value].
  void read_column(std::span<std::int64_t> values, std::uint64_t max_value);
  void read_differences(std::span<std::int64_t> values);
  void read_wide_column(std::span<Int128> values);

 private:
  Bytes bytes_;
};

}  // namespace rankscan::replay
