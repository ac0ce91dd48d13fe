// Texts without a common pattern, such as random keys and UUIDs, with 4 to 6 bits for each character that varies.
// docs/reference/stored-formats.md specifies the encoding.
#pragma once

#include <cstddef>
#include <string>

#include "replay/input/binary/packed_column.hpp"
#include "replay/input/event_batch.hpp"

namespace rankscan::replay {

// `rows` are from 1 to kMaxPackedValueCount. A text's tail begins at its first kKeySeparator, and its head is the rest.
// Writes the heads and appends the tails to `tails`, unless all are empty. Returns false, and changes neither, if no
// alphabet has all varying characters of the heads.
[[nodiscard]] bool try_write_heads(const TextColumn& column, EventRange rows, PackedWriter& writer, TextColumn& tails);

// The heads of one call of try_write_heads.
class PackedHeads {
 public:
  // Throws InputError. `row_count` is from 1 to kMaxPackedValueCount.
  PackedHeads(PackedReader& reader, std::size_t row_count);

  // `tails` is empty, or has a value for each head.
  void append_texts(const TextColumn& tails, TextColumn& column) const;

 private:
  std::size_t row_count_;
  PackedValues sizes_;  // Only the first `row_count_` are initialized.
  std::size_t byte_count_ = 0;
  std::uint64_t constant_mask_ = 0;
  std::string_view constants_;
  std::string characters_;  // Those that vary, of all heads, and padding.
};

}  // namespace rankscan::replay
