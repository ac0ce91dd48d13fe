// The checks of an input against the books that it starts from.
#pragma once

#include <optional>
#include <span>

#include "replay/input/book_row.hpp"
#include "replay/input/event_batch.hpp"
#include "replay/reconciliation/event_search.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// Throws InputError if a name or a currency does not match, if the opening books may already have events of the input,
// or if a reversal or a stated amount does not fit them. `opening` is empty for a replay that starts at zero. If an
// event may equal one that an opening row records, it returns a search, which the caller must give all events.
std::optional<EventSearch> check_opening_books(std::span<const BookRow> opening, const InputMetadata& input,
                                               const Schema& schema);

}  // namespace rankscan::replay
