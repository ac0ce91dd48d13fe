#include "replay/reconciliation/file_boundaries.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "replay/hash.hpp"
#include "replay/input/polynomial_hash.hpp"

namespace rankscan::replay {
namespace {

struct FilePair {
  const InputLayout& layout;
  const LayoutFile& earlier;
  const LayoutFile& later;
  const BlockLoader& load_block;
  bool has_sequence_numbers;  // Both have them, so they also distinguish two rows.
};

// Visits the rows of a file from one end, without the hidden amendments.
class RowCursor {
 public:
  RowCursor(const FilePair& files, const LayoutFile& file, bool is_backward)
      : files_(files), blocks_{file.first_block, file.end_block}, is_backward_(is_backward) {}

  // Returns false after the last row.
  bool advance_row() {
    do {
      if (rows_.begin == rows_.end && !load_next_batch()) return false;
      row_ = take_index(rows_);
    } while (batch_->is_hidden(row_));
    return true;
  }

  // Of 60 bits.
  [[nodiscard]] std::uint64_t hash_row() const {
    return (block_->hash_values(*batch_, row_) >> 4U) ^
           (files_.has_sequence_numbers ? hash_object(batch_->get_sequence_number(row_)) >> 4U : 0);
  }
  [[nodiscard]] bool is_amendment() const { return batch_->get_action(row_) != RowAction::kBook; }
  [[nodiscard]] std::uint32_t get_book() const { return block_->get_event(*batch_, row_).book; }
  [[nodiscard]] std::int64_t get_time_ns() const { return batch_->get_time(row_).nanoseconds; }
  [[nodiscard]] bool has_key() const { return batch_->has_key(row_); }
  [[nodiscard]] SourceRow get_source_row() const { return block_->get_source_row(*batch_, row_); }

 private:
  std::size_t take_index(EventRange& range) const noexcept { return is_backward_ ? --range.end : range.begin++; }

  bool load_next_batch() {
    if (batches_.begin == batches_.end) {
      if (blocks_.begin == blocks_.end) return false;
      block_ = std::make_unique<NumberedBlock>(files_.load_block(take_index(blocks_)));
      batches_ = {0, block_->get_batches().size()};
    }
    const BlockIndex::Batch& batch = block_->get_batches()[take_index(batches_)];
    batch_ = std::make_unique<PackedBatch>(block_->load_batch(batch));
    rows_ = {0, batch.row_count};
    return true;
  }

  const FilePair& files_;
  // Those that have not been visited.
  EventRange blocks_;
  EventRange batches_;
  EventRange rows_;
  bool is_backward_;
  std::unique_ptr<NumberedBlock> block_;
  std::unique_ptr<PackedBatch> batch_;
  std::size_t row_ = 0;
};

std::uint64_t count_rows(const InputLayout& layout, const LayoutFile& file) {
  std::uint64_t row_count = 0;
  for (const LayoutBlock& block : layout.get_blocks(file))
    row_count += block.summary.row_count - block.summary.hidden_row_count;
  return row_count;
}

// Slides a window with the length of `later` over `earlier`. One equal row is too little evidence.
void check_containment(const FilePair& files, EarliestError& errors) {
  const LayoutFile& earlier = files.earlier;
  const LayoutFile& later = files.later;
  const std::uint64_t row_count = count_rows(files.layout, later);
  if (row_count < 2 || row_count >= count_rows(files.layout, earlier)) return;
  RowCursor part(files, later, false);
  RowCursor window_begin(files, earlier, false);
  RowCursor window_end(files, earlier, false);
  std::uint64_t part_hash = 0;
  std::uint64_t window_hash = 0;
  std::uint64_t power = 1;
  bool has_all_keys = earlier.key_names == later.key_names;
  while (part.advance_row() && window_end.advance_row()) {
    has_all_keys = has_all_keys && part.has_key();
    part_hash = multiply_add(part_hash, kHashBase, part.hash_row());
    window_hash = multiply_add(window_hash, kHashBase, window_end.hash_row());
    power = multiply_add(power, kHashBase, 0);
  }
  while (window_begin.advance_row() && window_hash != part_hash && window_end.advance_row()) {
    window_hash = multiply_add(window_hash, kHashBase, window_end.hash_row());
    window_hash = multiply_add(window_begin.hash_row(), kHashModulus - power, window_hash);
  }
  if (window_hash != part_hash || has_all_keys) return;
  errors.report_error(later.rows.begin, [&] {
    return fmt::format(
        "{} equals {} consecutive rows of {} (from {}), and no key shows whether it is a copy; omit the file, "
        "or pass --duplicates keep if the rows apply twice",
        later.path, row_count, earlier.path, files.layout.describe_row(window_begin.get_source_row()));
  });
}

// Compares the hashes of the last n rows of `earlier` and the first n of `later`, for each n. Rows that are grouped by
// book may have any times, so no time ends the search.
void check_boundary(const FilePair& files, EarliestError& errors) {
  const LayoutFile& earlier = files.earlier;
  const LayoutFile& later = files.later;
  RowCursor suffix(files, earlier, true);
  RowCursor prefix(files, later, false);
  std::uint64_t suffix_hash = 0;
  std::uint64_t prefix_hash = 0;
  std::uint64_t power = 1;
  bool has_all_keys = earlier.key_names == later.key_names;
  for (std::uint64_t row_count = 1; suffix.advance_row() && prefix.advance_row(); ++row_count) {
    has_all_keys = has_all_keys && suffix.has_key() && prefix.has_key();
    suffix_hash = multiply_add(suffix.hash_row(), power, suffix_hash);
    prefix_hash = multiply_add(prefix_hash, kHashBase, prefix.hash_row());
    power = multiply_add(power, kHashBase, 0);
    if (suffix_hash != prefix_hash || has_all_keys) continue;
    errors.report_error(later.rows.begin, [&] {
      return fmt::format(
          "{} begins with the last {} of {} (from {}), and no key shows whether the files overlap; remove the overlap, "
          "or pass --duplicates keep if the rows apply twice",
          later.path, row_count == 1 ? "row" : fmt::format("{} rows", row_count), earlier.path,
          files.layout.describe_row(suffix.get_source_row()));
    });
    return;
  }
}

// Files that are grouped by book overlap in each book, and not at their ends. The evidence is that each book that
// continues at its last time begins with all its earlier rows of that time. Rows without a time have the same one.
void check_book_boundaries(const FilePair& files, EarliestError& errors) {
  const LayoutFile& earlier = files.earlier;
  const LayoutFile& later = files.later;
  struct LastRows {
    std::int64_t time_ns = 0;
    std::uint64_t count = 0;  // That `later` has not repeated yet.
    std::uint64_t hash_sum = 0;
    bool is_continued = false;
  };
  std::vector<LastRows> books(files.layout.books.get_names().size());
  for (RowCursor row(files, earlier, false); row.advance_row();) {
    if (row.is_amendment()) continue;
    LastRows& book = books[row.get_book()];
    if (book.time_ns != row.get_time_ns()) book = {row.get_time_ns()};
    ++book.count;
    book.hash_sum += row.hash_row();
  }
  std::uint64_t row_count = 0;
  bool has_all_keys = earlier.key_names == later.key_names;
  for (RowCursor row(files, later, false); row.advance_row();) {
    if (row.is_amendment()) continue;
    LastRows& book = books[row.get_book()];
    if (book.count == 0 || book.time_ns != row.get_time_ns()) continue;
    book = {book.time_ns, book.count - 1, book.hash_sum - row.hash_row(), true};
    has_all_keys = has_all_keys && row.has_key();
    ++row_count;
  }
  const auto differs = [](const LastRows& book) { return book.is_continued && (book.count > 0 || book.hash_sum != 0); };
  if (row_count < 2 || has_all_keys || std::ranges::any_of(books, differs)) return;
  errors.report_error(later.rows.begin, [&] {
    return fmt::format(
        "the books of {} begin with {} rows with which they end in {}, and no key shows whether the files overlap; "
        "remove the overlap, or pass --duplicates keep if the rows apply twice",
        later.path, row_count, earlier.path);
  });
}

}  // namespace

std::vector<FileBoundary> list_keyless_boundaries(const InputLayout& layout) {
  if (layout.schema.duplicate_policy == DuplicatePolicy::kKeep) return {};
  const auto has_keyless_row = [&](const LayoutFile* file) {
    return std::ranges::any_of(layout.get_blocks(*file),
                               [](const LayoutBlock& block) { return block.summary.has_keyless_row; });
  };
  const std::vector<const LayoutFile*> files = layout.list_nonempty_files();
  std::vector<FileBoundary> boundaries;
  for (std::size_t index = 1; index < files.size(); ++index) {
    if (has_keyless_row(files[index - 1]) || has_keyless_row(files[index])) {
      boundaries.push_back({files[index - 1], files[index]});
    }
  }
  return boundaries;
}

void check_file_boundary(const InputLayout& layout, const FileBoundary& boundary, const BlockLoader& load_block,
                         EarliestError& errors) {
  const FilePair files{layout, *boundary.earlier, *boundary.later, load_block,
                       layout.find_first_summary(*boundary.earlier)->begins_with_sequence_number &&
                           layout.find_first_summary(*boundary.later)->begins_with_sequence_number};
  check_boundary(files, errors);
  check_containment(files, errors);
  check_book_boundaries(files, errors);
}

}  // namespace rankscan::replay
