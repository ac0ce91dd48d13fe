// Delays the events of an input by a fixed number of rows, so that a later row can cancel one or be found to repeat it.
//
// A row can cancel or be skipped for only the kMaxDistance rows before it, wherever the chunks and files begin. An
// identifier that repeats at a greater distance is an error at the end of the input.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <future>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "replay/input/csv/csv_options.hpp"
#include "replay/input/csv/identifier_log.hpp"
#include "replay/input/csv/identifier_sample.hpp"
#include "replay/input/csv/identifier_table.hpp"
#include "replay/input/csv/overlap_index.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/stated_amounts.hpp"

namespace rankscan::replay {

enum class RowRole : std::uint8_t {
  kEvent,
  kCancellation,          // Of a trade with the same book, price and quantity, which may have the opposite sign.
  kSidedCancellation,     // The same, but a trade with the opposite sign must have the same identifier.
  kSameSideCancellation,  // Of a trade with the same book, price and signed quantity.
  kOmittedOrder,          // For OmittedOrderChecker only. It has no event.
};

// Where and how an identifier is written.
struct IdSource {
  std::uint32_t column_index = 0;     // Among the identifier columns of its file.
  bool may_be_rounded = false;        // As "1.23457e+11", so equal identifiers do not prove a repetition.
  std::uint8_t lost_digit_count = 0;  // The trailing digits that such an integer may have lost.
  bool has_upper_case = false;
  std::uint32_t case_mask = 0;  // As in IdHash.
};

// The column of a trade that a cancellation refers to, if the trade has two identifiers.
enum class ReferenceKind : std::uint8_t { kEither, kExecutionId, kTradeId };

// What a row says about its event.
struct RowDetails {
  RowTime time;
  std::uint64_t id_hash = 0;         // Of the trade identifier, or its value if it is a number; 0 without one.
  std::uint64_t reference_hash = 0;  // The same, of the trade that a cancellation refers to.
  IdHash trade_id{};                 // Of a row whose id_hash is that of an execution.
  std::uint64_t line = 0;
  IdSource id_source{};
  std::uint32_t second_id_hash = 0;  // Of an identifier that is no number.
  bool is_id_unique = true;          // If false, only a row with the same values and time is a repetition.
  RowRole role = RowRole::kEvent;
  ReferenceKind reference_kind = ReferenceKind::kEither;
  bool requires_same_id = false;  // A cancellation may only remove a trade with its identifier.
  std::uint64_t value_hash = 0;   // Of the symbol, quantity and price, in a file with a status and a filter.
  StatedAmount amount{};
  std::string netted_account{};  // Of an event other than a trade.
};

// What a row has done.
struct RowEffect {
  bool is_new_event = false;  // False for a skipped duplicate and a cancellation.
  Event event;                // For a cancellation, the trade.
  int count = 0;              // How the row changes the number of such events that its file has by itself.
  bool is_linked = false;     // An identifier links the cancellation to its trade.
};

// Its methods throw InputError.
class RecentEvents {
 public:
  static constexpr std::size_t kMaxDistance = 1 << 16;

  // Other threads call `sink`, one at a time, until finish() returns or this object is destroyed.
  RecentEvents(DuplicatePolicy policy, EventSink sink);

  // IdSource::column_index refers to `id_column_names`.
  void begin_file(std::string file_name, std::span<const std::string> id_column_names);
  // `books` has the index in the input of each book of the file.
  void begin_converted_file(const std::string& file_name, std::uint64_t event_count,
                            const IdentifierTable::Index& index, BlockList rows,
                            std::span<const IdentifierSample::Entry> sample, std::span<const std::uint32_t> books);
  RowEffect add_row(const Event& event, const RowDetails& details);
  // Whether the latest row repeats a cancelled trade, as in exports that overlap. Its file must then cancel it again.
  [[nodiscard]] bool expect_repeated_cancellation();
  // Fails if the file has not done so.
  void finish_file();
  // Of the current file.
  [[nodiscard]] IdColumnHashes hash_id_columns() const;
  // Requests the memory that add_row is going to need for the rows that follow events[0].
  void prefetch_rows(std::span<const Event> events, std::span<const RowDetails> details) const noexcept;
  // For events without an identifier.
  void add_events(std::span<const Event> events);
  // Passes the remaining events to the sink.
  void finish();
  // These three follow finish().
  [[nodiscard]] IdentifierTable::Index get_identifier_index() const { return {table_.get_files(), {}, row_count_}; }
  [[nodiscard]] const IdentifierTable& get_identifier_table() const noexcept { return table_; }
  [[nodiscard]] std::vector<IdentifierSample::Entry> take_identifier_sample() { return sample_.take_entries(table_); }

  [[nodiscard]] std::uint64_t get_duplicate_count() const noexcept { return duplicate_count_; }
  [[nodiscard]] std::uint64_t get_cancellation_count() const noexcept { return cancellation_count_; }
  // The duplicates, and the trades that their own file cancels together with those cancellations.
  [[nodiscard]] std::uint64_t get_ineffective_row_count() const noexcept {
    return duplicate_count_ + paired_row_count_;
  }

 private:
  // Row i is element i modulo kCapacity of the three rings. Besides the recent rows they hold the batch that the sink
  // is reading, and the one that is being overwritten.
  static constexpr std::size_t kBatchRowCount = kMaxDistance / 2;
  static constexpr std::size_t kCapacity = kMaxDistance + 2 * kBatchRowCount;
  static constexpr std::size_t kBlockRowCount = 4096;  // That are initialised at once.

  enum class State : std::uint8_t { kLive, kDuplicate, kCancelled, kCancellation };
  struct Identifier {
    std::uint64_t key = 0;  // 0 for none.
    std::uint64_t id_hash = 0;
    IdHash trade_id{};
    std::uint64_t line = 0;
    RowTime time;
    IdSource source{};
    std::uint32_t second_id_hash = 0;
    std::uint32_t previous_row = 0;  // In the same bucket, modulo 2^32.
    // In rows, or 0: to the first unlinked cancellation that has removed an equal trade instead of this one,
    std::uint32_t cancellation_distance = 0;
    // and from a skipped copy back to its trade, until that is cancelled.
    std::uint32_t original_distance = 0;
    std::uint64_t removed_key = 0;  // Of a cancellation: the key of its trade.
    bool is_cancelled_without_link = false;
    bool has_skipped_copy = false;
  };
  struct IdColumn {
    std::string name;
    std::string normalized_name;
    bool follows_other_column = false;  // An earlier file has identifiers in a column with another name.
    bool is_used = false;
    bool is_fallback = false;  // It is not the first column of its kind.
    bool is_execution_id = false;
  };
  struct FileStart {
    std::uint64_t first_row = 0;
    std::string name;
    std::vector<IdColumn> id_columns;
    bool has_both_id_columns = false;  // Of executions, and of trades.
    std::uint32_t csv_file_index = 0;  // In table_.
    // Indexed by whether a cancellation without a side has negated the quantity of its trade.
    std::array<bool, 2> has_cancellation{};
    bool has_unlinked_cancellation = false;
  };
  // A skipped copy of a trade that an unlinked cancellation may refer to. It may be a rebooking.
  struct UnconfirmedCopy {
    std::uint64_t line = 0;
    std::uint64_t original_line = 0;
    std::size_t original_file_index = 0;
  };
  // A recent skipped copy of a live trade that is too distant to be cancelled.
  struct DistantCopy {
    std::uint64_t row = 0;
    bool is_identified = false;  // By the cancellation.
    bool has_same_side = false;  // As the cancellation.
  };
  // The live trades that a cancellation could remove.
  struct Candidates {
    std::optional<std::uint64_t> row;  // The best of them.
    bool has_later_event = false;      // That depends on the position, and precedes `row`.
    bool is_order_ambiguous = false;   // Another of them precedes such an event.
    // Indexed by whether the trade has the side of the cancellation. 0 for none, or for a row without a date.
    std::array<std::int64_t, 2> latest_days{};
  };

  void add_file(std::string file_name, std::span<const std::string> id_column_names);
  void begin_block();
  void wait_for_sink();
  void emit_rows(EventRange rows) const;
  void append_row(const Event& event, const RowDetails& details, State state);
  [[nodiscard]] std::uint64_t get_max_distance() const noexcept;
  [[nodiscard]] std::optional<std::uint64_t> find_same_identifier(const Event& event, const RowDetails& details);
  [[nodiscard]] bool update_greatest_id(std::uint32_t book, std::uint64_t id_hash);
  void update_index();
  void skip_duplicate(std::uint64_t earlier_row, const RowDetails& details, bool has_same_values);
  void remove_cancelled_trade(std::uint64_t trade_row, const RowDetails& details, bool is_linked);
  void remove_repeated_trade(std::uint64_t cancellation_row);
  void check_is_no_copy_with_other_key(std::uint64_t cancelled_row, std::uint64_t live_row) const;
  [[nodiscard]] RowEffect cancel_trade(const Event& event, const RowDetails& details);
  [[nodiscard]] std::vector<std::uint64_t> hash_rounded_forms(std::uint64_t id_hash, const IdSource& source,
                                                              bool is_key_of_rounded_row) const;
  void update_overlap_index();
  [[nodiscard]] std::optional<std::uint64_t> find_in_earlier_files(const Event& event, const RowDetails& details);
  void check_is_no_repeated_cancellation(const Event& event, const RowDetails& details);
  [[nodiscard]] RowEffect skip_repeated_cancellation(const Event& event, const RowDetails& details,
                                                     std::uint64_t cancelled_row, bool is_linked);
  void append_skipped_copy(const Event& event, const RowDetails& details, std::uint64_t original_row);
  void detach_skipped_copies(std::uint64_t trade_row);
  void update_distant_copy(std::optional<DistantCopy>& best, const DistantCopy& candidate) const;
  void check_no_distant_target(const Event& event, const RowDetails& details, const std::optional<DistantCopy>& copy,
                               std::optional<std::uint64_t> identified_row, bool has_other_row) const;
  [[noreturn]] void throw_distant_trade(const RowDetails& details, std::uint64_t copy_row) const;
  void update_latest_day(Candidates& candidates, std::uint64_t row, const Event& cancellation) const;
  void mark_equal_trades(std::uint64_t cancelled_row);
  void check_no_other_target(const RowDetails& details, std::uint64_t cancelled_row, bool has_equal_trade,
                             std::uint64_t converted_row) const;
  [[nodiscard]] bool has_line(std::uint64_t row) const;
  void check_is_not_in_overlap(const Event& event, const RowDetails& details);
  void check_identifier_case(const Event& event, const RowDetails& details);
  [[nodiscard]] const IdColumn& get_id_column(std::uint64_t row) const;
  [[nodiscard]] const IdColumn& get_id_column(const RowDetails& details) const;
  [[nodiscard]] bool has_separate_numbering(std::uint64_t row, const RowDetails& details) const;
  [[nodiscard]] bool has_recent_trade_id(std::uint32_t book, std::uint64_t id_hash) const;
  [[nodiscard]] bool is_referenced(std::uint64_t row, const RowDetails& details, bool is_repeated) const;
  static void check_shared_id_column(const FileStart& file, const FileStart& other);
  void check_cancellation_sign(const RowDetails& details, bool is_negated, bool is_linked);
  void store_identifiers(std::uint64_t row, const Event& event, const Identifier& identifier,
                         IdentifiedRow::State state, const FileStart& file);
  void log_identifiers(EventRange rows);
  [[noreturn]] void throw_logged_repetition(const IdentifierLog::Entry& earlier,
                                            const IdentifierLog::Entry& later) const;
  [[nodiscard]] std::size_t find_file(std::uint64_t row) const;

  DuplicatePolicy policy_;
  EventSink sink_;
  std::vector<FileStart> files_;
  OverlapIndex overlap_index_;
  EventRange overlap_rows_{};  // The rows for which overlap_index_ is up to date.
  bool has_identifiers_ = false;
  bool has_rounded_ids_ = false;
  std::set<std::uint8_t> lost_digit_counts_;  // Of those identifiers.
  std::uint64_t removed_key_ = 0;             // Identifier::removed_key of the row that is being added.
  std::map<std::uint64_t, std::uint64_t> expected_cancellations_;  // The line of each such row.
  // By the overlap key of the cancellation that the current file must repeat.
  std::map<std::uint64_t, UnconfirmedCopy> unconfirmed_copies_;
  IdentifierLog log_;
  IdentifierTable table_;
  IdentifierSample sample_{policy_ != DuplicatePolicy::kKeep};
  bool has_ascending_ids_ = true;
  std::uint64_t row_count_ = 0;
  std::uint64_t emitted_row_count_ = 0;
  std::vector<Event> events_;  // The rings grow until the sink gets its first batch.
  std::vector<State> states_;
  std::vector<Identifier> identifiers_;            // Empty until a row has had one, unless duplicates are skipped.
  std::vector<std::uint32_t> bucket_heads_;        // The latest row of each bucket, modulo 2^32. It may be stale.
  std::uint64_t indexed_row_count_ = 0;            // Later rows are in no bucket yet.
  std::vector<std::uint64_t> greatest_id_hashes_;  // Of each book.
  std::uint64_t duplicate_count_ = 0;
  std::uint64_t cancellation_count_ = 0;
  std::uint64_t paired_row_count_ = 0;
  std::future<void> pending_batch_;  // Destroyed first, which joins the thread that reads the rings.
};

}  // namespace rankscan::replay
