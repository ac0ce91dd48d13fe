// Stores rows in a BlockList.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/field_codec.hpp"
#include "replay/input/binary/block_list.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {

// Decodes the next block, which is encode_fields() of a sequence of rows. Throws InputError unless all satisfy
// `is_valid`.
template <typename Row, typename Predicate>
[[nodiscard]] std::vector<Row> read_next_rows(BlockList& blocks, const Predicate& is_valid) {
  std::optional<std::vector<Row>> rows = decode_fields<std::vector<Row>>(blocks.read_next_block());
  if (!rows || !std::ranges::all_of(*rows, is_valid)) {
    throw InputError("a block of rows of the converted input is invalid; convert it again");
  }
  return std::move(*rows);
}

}  // namespace rankscan::replay
