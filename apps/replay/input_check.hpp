// The checks of an input that depend on the books from which it starts. They throw InputError.
#pragma once

#include <string>

#include "replay/event_source.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// `opening_name` is the path of --opening, or empty. Returns true if the checks need the events themselves, of which
// they then read only `events`. Calls whose ranges cover the input make all checks.
bool check_input_against_books(EventSource& source, const Schema& schema, const std::string& opening_name,
                               EventRange events);

}  // namespace rankscan::replay
