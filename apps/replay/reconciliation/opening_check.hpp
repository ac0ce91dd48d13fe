// The checks of an input against the books that it starts from.
#pragma once

#include <functional>
#include <span>

#include "replay/input/book_row.hpp"
#include "replay/input/event_batch.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// Passes the events of an input to the sink, with their annotations. It may omit those that the filter rejects.
using BatchSource = std::function<void(const BatchSink&, const EventFilter&)>;

// Throws InputError if a name or a currency does not match, if the opening books may already have events of the input,
// or if a reversal or a stated amount does not fit them. `opening` is empty for a replay that starts at zero.
// `read_batches` is called at most once, and only if an event may equal one that an opening row records.
void check_opening_books(std::span<const BookRow> opening, const InputMetadata& input, const Schema& schema,
                         const BatchSource& read_batches = {});

}  // namespace rankscan::replay
