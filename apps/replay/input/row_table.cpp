#include "replay/input/row_table.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/field_codec.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// A table is copied as it is into a file of a later version, so it must show its own version. No earlier table ends
// with these bytes, which are neither a count of nanoseconds nor the index of a book.
constexpr std::array kVersion7Suffix{std::byte{7}, std::byte{0}, std::byte{0}, std::byte{0x7F}};

std::optional<RowTable> decode_row_table(Bytes bytes) {
  if (bytes.size() >= kVersion7Suffix.size() &&
      std::ranges::equal(bytes.last(kVersion7Suffix.size()), kVersion7Suffix)) {
    return decode_fields<RowTable>(bytes.first(bytes.size() - kVersion7Suffix.size()));
  }
  std::optional<RowTable> table = decode_fields<RowTable>(bytes, 6);
  if (!table) {  // Version 5 ends before the added fields, so no bytes are valid in both versions.
    table = decode_fields<RowTable>(bytes, 5);
  }
  return table;
}

}  // namespace

InputMetadata store_book_table(BookTable books) {
  std::vector<RowTime> times;
  for (const auto& [first, last] : books.time_ranges) times.insert(times.end(), {first, last});
  BlockList tables;
  tables.append_block(encode_fields(times));
  tables.append_block(encode_fields(books.properties));
  tables.append_block(books.rows.table);
  return {.book_names = std::move(books.names),
          .attachments = {{"tables", tables}, {"amounts", books.rows.lists[0]}, {"identifiers", books.rows.lists[1]}}};
}

BookTable load_book_table(const EventReader& reader) {
  InputMetadata metadata = reader.read_metadata();
  BookTable books;
  if (BlockList& tables = metadata.attachments["tables"]; tables.has_next_block()) {
    const auto times = decode_fields<std::vector<RowTime>>(tables.read_next_block()).value();
    for (std::size_t index = 0; index < times.size(); index += 2) {
      books.time_ranges.push_back({times[index], times[index + 1]});
    }
    books.properties = decode_fields<std::vector<BookProperties>>(tables.read_next_block()).value();
    books.rows = {tables.read_next_block(), {metadata.attachments["amounts"], metadata.attachments["identifiers"]}};
  }
  return books;
}

std::vector<std::byte> encode_row_table(const RowTable& table) {
  std::vector<std::byte> bytes = encode_fields(table);
  bytes.insert(bytes.end(), kVersion7Suffix.begin(), kVersion7Suffix.end());
  return bytes;
}

RowTable load_row_table(const EventReader& reader) {
  const std::vector<std::byte> bytes = load_book_table(reader).rows.table;
  if (bytes.empty()) {
    return {};
  }
  std::optional<RowTable> table = decode_row_table(bytes);
  const std::size_t book_count = reader.get_summary().book_names.size();
  if (!table ||
      !std::ranges::all_of(table->amounts.rows,
                           [&](const auto& row) { return table->amounts.is_valid_row(row, book_count); }) ||
      std::ranges::any_of(
          table->identifier_index.books,
          [&](std::uint32_t book) { return book >= book_count && book != IdentifierTable::kRemovedBook; }) ||
      std::ranges::any_of(table->owners.columns,
                          [&](const OwnerColumn& column) { return column.values.size() > book_count; }) ||
      std::ranges::any_of(table->identifiers, [&](const auto& entry) { return entry.book >= book_count; }) ||
      !table->book_events.has_valid_indices() || !table->instruments.has_valid_indices(book_count) ||
      std::ranges::any_of(table->amount_conventions, [](const SourceConventions& source) {
        return source.conventions.written_signs.size() != source.amount_fields.size() ||
               source.conventions.directions.size() != source.amount_fields.size() + 1;
      })) {
    throw InputError("the row table of the converted input is invalid; convert it again");
  }
  return std::move(*table);
}

BlockList open_row_list(const EventReader& reader, const RowTable& table, RowListKind kind) {
  return table.list_digests[kind].byte_count == 0 ? BlockList() : load_book_table(reader).rows.lists[kind];
}

}  // namespace rankscan::replay
