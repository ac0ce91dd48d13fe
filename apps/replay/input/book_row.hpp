// A row of an opening or closing file.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "rankscan/affine.hpp"
#include "replay/input/event_time.hpp"

namespace rankscan::replay {

struct BookRow {
  std::string name;  // See book_name.hpp.
  AffineState state{};
  std::string currency{};  // Empty if it is unknown.
  EventTime last_time{};   // Of the book's latest event in any earlier replay.
  // Of the events of the replay that wrote the row; see get_input_id. A handwritten row has none.
  std::optional<std::uint64_t> input_id{};

  friend bool operator==(const BookRow&, const BookRow&) = default;
};

}  // namespace rankscan::replay
