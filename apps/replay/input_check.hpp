// The checks of an input that depend on the books from which it starts. They throw InputError.
#pragma once

#include <optional>
#include <string>

#include "replay/event_source.hpp"
#include "replay/reconciliation/event_search.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// The checks that need the events themselves. Its methods are thread-safe, and as those of EventSearch.
struct EventCheck {
  EventSearch search;
  std::string opening_name;

  // Calls whose ranges cover the input make all checks.
  void check_events(EventReader& reader, EventRange range) const;
  [[nodiscard]] bool has_match(EventReader& reader, EventRange range) const { return search.has_match(reader, range); }
};

// `opening_name` is the path of --opening, or empty. The result is nullopt if no check needs the events.
[[nodiscard]] std::optional<EventCheck> check_input_metadata(EventSource& source, const Schema& schema,
                                                             const std::string& opening_name);

// Both. Returns true if the checks need the events, of which they then read only `events`.
bool check_input_against_books(EventSource& source, const Schema& schema, const std::string& opening_name,
                               EventRange events);

}  // namespace rankscan::replay
