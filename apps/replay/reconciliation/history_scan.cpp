#include "replay/reconciliation/history_scan.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// The books of a stored file are checked at its start, in order, and the file as a whole at its end.
ErrorPosition get_start_position(const InputLayout& layout, std::size_t file, std::size_t entry) {
  return {layout.files[file].rows.begin, ErrorPosition::Check::kFile, file << 32U | entry};
}

ErrorPosition get_end_position(const InputLayout& layout, std::size_t file) {
  return {layout.files[file].rows.end, ErrorPosition::Check::kFile, file << 32U | UINT32_MAX};
}

}  // namespace

void ScanResult::add_partition(ScanResult other) {
  if (end_block == UINT64_MAX) files = std::move(other.files);
  end_block = std::min(end_block, other.end_block);
  std::ranges::move(other.books, std::back_inserter(books));
  error.add_error(other.error);
}

BookScanner::BookScanner(const InputLayout& layout, BookPartition partition, std::size_t end_block,
                         const std::set<std::size_t>& accepted_blocks)
    : layout_(layout),
      partition_(partition),
      accepted_blocks_(accepted_blocks),
      order_check_(get_order_check(layout.schema)),
      result_{.end_block = end_block} {
  for (std::size_t book = partition.index; book < layout.books.get_names().size(); book += partition.count) {
    result_.books.push_back({static_cast<std::uint32_t>(book), {}});
  }
}

void BookScanner::append_range(const BookRange& range) {
  if (range.block_index >= result_.end_block) return;
  const std::size_t file = layout_.blocks[range.block_index].file_index;
  begin_files(file + 1);
  BookHistory& earlier = modify_history(range.book.book);
  const bool is_stored = layout_.files[file].stored_history.has_value();
  const OrderCheck order_check = is_stored ? OrderCheck::kNone : order_check_;
  if (earlier.find_conflict(range.book.history.get_start(), order_check) != BookConflict::kNone &&
      !accepted_blocks_.contains(range.block_index)) {
    result_.end_block = range.block_index;
  } else {
    const TimeSpan stored_times = earlier.times;
    append_history(range.book.book, range.book.history);
    // A stored reversal looks like a trade, and may have the time of the trade that it reverses.
    if (is_stored && layout_.files.size() == 1 && earlier.reversals) earlier.times = stored_times;
  }
}

ScanResult BookScanner::finish_scan() {
  const std::size_t block = result_.end_block;
  begin_files(block < layout_.blocks.size() ? layout_.blocks[block].file_index + 1 : layout_.files.size());
  for (const auto& [book, reversals] : booked_reversals_) {
    modify_history(book).amendments.front().add_booked_reversals(reversals);
  }
  return std::move(result_);
}

void BookScanner::append_history(std::uint32_t book, const BookHistory& later) {
  BookHistory& history = result_.books[book / partition_.count].history;
  history.append_range(later);
  if (history.amendments.empty()) return;
  for (const BookedReversal& reversal : std::exchange(history.amendments.front().booked_reversals, {})) {
    booked_reversals_[book].push_back(reversal);
  }
}

BookHistory& BookScanner::modify_history(std::uint32_t book) {
  BookHistory& history = result_.books[book / partition_.count].history;
  if (layout_.schema.merges_by_time) modified_histories_.insert(&history);
  return history;
}

void BookScanner::begin_files(std::size_t file_count) {
  for (; begun_file_count_ < file_count; ++begun_file_count_) {
    if (layout_.schema.merges_by_time) {  // The files do not follow each other, so each is checked alone.
      for (BookHistory* const history : modified_histories_) *history = {.amendments = std::move(history->amendments)};
      modified_histories_.clear();
    }
    const std::optional<InputHistory>& stored = layout_.files[begun_file_count_].stored_history;
    if (stored) append_stored_history(begun_file_count_, *stored);
  }
}

void BookScanner::append_stored_history(std::size_t file_index, const InputHistory& stored) {
  const std::string& path = layout_.files[file_index].path;
  for (std::size_t entry = 0; entry < stored.books.size(); ++entry) {
    const std::uint32_t book = stored.books[entry].book;
    if (book % partition_.count != partition_.index) continue;
    BookHistory history = stored.books[entry].history;
    BookHistory& earlier = modify_history(book);
    const ErrorPosition position = get_start_position(layout_, file_index, entry);
    const BookConflict conflict = earlier.find_conflict(history.get_start(), order_check_);
    // A later cancellation would take a stored reversal for the trade with that key.
    if (history.reversals && layout_.files.size() > 1) {
      result_.error.report_error(position, [&] {
        return fmt::format(
            "{} is already converted and has reversals, so it cannot be combined with other input; convert the CSV "
            "files in one command",
            path);
      });
    } else if (conflict != BookConflict::kNone) {
      result_.error.report_error(position, [&] {
        return fmt::format("{}: {}", path,
                           earlier.describe_conflict(conflict, history.get_start(), layout_.books.get_names()[book],
                                                     layout_.describe_row(earlier.last_time_source), layout_.schema));
      });
    } else {
      // Its rows follow, and add their times in order. Those of an earlier release have none.
      if (stored.has_declared_columns && !history.reversals) history.times = {};
      append_history(book, history);
    }
  }
}

InputHistory check_files(const InputLayout& layout, std::span<const FileHistory> files, std::size_t end_block,
                         EarliestError& error) {
  FileChecker checker(layout);
  for (std::size_t file = 0; file < files.size(); ++file) {
    if (!layout.files[file].is_complete || layout.files[file].end_block > end_block) break;
    try {
      checker.check_next_file(files[file]);
    } catch (const InputError& refusal) {
      error.report_error(get_end_position(layout, file), [&] { return std::string(refusal.what()); });
      break;
    }
  }
  return checker.summarize_files();
}

}  // namespace rankscan::replay
