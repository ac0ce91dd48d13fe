#include "replay/reconciliation/keyless_overlap.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <set>

#include "replay/hash.hpp"
#include "replay/reconciliation/repeated_rows.hpp"
#include "replay/schema/calendar.hpp"
#include "replay/schema/time_relation.hpp"

namespace rankscan::replay {
namespace {

// Visits the rows of a file from one end.
class RowCursor {
 public:
  RowCursor(const RowSpool& spool, const SpooledFile& file, bool is_backward)
      : spool_(spool),
        batches_(std::span(spool.get_batches()).subspan(file.first_batch, file.end_batch - file.first_batch)),
        is_backward_(is_backward) {}

  // Returns false after the last row.
  bool advance_row() {
    while (remaining_count_ == 0) {
      if (batches_.empty()) return false;
      batch_ = is_backward_ ? &batches_.back() : &batches_.front();
      batches_ = batches_.subspan(is_backward_ ? 0 : 1, batches_.size() - 1);
      rows_ = std::make_unique<PackedBatch>(spool_.load_batch(*batch_));
      remaining_count_ = batch_->row_count;
    }
    --remaining_count_;
    row_ = is_backward_ ? remaining_count_ : batch_->row_count - 1 - remaining_count_;
    return true;
  }

  // Of 60 bits. A sequence number also distinguishes two rows.
  [[nodiscard]] std::uint64_t hash_row(bool includes_sequence_number) const {
    return (spool_.hash_values(*batch_, *rows_, row_) >> 4U) ^
           (includes_sequence_number ? hash_object(rows_->get_sequence_number(row_)) >> 4U : 0);
  }
  [[nodiscard]] bool is_amendment() const { return rows_->get_action(row_) != RowAction::kBook; }
  [[nodiscard]] std::uint32_t get_book() const { return spool_.get_books(*batch_)[rows_->get_event(row_).book]; }
  [[nodiscard]] std::int64_t get_time_ns() const { return rows_->get_time(row_).nanoseconds; }
  [[nodiscard]] bool has_key() const { return !rows_->get_key(row_).empty(); }
  [[nodiscard]] SourceRow get_source_row() const { return spool_.get_source_row(*batch_, *rows_, row_); }

 private:
  const RowSpool& spool_;
  std::span<const SpooledBatch> batches_;  // Those that have not been loaded.
  bool is_backward_;
  const SpooledBatch* batch_ = nullptr;
  std::unique_ptr<PackedBatch> rows_;
  std::size_t remaining_count_ = 0;
  std::size_t row_ = 0;
};

// Arithmetic modulo the prime 2^61 - 1, for a polynomial hash that can grow at either end.
constexpr std::uint64_t kModulus = (std::uint64_t{1} << 61U) - 1;
constexpr std::uint64_t kBase = 0x0123'4567'89ab'cdef;

std::uint64_t multiply_add(std::uint64_t left, std::uint64_t right, std::uint64_t addend) {
  const __uint128_t value = static_cast<__uint128_t>(left) * right + addend;
  const std::uint64_t sum = (static_cast<std::uint64_t>(value) & kModulus) + static_cast<std::uint64_t>(value >> 61U);
  return sum >= kModulus ? sum - kModulus : sum;
}

bool have_sequence_numbers(const RowSpool& spool, const SpooledFile& earlier, const SpooledFile& later) {
  return std::ranges::all_of(std::array{&earlier, &later}, [&](const SpooledFile* file) {
    return spool.load_batch(spool.get_batches()[file->first_batch]).get_sequence_number(0) != kNoSequenceNumber;
  });
}

std::uint64_t count_rows(const RowSpool& spool, const SpooledFile& file) {
  const SpooledBatch& last_batch = spool.get_batches()[file.end_batch - 1];
  return last_batch.first_row_index + last_batch.row_count - spool.get_batches()[file.first_batch].first_row_index;
}

// Slides a window with the length of `later` over `earlier`. One equal row is too little evidence.
void check_containment(const RowSpool& spool, const SpooledFile& earlier, const SpooledFile& later,
                       EarliestError& errors) {
  const std::uint64_t row_count = count_rows(spool, later);
  if (row_count < 2 || row_count >= count_rows(spool, earlier)) return;
  const bool has_sequence_numbers = have_sequence_numbers(spool, earlier, later);
  RowCursor part(spool, later, false);
  RowCursor window_begin(spool, earlier, false);
  RowCursor window_end(spool, earlier, false);
  std::uint64_t part_hash = 0;
  std::uint64_t window_hash = 0;
  std::uint64_t power = 1;
  bool has_all_keys = earlier.key_names == later.key_names;
  while (part.advance_row() && window_end.advance_row()) {
    has_all_keys = has_all_keys && part.has_key();
    part_hash = multiply_add(part_hash, kBase, part.hash_row(has_sequence_numbers));
    window_hash = multiply_add(window_hash, kBase, window_end.hash_row(has_sequence_numbers));
    power = multiply_add(power, kBase, 0);
  }
  while (window_begin.advance_row() && window_hash != part_hash && window_end.advance_row()) {
    window_hash = multiply_add(window_hash, kBase, window_end.hash_row(has_sequence_numbers));
    window_hash = multiply_add(window_begin.hash_row(has_sequence_numbers), kModulus - power, window_hash);
  }
  if (window_hash != part_hash || has_all_keys) return;
  errors.report_error(spool.get_batches()[later.first_batch].first_row_index, [&] {
    return fmt::format(
        "{} equals {} consecutive rows of {} (from {}), and no key shows whether it is a copy; omit the file, "
        "or pass --duplicates keep if the rows apply twice",
        later.path, row_count, earlier.path, spool.describe_row(window_begin.get_source_row()));
  });
}

// Compares the hashes of the last n rows of `earlier` and the first n of `later`, for each n. Rows that are grouped by
// book may have any times, so no time ends the search.
void check_boundary(const RowSpool& spool, const SpooledFile& earlier, const SpooledFile& later,
                    EarliestError& errors) {
  RowCursor suffix(spool, earlier, true);
  RowCursor prefix(spool, later, false);
  std::uint64_t suffix_hash = 0;
  std::uint64_t prefix_hash = 0;
  std::uint64_t power = 1;
  bool has_all_keys = earlier.key_names == later.key_names;
  const bool has_sequence_numbers = have_sequence_numbers(spool, earlier, later);
  for (std::uint64_t row_count = 1; suffix.advance_row() && prefix.advance_row(); ++row_count) {
    has_all_keys = has_all_keys && suffix.has_key() && prefix.has_key();
    suffix_hash = multiply_add(suffix.hash_row(has_sequence_numbers), power, suffix_hash);
    prefix_hash = multiply_add(prefix_hash, kBase, prefix.hash_row(has_sequence_numbers));
    power = multiply_add(power, kBase, 0);
    if (suffix_hash != prefix_hash || has_all_keys) continue;
    errors.report_error(spool.get_batches()[later.first_batch].first_row_index, [&] {
      return fmt::format(
          "{} begins with the last {} of {} (from {}), and no key shows whether the files overlap; remove the overlap, "
          "or pass --duplicates keep if the rows apply twice",
          later.path, row_count == 1 ? "row" : fmt::format("{} rows", row_count), earlier.path,
          spool.describe_row(suffix.get_source_row()));
    });
    return;
  }
}

// Files that are grouped by book overlap in each book, and not at their ends. The evidence is that each book that
// continues at its last time begins with all its earlier rows of that time. Rows without a time have the same one.
void check_book_boundaries(const RowSpool& spool, const SpooledFile& earlier, const SpooledFile& later,
                           EarliestError& errors) {
  struct LastRows {
    std::int64_t time_ns = 0;
    std::uint64_t count = 0;  // That `later` has not repeated yet.
    std::uint64_t hash_sum = 0;
    bool is_continued = false;
  };
  const bool has_sequence_numbers = have_sequence_numbers(spool, earlier, later);
  std::vector<LastRows> books(spool.get_book_names().size());
  for (RowCursor row(spool, earlier, false); row.advance_row();) {
    if (row.is_amendment()) continue;
    LastRows& book = books[row.get_book()];
    if (book.time_ns != row.get_time_ns()) book = {row.get_time_ns()};
    ++book.count;
    book.hash_sum += row.hash_row(has_sequence_numbers);
  }
  std::uint64_t row_count = 0;
  bool has_all_keys = earlier.key_names == later.key_names;
  for (RowCursor row(spool, later, false); row.advance_row();) {
    if (row.is_amendment()) continue;
    LastRows& book = books[row.get_book()];
    if (book.count == 0 || book.time_ns != row.get_time_ns()) continue;
    book = {book.time_ns, book.count - 1, book.hash_sum - row.hash_row(has_sequence_numbers), true};
    has_all_keys = has_all_keys && row.has_key();
    ++row_count;
  }
  const auto differs = [](const LastRows& book) { return book.is_continued && (book.count > 0 || book.hash_sum != 0); };
  if (row_count < 2 || has_all_keys || std::ranges::any_of(books, differs)) return;
  errors.report_error(spool.get_batches()[later.first_batch].first_row_index, [&] {
    return fmt::format(
        "the books of {} begin with {} rows with which they end in {}, and no key shows whether the files overlap; "
        "remove the overlap, or pass --duplicates keep if the rows apply twice",
        later.path, row_count, earlier.path);
  });
}

// Such an event applies once to its book, whatever the form of its time is.
bool is_dated_event(const Event& event, const EventTime& time) {
  return event.kind != EventKind::kTrade && event.kind != EventKind::kFeeSettlement && time.has_value();
}

// The part of its time that a row of any file states.
enum class TimeResolution : std::uint8_t { kNone, kDay, kExact };

TimeResolution find_time_resolution(const RowSpool& spool, std::span<const SpooledFile* const> files) {
  TimeResolution resolution = TimeResolution::kExact;
  for (const SpooledFile* const file : files) {
    const PackedBatch rows = spool.load_batch(spool.get_batches()[file->first_batch]);
    if (!rows.has_times()) return TimeResolution::kNone;
    if (rows.get_time(0).is_date()) resolution = TimeResolution::kDay;
  }
  return resolution;
}

// The values that are equal in any two rows that may be one. A dividend may be given with or without its quantity.
auto get_common_values(const Event& event, const EventTime& time, TimeResolution resolution) {
  const bool is_day = has_date(time) && (resolution == TimeResolution::kDay || is_dated_event(event, time));
  const std::int64_t common_time = is_day ? get_local_day(time) : time.nanoseconds;
  return std::array<std::int64_t, 5>{event.book, static_cast<std::int64_t>(event.kind),
                                     event.kind == EventKind::kDividend ? 0 : event.quantity, event.price,
                                     resolution == TimeResolution::kNone ? 0 : common_time};
}

struct ValueUse {
  std::uint64_t hash = 0;
  TimeResolution resolution = TimeResolution::kExact;
  Row row;

  [[nodiscard]] auto get_values() const noexcept {
    return std::pair(hash, get_common_values(row.event, row.time, resolution));
  }
  [[nodiscard]] std::uint64_t get_partition_key() const noexcept { return hash; }
  static auto get_fields(auto& self) { return std::tie(self.hash, self.resolution, self.row); }
  friend bool operator<(const ValueUse& left, const ValueUse& right) {
    return std::pair(left.get_values(), left.row.index) < std::pair(right.get_values(), right.row.index);
  }
};

// The rows of `uses` with the common values of its next one, whatever their times are.
void check_owner_group(const RowSpool& spool, ExternalSorter<ValueUse>& uses, EarliestError& errors) {
  const auto values = uses.peek_record()->get_values();
  const Row first = uses.take_record().row;
  while (uses.peek_record() != nullptr && uses.peek_record()->get_values() == values) {
    const Row row = uses.take_record().row;
    if (!row.key.empty() && row.key == first.key) continue;  // The key join decides.
    errors.report_error(row.index, [&] {
      return fmt::format(
          "{}: the row repeats an event of the whole position ({}), and a column may name two owners; "
          "pass that column as --account-column or remove one row, or pass --single-owner if both rows apply",
          spool.describe_row(row.source), spool.describe_row(first.source));
    });
  }
}

// Passes the rows that `is_compared` accepts, and whose common values repeat, to `check_group` group by group.
// `is_compared` accepts only events that are no trades, unless `includes_trades`.
template <typename Predicate, typename Checker>
void check_equal_groups(RowSpool& spool, TimeResolution resolution, bool includes_trades, const Predicate& is_compared,
                        const Checker& check_group) {
  const auto hash_row = [&](const Event& event, const PackedBatch& rows, std::size_t row) {
    const EventTime time = rows.get_time(row);
    return is_compared(event, time) ? std::optional(hash_object(get_common_values(event, time, resolution)))
                                    : std::nullopt;
  };
  RowIndexSorter candidates = make_row_index_sorter(spool.get_store(), spool.get_limits());
  find_repeated_rows(
      spool, [&](const SpooledBatch& batch) { return includes_trades || batch.has_other_event; }, hash_row, candidates);
  PartitionedSorter<ValueUse> uses(spool.get_store(), spool.get_limits());
  spool.fetch_rows(candidates, [&](Row row) {
    uses.add_record({hash_object(get_common_values(row.event, row.time, resolution)), resolution, std::move(row)});
  });
  uses.visit_partitions([&](ExternalSorter<ValueUse>& partition) {
    while (partition.peek_record() != nullptr) check_group(partition);
  });
}

// The rows of `uses` with the common values of its next one. Without `compares_all_rows`, two files may have equal rows
// that have no time.
void check_equal_group(const RowSpool& spool, ExternalSorter<ValueUse>& uses, bool compares_all_rows,
                       EarliestError& errors) {
  // The first row with each list of key columns and each quantity.
  using FirstRows = std::map<std::pair<std::vector<std::string>, std::int64_t>, Row>;
  FirstRows all_rows;
  FirstRows vague_rows;                            // With only a date, or without a time.
  std::map<std::int64_t, FirstRows> rows_by_time;  // The others.
  const auto values = uses.peek_record()->get_values();
  while (uses.peek_record() != nullptr && uses.peek_record()->get_values() == values) {
    const Row row = uses.take_record().row;
    const auto key_names = row.key.empty() ? std::vector<std::string>() : spool.get_files()[row.file_index].key_names;
    const bool is_vague = row.time.is_date() || !row.time.has_value();
    FirstRows& own_rows = is_vague ? vague_rows : rows_by_time[row.time.nanoseconds];
    for (const FirstRows* const rows : {&own_rows, is_vague ? &all_rows : &vague_rows}) {
      for (const auto& [identity, earlier] : *rows) {
        const auto& [earlier_names, quantity] = identity;
        if (!may_be_same_time(earlier.time, row.time)) continue;
        if (!compares_all_rows && !(earlier.time.has_value() && row.time.has_value())) continue;
        if (earlier.file_index == row.file_index || (earlier_names == key_names && !key_names.empty()) ||
            (quantity != row.event.quantity && quantity != 0 && row.event.quantity != 0)) {
          continue;
        }
        errors.report_error(row.index, [&, &earlier_row = earlier] {
          return fmt::format(
              "{}: the row equals one of an earlier file ({}), and the two have no keys in the same columns; remove "
              "one, or pass --duplicates keep if both apply",
              spool.describe_row(row.source), spool.describe_row(earlier_row.source));
        });
      }
    }
    for (FirstRows* const rows : {&own_rows, &all_rows}) rows->try_emplace({key_names, row.event.quantity}, row);
  }
}

bool has_keyless_row(const RowSpool& spool, const SpooledFile& file) {
  const auto batches = spool.get_batches().begin();
  return std::any_of(batches + static_cast<std::ptrdiff_t>(file.first_batch),
                     batches + static_cast<std::ptrdiff_t>(file.end_batch),
                     std::mem_fn(&SpooledBatch::has_keyless_row));
}

std::vector<const SpooledFile*> list_nonempty_files(const RowSpool& spool) {
  std::vector<const SpooledFile*> files;
  for (const SpooledFile& file : spool.get_files()) {
    if (file.first_batch != file.end_batch) files.push_back(&file);
  }
  return files;
}

}  // namespace

void check_file_boundaries(const RowSpool& spool, EarliestError& errors) {
  const std::vector<const SpooledFile*> files = list_nonempty_files(spool);
  visit_in_parallel(files.size(), spool.get_limits().thread_count, [&](std::size_t index) {
    if (index > 0 && (has_keyless_row(spool, *files[index - 1]) || has_keyless_row(spool, *files[index]))) {
      check_boundary(spool, *files[index - 1], *files[index], errors);
      check_containment(spool, *files[index - 1], *files[index], errors);
      check_book_boundaries(spool, *files[index - 1], *files[index], errors);
    }
  });
}

void check_equal_rows(RowSpool& spool, EarliestError& errors) {
  const std::vector<const SpooledFile*> files = list_nonempty_files(spool);
  std::set<std::vector<std::string>> key_columns;
  for (const SpooledFile* const file : files) {
    if (!file->key_names.empty()) key_columns.insert(file->key_names);
  }
  const bool has_keyless = std::ranges::any_of(spool.get_batches(), &SpooledBatch::has_keyless_row);
  const bool compares_all_rows =
      files.size() > 1 &&
      (key_columns.size() > 1 || (has_keyless && spool.get_schema().duplicate_policy == DuplicatePolicy::kSkip));
  const Schema& schema = spool.get_schema();
  if (!schema.has_single_owner && (schema.declares_role(Role::kIgnore) || schema.declares_role(Role::kKeep) ||
                                   std::ranges::any_of(files, &SpooledFile::may_name_owners))) {
    check_equal_groups(
        spool, TimeResolution::kNone, false,
        [](const Event& event, const EventTime&) { return depends_on_position(event); },
        [&](ExternalSorter<ValueUse>& uses) { check_owner_group(spool, uses, errors); });
  }
  if (!compares_all_rows && (files.size() < 2 || !has_keyless)) return;
  check_equal_groups(
      spool, compares_all_rows ? find_time_resolution(spool, files) : TimeResolution::kExact, compares_all_rows,
      [&](const Event& event, const EventTime& time) { return compares_all_rows || is_dated_event(event, time); },
      [&](ExternalSorter<ValueUse>& uses) { check_equal_group(spool, uses, compares_all_rows, errors); });
}

}  // namespace rankscan::replay
