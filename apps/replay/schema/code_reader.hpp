// Reads the columns of a row that have a few known values: sides, actions, filters and listed values.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "replay/schema/code_set.hpp"
#include "replay/schema/column_binding.hpp"
#include "replay/schema/field_block.hpp"
#include "replay/schema/text_index.hpp"

namespace rankscan::replay {

struct RowMeaning {
  std::optional<SideMeaning> side;
  RowAction action = RowAction::kBook;
  // A filter omits the row, which books a trade, with the action kSkip, or amends one, with the action kCancel. That
  // applies only to a correction that is not `hidden`, and only if its trade was in another book.
  bool is_omitted = false;
  HiddenAmendment hidden = HiddenAmendment::kNone;

  friend bool operator==(const RowMeaning&, const RowMeaning&) = default;
};

// The meaning of `value` in a column with the role kSide or kAction, or nullopt if it has none.
[[nodiscard]] std::optional<RowMeaning> find_code_meaning(std::string_view value, const BoundColumn& column,
                                                          const Schema& schema);

// Each distinct value is looked up once.
class CodeReader {
 public:
  // Both outlive the reader.
  CodeReader(const ColumnBinding& binding, const Schema& schema);

  // Whether an excluding filter matches one of `fields`, which may be fewer than the columns. If the row
  // `is_complete` and may amend a trade that is not omitted, only read_meaning can tell.
  [[nodiscard]] bool is_excluded(std::span<const std::string_view> fields, bool is_complete) const;
  // A row that a filter omits has the action kSkip. Throws InputError for an unknown or contradictory code.
  void read_meaning(std::span<const std::string_view> fields, RowMeaning& meaning);
  // Gives 1 for a purchase, -1 for a sale, and 0 for a row without a side. Rejects each row that books no trade, or
  // that has a value which read_meaning() has not met.
  void read_trade_sides(FieldBlock& block, BlockValues<int>& signs) const noexcept;

  // Whether a value of the column can change the side, the action or the selection of its row.
  [[nodiscard]] bool is_coded_column(std::size_t column_index) const;
  // Whether a longer value that begins with `value` is valid in that coded column, and has another meaning.
  [[nodiscard]] bool is_prefix_of_other_code(std::string_view value, std::size_t column_index) const;
  // Of the values that read_meaning() has not found in its cache.
  [[nodiscard]] std::uint64_t get_lookup_count() const noexcept { return lookup_count_; }

 private:
  enum class Selection : std::uint8_t { kSelected, kNotSelected, kExcluded };
  struct ValueMeaning {
    RowMeaning meaning;
    Selection selection = Selection::kSelected;
    bool is_known = true;
  };
  struct CodedColumn {
    std::size_t index = 0;
    TextIndex flags{};             // By value.
    std::uint32_t row_flags = 0;   // Of the current row.
    std::size_t cached_bytes = 0;  // Of the values in `flags`.
  };

  [[nodiscard]] bool may_omit_amendment(const BoundColumn& column) const;
  [[nodiscard]] RowMeaning describe_omitted_row(const RowMeaning& meaning, bool is_book_omitted) const;
  [[nodiscard]] ValueMeaning find_value_meaning(std::string_view value, const BoundColumn& column) const;
  [[nodiscard]] std::uint32_t add_value(CodedColumn& column, std::string_view value);
  [[nodiscard]] RowMeaning resolve_skipped_row(std::span<const std::string_view> fields) const;
  void check_omission(std::span<const std::string_view> fields, std::size_t filter_index,
                      const RowMeaning& meaning) const;

  const ColumnBinding& binding_;
  const Schema& schema_;
  std::vector<CodedColumn> columns_;
  std::map<const BoundColumn*, CodeSet> allowed_values_;  // Of each column that lists them.
  std::uint64_t lookup_count_ = 0;
};

}  // namespace rankscan::replay
