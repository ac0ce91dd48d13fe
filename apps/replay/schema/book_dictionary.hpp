// One parser's numbers for the books that it has met. Each spelling of a book is checked once.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/schema/column_binding.hpp"
#include "replay/schema/field_block.hpp"
#include "replay/schema/text_index.hpp"

namespace rankscan::replay {

class BookDictionary {
 public:
  // `schema` outlives the dictionary.
  explicit BookDictionary(const Schema& schema) : schema_(schema) {}

  // Returns the number of the row's book, and appends its name to `new_names` if the number is new. Throws InputError.
  [[nodiscard]] std::uint32_t read_book(std::span<const std::string_view> fields, const ColumnBinding& binding,
                                        std::vector<std::string>& new_names);
  // Gives TextIndex::kAbsent for a spelling that read_book() has not met.
  void find_books(const FieldBlock& block, const ColumnBinding& binding,
                  BlockValues<std::uint32_t>& books) const noexcept;
  // Whether the row has the symbol, and the account if its file has accounts.
  [[nodiscard]] bool has_book(std::span<const std::string_view> fields, const ColumnBinding& binding) const;
  // The row's account or symbol as it is in a book's name, or an empty string if the row has none. Throws InputError.
  [[nodiscard]] std::string read_name_part(std::span<const std::string_view> fields, const ColumnBinding& binding,
                                           Role role) const;

 private:
  [[nodiscard]] std::string normalize_text(std::string name) const;
  [[nodiscard]] std::string join_parts(std::span<const std::string_view> fields, const ColumnBinding& binding,
                                       Role role) const;

  [[nodiscard]] std::uint32_t add_book(std::span<const std::string_view> fields, const ColumnBinding& binding,
                                       std::vector<std::string>& new_names);

  const Schema& schema_;
  // A trie whose edges are fields, so that no name is joined for a lookup. The tag of a field has the number of the
  // fields before it. Its value is the number of the longer prefix, or for the last field that of the book.
  TextIndex parts_;
  std::uint32_t prefix_count_ = 0;
  std::uint32_t book_count_ = 0;
};

}  // namespace rankscan::replay
