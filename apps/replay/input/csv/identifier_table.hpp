// All identified rows of an input. A converted input stores them, so that it is compared with other files as its CSV
// files are.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <future>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "base/field_codec.hpp"
#include "replay/input/binary/block_list.hpp"
#include "replay/input/book_table.hpp"
#include "replay/input/csv/identifier_log.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

struct IdHash {
  std::uint64_t value = 0;         // The identifier itself if it is a number; 0 without one.
  std::uint32_t second_value = 0;  // Of an identifier that is no number, in upper case.
  std::uint32_t case_mask = 0;     // value XOR case_mask is the value of the identifier in upper case.
};

// A CSV row with the identifiers of an execution and of a trade has one for each.
struct IdentifiedRow {
  enum class State : std::uint8_t {
    kLive,
    kCancelled,
    kUnlinkedCancellation,      // No recent row had its identifier, so it has removed an equal trade.
    kCancelledAfterConversion,  // By such a row. It is stored as kStoredAsCancelled or kLive.
    kStoredAsCancelled,         // It may be booked again only with other values or another time.
  };

  IdHash id;
  std::int64_t quantity = 0;
  std::int64_t price = 0;
  std::uint64_t line = 0;
  std::uint64_t row_index = 0;  // As in RecentEvents. That of a converted file may be too low.
  RowTime time;
  std::uint32_t book = 0;
  std::uint32_t csv_file_index = 0;
  EventKind event_kind = EventKind::kTrade;
  IdentifierLog::Kind id_kind = IdentifierLog::Kind::kTradeId;  // Not kTradeIdWithoutExecutionId.
  std::uint8_t lost_digit_count = 0;                            // As in IdSource.
  bool is_id_unique = true;                                     // As in RowDetails.
  bool has_fallback_id = false;  // Its column is not the first one of its kind. False before version 7.
  State state = State::kLive;

  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.id, self.quantity, self.price, self.line, self.row_index, self.time, self.book,
                                   self.csv_file_index, self.event_kind, self.id_kind, self.lost_digit_count),
                          std::tuple(pack_flags(self.is_id_unique, self.has_fallback_id)), std::tie(self.state));
  }
  [[nodiscard]] Event get_event() const noexcept { return {quantity, price, book, event_kind}; }
};

// Of the names of the columns that identify rows of a file, by get_id_column_slot. Several fallback columns of one kind
// share a sum. 0 if there is no such column, or if the file was converted before version 7.
using IdColumnHashes = std::array<std::uint64_t, 4>;
[[nodiscard]] constexpr std::size_t get_id_column_slot(bool is_execution_id, bool is_fallback) noexcept {
  return (is_execution_id ? 0 : 2) + (is_fallback ? 1 : 0);
}

// The scale, whether the date has one reading, and the zone.
using TimeForm = std::tuple<RowTime::Scale, bool, std::int16_t>;
[[nodiscard]] TimeForm get_time_form(const RowTime& time);

// Its methods throw InputError or std::system_error.
class IdentifierTable {
 public:
  static constexpr std::uint32_t kRemovedBook = UINT32_MAX;  // All its events were cancelled.
  static constexpr unsigned kAllDateOrders = (1U << kDateOrderCount) - 1;

  struct CsvFile {
    std::string name;
    bool has_both_id_columns = false;           // Of executions, and of trades.
    std::uint8_t letter_cases = 0;              // As in IdentifierLog.
    std::uint8_t date_orders = kAllDateOrders;  // A bit for each DateOrder under which all its dates are valid.
    std::uint32_t input_index = 0;              // The CSV files of one converted input share it.
    std::string converted_name{};               // Of that input, or empty.
    IdColumnHashes id_column_hashes{};

    static auto get_fields(auto& self) {
      return std::tuple_cat(std::tie(self.name, self.has_both_id_columns, self.letter_cases),
                            std::tuple(mark_added_in<7>(self.id_column_hashes)));
    }
  };
  struct RowPosition {
    std::size_t csv_file_index = 0;
    std::uint64_t line = 0;
  };
  // What the indices in the stored rows refer to.
  struct Index {
    std::vector<CsvFile> files;
    std::vector<std::uint32_t> books;  // By IdentifiedRow::book. Empty unless the rows are in reverse order.
    std::uint64_t row_count = 0;       // With or without identifiers.

    static auto get_fields(auto& self) { return std::tie(self.files, self.books, self.row_count); }
  };

  // Returns IdentifiedRow::csv_file_index for its rows.
  [[nodiscard]] std::uint32_t add_csv_file(std::string name, bool has_both_id_columns);
  // `books` has the index in this input of each book of the file, whose events end at `end_row_index`.
  void add_converted_file(const std::string& name, const Index& index, BlockList blocks,
                          std::span<const std::uint32_t> books, std::uint64_t end_row_index);
  void add_row(const IdentifiedRow& row);
  void set_letter_cases(std::uint32_t csv_file_index, unsigned letter_cases) {
    files_[csv_file_index].letter_cases = static_cast<std::uint8_t>(letter_cases);
  }
  void set_id_columns(std::uint32_t csv_file_index, const IdColumnHashes& hashes) {
    files_[csv_file_index].id_column_hashes = hashes;
  }
  // The latest file cancels the trade with `id_hash`, if a converted file has it from `first_row_index` on.
  void cancel_stored_row(const Event& trade, std::uint64_t id_hash, std::uint64_t first_row_index);
  // The latest file cancels that row of a CSV file.
  void cancel_csv_row(std::uint32_t csv_file_index, std::uint64_t row_index);
  // That `line` of the latest file has the values of the converted `trade`, but its `id_hash` has linked it to a CSV
  // row of the opposite side.
  void add_opposite_cancellation(const Event& trade, std::uint64_t id_hash, std::uint64_t line);
  // Precedes the methods below.
  void finish_rows();

  // False if no two inputs can share an identifier, as when the identifiers of each book ascend.
  [[nodiscard]] bool may_share_identifiers() const noexcept {
    return has_descending_ids_ || (input_count_ > 1 && !lost_digit_counts_.empty());
  }
  // A row is irregular if it is not live, or its time has another form than the first row's. IdentifierLog cannot
  // compare such rows. Both methods may also return true by chance.
  [[nodiscard]] bool may_repeat_irregular_row() const noexcept { return may_repeat_ids_ && !irregular_ids_.empty(); }
  [[nodiscard]] bool has_id_of_irregular_row(const IdentifiedRow& row) const;
  [[nodiscard]] bool has_nonunique_ids() const noexcept { return has_nonunique_ids_; }
  [[nodiscard]] bool has_unlinked_cancellations() const noexcept { return has_unlinked_cancellations_; }
  // Whether there are several inputs, of which one is converted, and rows are identified by columns of several names.
  [[nodiscard]] bool has_mixed_id_columns() const;
  // Other than 0.
  [[nodiscard]] const std::set<std::uint8_t>& get_lost_digit_counts() const noexcept { return lost_digit_counts_; }
  // Whether get_converted_file_before_cancellation is not 0 for some row.
  [[nodiscard]] bool has_converted_file_before_cancellation() const noexcept {
    return !intervening_file_indices_.empty();
  }
  // The csv_file_index of the latest converted rows between the CSV row `row` and its cancellation, or 0 for none.
  [[nodiscard]] std::uint32_t get_converted_file_before_cancellation(const IdentifiedRow& row) const;
  [[nodiscard]] bool has_opposite_cancellations() const noexcept { return !opposite_cancellations_.empty(); }
  // The latest one that follows the file of `row`, with its identifier and values, or null.
  [[nodiscard]] const RowPosition* find_opposite_cancellation(const IdentifiedRow& row) const;
  void visit_rows(const std::function<void(const IdentifiedRow&)>& visit_row) const;
  [[nodiscard]] const std::vector<CsvFile>& get_files() const noexcept { return files_; }
  // The rows as a converted file stores them. They are rewritten if a converted trade was cancelled.
  [[nodiscard]] BlockList get_blocks() const;

 private:
  // Of one book, in upper case.
  struct GreatestIds {
    std::uint32_t input_index = 0;  // Of the latest row.
    std::uint64_t earlier_id = 0;   // Of the rows before the latest change of input_index.
    std::uint64_t id = 0;
  };

  struct Cancellation {
    std::size_t csv_file_index = 0;
    std::uint64_t first_row_index = 0;
  };

  void record_irregular_row(const IdentifiedRow& row);
  void write_rows();
  void wait_for_block();

  std::vector<CsvFile> files_;
  std::uint32_t input_count_ = 0;
  std::vector<GreatestIds> greatest_ids_;  // By book.
  bool has_descending_ids_ = false;        // From one input to another.
  bool has_nonunique_ids_ = false;
  bool has_execution_ids_ = false;
  bool has_trade_ids_ = false;  // Of rows without an execution identifier.
  bool has_unlinked_cancellations_ = false;
  std::set<std::uint8_t> lost_digit_counts_;
  bool may_repeat_ids_ = false;
  std::optional<TimeForm> first_time_form_;
  std::vector<bool> irregular_ids_;  // By hash. Empty without such rows.
  std::unordered_map<std::uint64_t, Cancellation> cancelled_rows_;
  std::unordered_map<std::uint64_t, RowPosition> opposite_cancellations_;
  // By the row_index of a cancelled CSV row: the latest converted file between that row and its cancellation.
  std::unordered_map<std::uint64_t, std::uint32_t> intervening_file_indices_;
  std::uint32_t latest_converted_file_index_ = 0;
  std::vector<IdentifiedRow> unwritten_rows_;
  BlockList blocks_;
  std::future<void> pending_block_;  // Destroyed first, which joins the thread that appends to blocks_.
};

// The key of an identifier that several trades may share, which includes the values and the time. XOR with the case
// mask gives the key of the identifier in upper case.
[[nodiscard]] std::uint64_t make_nonunique_key(const IdHash& id, const Event& event, const RowTime& time);
// Equal for two numbers that are equal after their last `digit_count` digits are rounded off.
[[nodiscard]] std::uint64_t hash_rounded_id(std::uint64_t id_hash, unsigned digit_count, std::uint64_t seed = 0);

}  // namespace rankscan::replay
