// Decides from the filters and from the columns that enter no event which rows are events. Throws InputError.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "replay/input/csv/csv_columns.hpp"
#include "replay/input/csv/csv_row.hpp"
#include "replay/input/csv/row_mark.hpp"
#include "replay/input/csv/symbol_table.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

enum class RowMeaning : std::uint8_t {
  kEvent,
  kCancellation,     // Of an earlier trade.
  kCancelledStatus,  // Either a cancellation, or the only row of a cancelled trade.
  kUnexecutedOrder,  // Its executed quantity is 0.
};

enum class FilterResult : std::uint8_t {
  kKept,
  kOmitted,
  kCancelledOrder,  // Omitted, but it may as well cancel an equal trade.
};

class RowSelector {
 public:
  // `columns` outlives the selector.
  explicit RowSelector(const CsvColumns& columns);

  // Fails if --where omits a row that may change a book of the other rows.
  [[nodiscard]] FilterResult apply_filters(const CsvRow& row);
  // Fails if the columns leave open what the row has executed.
  [[nodiscard]] RowMeaning classify_row(const CsvRow& row);
  // Fails unless the types and the level of detail of `row` show that it is an event of its own.
  void check_event(const CsvRow& row, const Event& event, SymbolTable& symbols);

  // As RowParser::get_revision.
  [[nodiscard]] std::size_t get_revision() const noexcept;

 private:
  enum class ColumnKind : std::uint8_t {
    kState,        // May hold the final state of a trade. An unknown value is an error.
    kMessageType,  // The same, but says what this row reports.
    kType,         // Of the row, the order or the instrument.
    kRemark,       // Any other column.
  };
  struct MarkColumn {
    std::size_t field = 0;
    ColumnKind kind = ColumnKind::kRemark;
    bool is_selected = false;  // By --where. The user has then said which values are executions.
    bool is_row_type = false;  // Its values tell executions from other rows.
    RowChange flag_change = RowChange::kNone;
    std::optional<std::string> first_level_value;  // Of the first trade. Empty for an execution.
    std::vector<std::pair<std::string, RowMark>> cached_marks;
    bool is_description = false;
    bool has_execution_stage = false;
    std::string order_stage_value;  // Of the first row with OrderStage::kOrder.

    [[nodiscard]] bool is_status() const noexcept { return kind <= ColumnKind::kMessageType; }
  };

  [[nodiscard]] RowMark read_mark(const CsvRow& row, MarkColumn& column) const;
  [[nodiscard]] RowMark parse_mark(std::string_view text, const MarkColumn& column) const;
  [[nodiscard]] bool identifies_book(const CsvRow& row, std::size_t field) const;
  void check_may_be_omitted(const CsvRow& row, std::size_t filter_field);
  void check_side_of_type(const CsvRow& row, const Event& event, const MarkColumn& column, const RowMark& mark) const;
  void check_corporate_action(const CsvRow& row, const Event& event, const MarkColumn& column) const;
  void check_unknown_type(const CsvRow& row, const Event& event, const MarkColumn& column, const RowMark& mark,
                          SymbolTable& symbols) const;
  [[nodiscard]] bool is_company_name(const CsvRow& row, const Event& event, const MarkColumn& column,
                                     SymbolTable& symbols) const;
  void check_remark_names_no_other_event(const CsvRow& row, const Event& event, MarkColumn& column,
                                         SymbolTable& symbols) const;
  void check_order_stage(const CsvRow& row, const Event& event, MarkColumn& column, const RowMark& mark) const;
  void check_detail_level(const CsvRow& row, MarkColumn& column) const;
  [[noreturn]] void throw_unknown_execution(const CsvRow& row, std::size_t field, RowStatus status) const;

  const CsvColumns& columns_;
  std::vector<MarkColumn> mark_columns_;
  bool has_selected_message_types_ = false;  // A state then describes the order, and not the row.
};

}  // namespace rankscan::replay
