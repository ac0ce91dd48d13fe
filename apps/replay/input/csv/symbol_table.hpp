// Numbers books in order of first appearance.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "replay/input/book_name.hpp"
#include "replay/input/book_table.hpp"
#include "replay/input/csv/csv_options.hpp"

namespace rankscan::replay {

// A value that all rows of a book must share.
enum class BookProperty : std::uint8_t { kOwner, kCurrency, kType };

struct PropertyColumn {
  BookProperty property = BookProperty::kOwner;
  std::string name;                 // That of the CSV column. A line feed and any qualifier may follow.
  std::vector<std::string> values;  // Of each book. Empty until a row has had one.

  static auto get_fields(auto& self) { return std::tie(self.property, self.name, self.values); }
};

// What the rows of each book have shown about its instrument, for the files that follow a converted one.
struct InstrumentTable {
  std::vector<PropertyColumn> columns;                // Other than those of owners.
  std::vector<std::optional<std::string>> contracts;  // Of each book.

  static auto get_fields(auto& self) { return std::tie(self.columns, self.contracts); }
  [[nodiscard]] bool has_valid_indices(std::size_t book_count) const;
};

// Its methods throw InputError, without a line number.
class SymbolTable {
 public:
  explicit SymbolTable(SymbolCase symbol_case) : symbol_case_(symbol_case) {}

  // Returns the book index.
  [[nodiscard]] std::uint32_t find_or_add_book(const BookName& name) { return find_or_add_book(name, std::nullopt); }
  // Returns the index of each of `names`. They are distinct books even if they look alike, because an
  // option has settled that when they were stored.
  [[nodiscard]] std::vector<std::uint32_t> add_stored_books(const std::vector<std::string>& names,
                                                            std::span<const BookProperties> properties = {});
  // Records the first value of `column` for `book`, and returns it if `value` differs.
  [[nodiscard]] std::optional<std::string> record_property(std::uint32_t book, BookProperty property,
                                                           std::string_view column, std::string_view value);
  // `books` has the index here of each book of `columns`. Fails if a book has another value in a column of that name,
  // or if check_owner_roles() does.
  void merge_owner_columns(std::span<const OwnerColumn> columns, std::span<const std::uint32_t> books);
  // Follows each file, whose owner columns have `names`. Fails if a book has other values in them than in the earlier
  // files' columns with the same OwnerRole.
  void check_owner_roles(std::span<const std::string> names);
  [[nodiscard]] std::vector<OwnerColumn> get_owner_columns() const;
  // As merge_owner_columns().
  void merge_instruments(const InstrumentTable& table, std::span<const std::uint32_t> books);
  [[nodiscard]] InstrumentTable get_instruments() const;
  // Fails if `properties` contradict those of `book`, whichever columns or files they come from.
  void merge_properties(std::uint32_t book, const BookProperties& properties);
  // Returns the first `contract` that was passed for `book`: its strike, expiry and the like, or empty for none.
  [[nodiscard]] std::string_view record_contract(std::uint32_t book, std::string_view contract);
  // Adds the books and properties of `other`, and returns the index here of each of its books. Returns nullopt on a
  // conflict; adding the same rows one by one then throws the error.
  [[nodiscard]] std::optional<std::vector<std::uint32_t>> merge_table(const SymbolTable& other);

  [[nodiscard]] const std::vector<std::string>& get_book_names() const noexcept { return names_; }
  [[nodiscard]] const std::vector<BookProperties>& get_properties() const noexcept { return properties_; }
  [[nodiscard]] SymbolCase get_symbol_case() const noexcept { return symbol_case_; }

 private:
  // A stored name may look like those of the books from `first_stored_book` on.
  std::uint32_t find_or_add_book(const BookName& name, std::optional<std::size_t> first_stored_book);
  // For the new book in key_.
  void check_legacy_names(std::optional<std::size_t> first_stored_book);

  SymbolCase symbol_case_;
  std::vector<std::string> names_;
  std::unordered_map<std::string, std::uint32_t> books_;
  std::unordered_map<std::string, std::uint32_t> books_by_spelling_;  // Finds names that look alike.
  std::unordered_map<std::string, std::uint32_t> legacy_books_;       // By their names without placeholders.
  std::vector<PropertyColumn> property_columns_;
  std::vector<OwnerColumn> earlier_owner_columns_;     // At the latest check_owner_roles().
  std::vector<std::optional<std::string>> contracts_;  // Of each book.
  std::vector<BookProperties> properties_;             // Of each book.
  std::string key_;                                    // Reused, so that a lookup does not allocate.
};

}  // namespace rankscan::replay
