// Decides from the filters and from the status and type columns which rows are events. Throws InputError.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "replay/input/csv/csv_columns.hpp"
#include "replay/input/csv/csv_row.hpp"

namespace rankscan::replay {

// A statement may list the same trades at several of these levels.
enum class DetailLevel : std::uint8_t { kNone, kExecution, kOrder, kAllocation, kLot, kSummary };

[[nodiscard]] DetailLevel find_detail_level(std::string_view text);

// What the value of a status or type column says.
enum class RowStatus : std::uint8_t {
  kUnknown,
  kExecuted,
  kPartlyExecuted,  // An order that later rows may continue.
  kEnded,           // An order that ended before it was executed in full.
  kTradeCancellation,
  kTradeCorrection,
};

enum class RowMeaning : std::uint8_t {
  kEvent,
  kCancellation,     // Of an earlier trade.
  kCancelledStatus,  // Either a cancellation, or the only row of a cancelled trade.
  kUnexecutedOrder,  // Its executed quantity is 0.
};

class RowSelector {
 public:
  // `columns` outlives the selector.
  explicit RowSelector(const CsvColumns& columns);

  // Fails if --where omits a status that changes a book.
  [[nodiscard]] bool is_filtered(const CsvRow& row);
  // Fails if the columns leave open what the row has executed.
  [[nodiscard]] RowMeaning classify_row(const CsvRow& row);
  // Fails if `row`, which is a trade, has another level than the trades before it.
  void check_detail_level(const CsvRow& row);

  // As RowParser::get_revision.
  [[nodiscard]] std::size_t get_revision() const noexcept;

 private:
  struct StatusColumn {
    std::size_t field = 0;
    bool is_type = false;        // An unknown value is then no error.
    bool has_fix_codes = false;  // Those of the FIX protocol's field ExecType.
    bool is_state = false;       // It may hold the final state of a trade, and not the type of a message.
    std::vector<std::pair<std::string, RowStatus>> cached_statuses;

    [[nodiscard]] RowStatus read_status(const CsvRow& row);
  };
  struct LevelColumn {
    std::size_t field = 0;
    std::string first_value;  // That names a level.
  };

  [[nodiscard]] bool is_selected_by_filter(std::size_t field) const;
  void check_may_be_omitted(const CsvRow& row, StatusColumn& column) const;

  const CsvColumns& columns_;
  std::vector<StatusColumn> status_columns_;
  std::vector<LevelColumn> level_columns_;
  bool has_selected_statuses_ = false;  // A user who selects rows by one status has said which rows are executions.
};

}  // namespace rankscan::replay
