// The checks of an input that depend on the books from which it starts. They throw InputError.
#pragma once

#include <functional>
#include <string>

#include "replay/event_source.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// The checks that need the events themselves. It is thread-safe, and calls whose ranges cover the input make all
// checks.
using EventCheck = std::function<void(EventReader&, EventRange)>;

// `opening_name` is the path of --opening, or empty. The result is unset if no check needs the events.
[[nodiscard]] EventCheck check_input_metadata(EventSource& source, const Schema& schema,
                                              const std::string& opening_name);

// Both. Returns true if the checks need the events, of which they then read only `events`.
bool check_input_against_books(EventSource& source, const Schema& schema, const std::string& opening_name,
                               EventRange events);

}  // namespace rankscan::replay
