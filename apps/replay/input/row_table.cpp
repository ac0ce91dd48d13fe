#include "replay/input/row_table.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/field_codec.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {

std::vector<std::byte> encode_row_table(const RowTable& table) {
  if (table.identifiers.empty() && table.amounts.rows.empty() && table.book_events.rows.empty() &&
      table.owners.hashed_column_names.empty()) {
    return {};
  }
  return encode_fields(table);
}

RowTable load_row_table(const EventReader& reader) {
  const std::vector<std::byte> bytes = reader.read_row_table();
  if (bytes.empty()) {
    return {};
  }
  std::optional<RowTable> table = decode_fields<RowTable>(bytes);
  const std::size_t book_count = reader.get_summary().book_names.size();
  if (!table || !table->amounts.has_valid_indices(book_count) ||
      std::ranges::any_of(table->owners.columns,
                          [&](const OwnerColumn& column) { return column.values.size() > book_count; }) ||
      std::ranges::any_of(table->identifiers, [&](const auto& entry) { return entry.book >= book_count; }) ||
      !table->book_events.has_valid_indices()) {
    throw InputError("the row table of the converted input is invalid; convert it again");
  }
  return std::move(*table);
}

}  // namespace rankscan::replay
