#include "replay/input_check.hpp"

#include <fmt/core.h>

#include "replay/input/input_error.hpp"
#include "replay/migration/legacy_amounts.hpp"
#include "replay/reconciliation/opening_check.hpp"

namespace rankscan::replay {

bool check_input_against_books(EventSource& source, const Schema& schema, const std::string& opening_name,
                               EventRange events) {
  const InputMetadata metadata = source.get_reader().read_metadata();
  bool needs_events = false;
  try {
    check_opening_books(source.read_opening_rows(), metadata, schema,
                        [&](const BatchSink& sink, const EventFilter& filter) {
                          needs_events = true;
                          source.get_reader().copy_batches(events, sink, filter);
                        });
  } catch (const InputError& error) {
    if (opening_name.empty()) throw;
    throw InputError(fmt::format("--opening {}: {}", opening_name, error.what()));
  }
  check_legacy_amounts(metadata, [&](std::uint32_t book) { return source.get_opening_position(book); });
  return needs_events;
}

}  // namespace rankscan::replay
