#include "replay/book_table.hpp"

#include <fmt/core.h>

#include <stdexcept>
#include <unordered_map>
#include <utility>

#include "replay/hash.hpp"
#include "replay/input/event.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// The arrays of a BookTable follow it, in the order of its members.
struct TableHeader {
  std::uint64_t fingerprint = 0;
  std::uint64_t opening_book_count = 0;
  std::uint64_t input_book_count = 0;
  std::uint64_t book_count = 0;
};
static_assert(sizeof(TableHeader) % alignof(AffineState) == 0 && alignof(AffineState) <= alignof(std::max_align_t));

template <typename Element>
std::span<const Element> take_array(Bytes& bytes, std::size_t count) {
  return {reinterpret_cast<const Element*>(std::exchange(bytes, bytes.subspan(count * sizeof(Element))).data()), count};
}

}  // namespace

std::vector<std::byte> BookTable::encode_books(std::span<const BookRow> opening_rows,
                                               std::span<const std::string> input_names,
                                               std::uint64_t input_fingerprint) {
  std::uint64_t fingerprint = input_fingerprint;
  std::vector<AffineState> opening_states;
  std::vector<std::uint32_t> input_books;
  std::vector<std::uint32_t> name_offsets{0};
  std::string names;
  const auto add_book = [&](const std::string& name) {
    name_offsets.push_back(static_cast<std::uint32_t>(names.append(name).size()));
    return static_cast<std::uint32_t>(name_offsets.size() - 2);
  };
  std::unordered_map<std::string_view, std::uint32_t> opening_books;
  for (const BookRow& row : opening_rows) {
    opening_books.emplace(row.name, add_book(row.name));
    opening_states.push_back(row.state);
    fingerprint = hash_object(row.state, hash_bytes(std::as_bytes(std::span(row.name)), fingerprint));
  }
  for (const std::string& name : input_names) {
    const auto entry = opening_books.find(name);
    const std::uint32_t book = entry != opening_books.end() ? entry->second : add_book(name);
    if (!opening_rows.empty()) input_books.push_back(book);
  }
  const TableHeader header{fingerprint, opening_states.size(), input_books.size(), name_offsets.size() - 1};
  if (header.book_count > kMaxBookCount) {
    throw InputError(fmt::format("the opening books and the events together have more than {} books", kMaxBookCount));
  }
  std::vector<std::byte> bytes;
  for (const Bytes array : {Bytes(std::as_bytes(std::span(&header, 1))), std::as_bytes(std::span(opening_states)),
                            std::as_bytes(std::span(input_books)), std::as_bytes(std::span(name_offsets)),
                            std::as_bytes(std::span(names))}) {
    bytes.insert(bytes.end(), array.begin(), array.end());
  }
  return bytes;
}

BookTable::BookTable(SharedArray<std::byte> bytes) : bytes_(std::move(bytes)) {
  Bytes rest = bytes_.elements;
  const TableHeader header = take_array<TableHeader>(rest, 1).front();
  fingerprint_ = header.fingerprint;
  opening_states_ = take_array<AffineState>(rest, header.opening_book_count);
  input_books_ = take_array<std::uint32_t>(rest, header.input_book_count);
  name_offsets_ = take_array<std::uint32_t>(rest, header.book_count + 1);
  names_ = {reinterpret_cast<const char*>(rest.data()), rest.size()};
}

std::string_view BookTable::get_name(std::size_t book) const {
  if (book >= get_book_count()) {
    throw std::out_of_range(fmt::format("book {} is not within [0, {})", book, get_book_count()));
  }
  return names_.substr(name_offsets_[book], name_offsets_[book + 1] - name_offsets_[book]);
}

}  // namespace rankscan::replay
