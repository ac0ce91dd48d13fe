// Reads the key of a row, and the key to which it refers.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "replay/schema/column_binding.hpp"

namespace rankscan::replay {

inline constexpr char kKeySeparator = '\x1F';  // Between the parts of a key. No part contains it.

class KeyReader {
 public:
  // Both outlive the reader.
  KeyReader(const ColumnBinding& binding, const Schema& schema) : binding_(binding), schema_(schema) {}

  // `role` is kKey or kReference. Returns the values of its columns and then of the key scope, or nothing if all of the
  // former are null. The result is valid until the next call. Throws InputError.
  [[nodiscard]] std::string_view read_key(std::span<const std::string_view> fields, Role role);

 private:
  // Returns false if the value is null.
  bool append_part(std::string_view value, std::size_t column);

  const ColumnBinding& binding_;
  const Schema& schema_;
  std::string buffer_;
  std::size_t size_ = 0;  // Of the key in buffer_.
};

}  // namespace rankscan::replay
