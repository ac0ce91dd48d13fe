#include "replay/input_check.hpp"

#include <fmt/core.h>

#include "replay/input/input_error.hpp"
#include "replay/migration/legacy_amounts.hpp"
#include "replay/reconciliation/opening_check.hpp"
#include "replay/reconciliation/stored_declarations.hpp"

namespace rankscan::replay {
namespace {

template <typename Function>
auto call_with_opening_name(const std::string& opening_name, const Function& check) try {
  return check();
} catch (const InputError& error) {
  if (opening_name.empty()) throw;
  throw InputError(fmt::format("--opening {}: {}", opening_name, error.what()));
}

}  // namespace

void EventCheck::check_events(EventReader& reader, EventRange range) const {
  call_with_opening_name(opening_name, [&] { search.check_events(reader, range); });
}

std::optional<EventCheck> check_input_metadata(EventSource& source, const Schema& schema,
                                               const std::string& opening_name) {
  const InputMetadata metadata = source.get_reader().read_metadata();
  check_stored_declarations(schema, metadata);
  std::optional<EventSearch> search = call_with_opening_name(
      opening_name, [&] { return check_opening_books(source.read_opening_rows(), metadata, schema); });
  check_legacy_amounts(metadata, [&](std::uint32_t book) { return source.get_opening_position(book); });
  if (!search) return std::nullopt;
  return EventCheck{std::move(*search), opening_name};
}

bool check_input_against_books(EventSource& source, const Schema& schema, const std::string& opening_name,
                               EventRange events) {
  const std::optional<EventCheck> check = check_input_metadata(source, schema, opening_name);
  if (check) check->check_events(source.get_reader(), events);
  return check.has_value();
}

}  // namespace rankscan::replay
