#include "replay/reconciliation/reconciliation.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "replay/reconciliation/final_batch.hpp"
#include "replay/reconciliation/key_spelling.hpp"
#include "replay/reconciliation/keyless_overlap.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kTaskRowCount = 1 << 14;

struct EditedBatch {
  const SpooledBatch* spooled = nullptr;
  std::vector<RowEdit> edits;
  FinalBatch result{};
};

// Finalizes batches in parallel, and combines their summaries in order.
class BatchScan {
 public:
  BatchScan(const RowSpool& spool, std::size_t kept_column_count, const EarliestError& join_errors,
            const BatchSink& sink)
      : spool_(spool),
        kept_column_count_(kept_column_count),
        join_errors_(join_errors),
        sink_(sink),
        checks_order_(spool.get_schema().row_order != RowOrder::kFile),
        books_(spool.get_book_names().size()),
        files_(spool) {
    for (const std::string& name : spool.get_book_names())
      name_hashes_.push_back(hash_bytes(std::as_bytes(std::span(name))));
  }

  ReconciledInput scan_batches(ExternalSorter<RowEdit>& edits, const JoinCounts& counts) {
    OrderedTasks<std::vector<EditedBatch>> tasks(spool_.get_limits().thread_count + 1,
                                                 [&](std::vector<EditedBatch> batches) {
                                                   for (EditedBatch& batch : batches) append_batch(batch);
                                                 });
    edits.finish_input();
    std::vector<EditedBatch> batches;
    for (const SpooledBatch& batch : spool_.get_batches()) {
      const std::uint64_t end_row_index = batch.first_row_index + batch.row_count;
      std::vector<RowEdit>& batch_edits = batches.emplace_back(EditedBatch{&batch, {}}).edits;
      while (edits.peek_record() != nullptr && edits.peek_record()->row_index < end_row_index) {
        batch_edits.push_back(edits.take_record());
      }
      if (end_row_index - batches[0].spooled->first_row_index >= kTaskRowCount ||
          &batch == &spool_.get_batches().back()) {
        tasks.submit_task([this, task_batches = std::exchange(batches, {})]() mutable {
          BatchFinalizer finalizer(spool_, name_hashes_, kept_column_count_);
          for (EditedBatch& edited : task_batches)
            edited.result = finalizer.finalize_batch(*edited.spooled, edited.edits);
          return std::move(task_batches);
        });
      }
    }
    tasks.consume_all_results();
    advance_to_file(spool_.get_files().size());
    return {event_count_, counts, take_history(counts)};
  }

 private:
  // Ends the files before `file_index`, and begins that one.
  void advance_to_file(std::size_t file_index) {
    const std::vector<SpooledFile>& files = spool_.get_files();
    for (; begun_file_count_ <= file_index; ++begun_file_count_) {
      if (begun_file_count_ > 0 && files[begun_file_count_ - 1].is_complete)
        files_.check_next_file(std::exchange(file_, {}));
      if (begun_file_count_ < files.size()) append_stored_history(files[begun_file_count_]);
    }
  }

  void append_stored_history(const SpooledFile& file) {
    if (!file.stored_history) return;
    for (const auto& [book, history] : file.stored_history->books) {
      // A later cancellation would take a stored reversal for the trade with that key.
      if (history.reversals && spool_.get_files().size() > 1) {
        throw InputError(
            fmt::format("{} is already converted and has reversals, so it cannot be combined with other "
                        "input; convert the CSV files in one command",
                        file.path));
      }
      BookHistory& earlier = books_[book];
      const BookConflict conflict = earlier.find_conflict(history.get_start(), checks_order_);
      if (conflict != BookConflict::kNone) {
        throw InputError(fmt::format(
            "{}: {}", file.path,
            earlier.describe_conflict(conflict, history.get_start(), spool_.get_book_names()[book],
                                      spool_.describe_row(earlier.last_time_source), spool_.get_schema().row_order)));
      }
      earlier.append_range(history);
    }
  }

  void append_batch(EditedBatch& batch) {
    const SpooledBatch& spooled = *batch.spooled;
    advance_to_file(spooled.file_index);
    FinalBatch& result = batch.result;
    const bool checks_order = checks_order_ && !spool_.get_files()[spooled.file_index].stored_history;
    const auto has_conflict = [&](const IndexedHistory& later) {
      return books_[later.book].find_conflict(later.history.get_start(), checks_order) != BookConflict::kNone;
    };
    if (result.error || std::ranges::any_of(result.books, has_conflict)) {
      BatchFinalizer finalizer(spool_, name_hashes_, kept_column_count_);
      std::optional<RowError> error = finalizer.finalize_batch(spooled, batch.edits, books_).error;
      if (!error) error = result.error;
      if (error) {
        join_errors_.check_rows(error->row_index + 1);
        throw InputError(error->message);
      }
    }
    join_errors_.check_rows(spooled.first_row_index + spooled.row_count);
    for (const auto& [book, history] : result.books) books_[book].append_range(history);
    file_.append_range(result.file);
    result.events.first_index = std::exchange(event_count_, event_count_ + result.events.events.size());
    if (!result.events.events.empty() && !join_errors_.has_error()) sink_(std::move(result.events));
  }

  InputHistory take_history(const JoinCounts& counts) {
    InputHistory history{.has_declared_columns = true};
    for (BookHistory& book : books_)
      history.books.push_back({static_cast<std::uint32_t>(history.books.size()), std::move(book)});
    history.reveals_repetitions = counts.cancellation_count + counts.correction_count + counts.reversal_count == 0;
    const std::vector<SpooledFile>& files = spool_.get_files();
    for (std::size_t index = 0; index < files_.get_histories().size(); ++index) {
      const FileHistory& file = files_.get_histories()[index];
      const std::optional<InputHistory>& stored = files[index].stored_history;
      history.row_times.add_times(file.row_times);
      history.has_declared_columns &= !stored || stored->has_declared_columns;
      // Without keys, a repetition shows only in a whole file and at its ends.
      const bool is_comparable =
          files.size() == 1 || (!file.has_keyless_event && files[index].key_names == files[0].key_names);
      history.reveals_repetitions &= is_comparable && (!stored || stored->reveals_repetitions);
    }
    return history;
  }

  const RowSpool& spool_;
  std::size_t kept_column_count_;
  const EarliestError& join_errors_;
  const BatchSink& sink_;
  bool checks_order_;
  std::vector<std::uint64_t> name_hashes_;
  // Of all batches so far.
  std::vector<BookHistory> books_;
  FileChecker files_;
  FileHistory file_;  // Of the current file.
  std::size_t begun_file_count_ = 0;
  std::uint64_t event_count_ = 0;
};

}  // namespace

ReconciledInput reconcile_rows(RowSpool& spool, std::size_t kept_column_count, const BatchSink& sink) {
  const ReconciliationLimits& limits = spool.get_limits();
  EarliestError errors;
  ExternalSorter<RowEdit> edits(spool.get_store(), 8 * limits.sort_run_length, limits.merge_fan_in);
  const JoinCounts counts = join_keys(spool, edits, errors);
  if (spool.get_schema().duplicate_policy != DuplicatePolicy::kKeep) {
    check_file_boundaries(spool, errors);
    check_equal_rows(spool, errors);
    check_key_spellings(spool, errors);
  }
  return BatchScan(spool, kept_column_count, errors, sink).scan_batches(edits, counts);
}

}  // namespace rankscan::replay
