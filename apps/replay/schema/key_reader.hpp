// Reads the key of a row, and the key to which it refers.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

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
  // The same for the role kKey and all rows that are not rejected. It rejects those with an error. The caller rejects
  // those with a declared null marker.
  void read_keys(FieldBlock& block, KeyColumn& keys);

 private:
  // `parts` has the columns of the key and of its scope. It is a local copy, which no store of a byte can change.
  template <typename Parts>
  void copy_keys(Parts parts, FieldBlock& block, KeyColumn& keys);
  // For a row of `block` that needs a decision. Returns nullopt in place of an error.
  [[nodiscard]] std::optional<std::string_view> try_read_key(const FieldBlock& block, std::size_t row);
  // Returns false if the value is null.
  bool append_part(std::string_view value, std::size_t column);

  const ColumnBinding& binding_;
  const Schema& schema_;
  std::string buffer_;
  std::size_t size_ = 0;                  // Of the key in buffer_.
  std::vector<std::string_view> fields_;  // For try_read_key().
};

}  // namespace rankscan::replay
