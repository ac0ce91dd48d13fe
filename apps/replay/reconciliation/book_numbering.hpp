// Numbers books in order of first appearance, and refuses two names that probably mean one book.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "replay/schema/schema.hpp"
#include "replay/schema/text_index.hpp"

namespace rankscan::replay {

// Its methods throw InputError, without a file or a line.
class BookNumbering {
 public:
  explicit BookNumbering(SymbolCase symbol_case) : symbol_case_(symbol_case) {}

  [[nodiscard]] std::uint32_t find_or_add_book(const std::string& name) { return find_or_add_book(name, std::nullopt); }
  // Returns the index of each of `names`. They may look alike, because an option has settled that when they were
  // stored.
  [[nodiscard]] std::vector<std::uint32_t> add_stored_books(std::span<const std::string> names);

  [[nodiscard]] std::optional<std::uint32_t> find_book(const std::string& name) const {
    const std::uint32_t book = books_.find(name);
    return book == TextIndex::kAbsent ? std::nullopt : std::optional(book);
  }
  [[nodiscard]] const std::vector<std::string>& get_names() const noexcept { return names_; }

 private:
  // A stored name may look like those of the books from `first_stored_book` on.
  std::uint32_t find_or_add_book(const std::string& name, std::optional<std::size_t> first_stored_book);
  void check_legacy_name(const std::string& joined_name, std::optional<std::size_t> first_stored_book);

  SymbolCase symbol_case_;
  std::vector<std::string> names_;
  TextIndex books_;
  std::unordered_map<std::string, std::uint32_t> books_by_spelling_;
  TextIndex legacy_books_;  // By their names without placeholders.
};

}  // namespace rankscan::replay
