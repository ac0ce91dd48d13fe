// The checks of an input against the books that it starts from.
#pragma once

#include <functional>
#include <span>

#include "replay/input/book_row.hpp"
#include "replay/input/event_batch.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// Passes all events of an input to its argument, with their annotations.
using BatchSource = std::function<void(const BatchSink&)>;

// Throws InputError if a name or a currency does not match, if the opening books may already have events of the input,
// or if a reversal or a stated amount does not fit them. `opening` is empty for a replay that starts at zero.
// `read_batches` is called only if a book begins at the last time of its opening row. If it is unset, that is refused.
void check_opening_books(std::span<const BookRow> opening, const InputMetadata& input, const Schema& schema,
                         const BatchSource& read_batches = {});

}  // namespace rankscan::replay
