// Reads the key of a row, and the key to which it refers.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "replay/schema/column_binding.hpp"
#include "replay/schema/field_block.hpp"
#include "replay/schema/short_text.hpp"

namespace rankscan::replay {

inline constexpr char kKeySeparator = '\x1F';  // Between the parts of a key. No part contains it.

// Key i is bytes[offsets[i], offsets[i + 1]).
struct KeyColumn {
  std::string bytes;
  std::array<std::uint32_t, kMaxBlockRowCount + 1> offsets{};

  [[nodiscard]] std::string_view get_key(std::size_t row) const noexcept {
    return {bytes.data() + offsets[row], offsets[row + 1] - offsets[row]};
  }
};

class KeyReader {
 public:
  // Both outlive the reader.
  KeyReader(const ColumnBinding& binding, const Schema& schema) : binding_(binding), schema_(schema) {}

  // `role` is kKey or kReference. Returns the values of its columns and then of the key scope, or nothing if all of the
  // former are null. The result is valid until the next call. Throws InputError.
  [[nodiscard]] std::string_view read_key(std::span<const std::string_view> fields, Role role);
  // The same for the role kKey and all rows that are not rejected. It rejects the rows from one with an error on.
  void read_keys(FieldBlock& block, KeyColumn& keys) const;

 private:
  // Returns the size of the key. `destination` has room for all its parts, their separators and kPaddingBytes.
  template <Padding kPadding, typename FieldGetter>
  std::size_t write_key(Role role, const FieldGetter& get_field, char* destination) const;
  // Returns the size of the part, which is 0 if the value is null.
  template <Padding kPadding>
  std::size_t write_part(std::string_view value, std::size_t column, char* destination) const;

  const ColumnBinding& binding_;
  const Schema& schema_;
  std::string buffer_;
};

}  // namespace rankscan::replay
