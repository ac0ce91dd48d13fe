// Closing files of release 0.3 have only the names and the states of the books, and no count of their rows.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "replay/input/book_row.hpp"

namespace rankscan::replay {

// A replay may have written any name, so a name alone refuses no row. Returns the index of the first row that has the
// label and the values of a total, or that begins with "#" while others do not.
[[nodiscard]] std::optional<std::size_t> find_edited_legacy_row(std::span<const BookRow> books);

}  // namespace rankscan::replay
