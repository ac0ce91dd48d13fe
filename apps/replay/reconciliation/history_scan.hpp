// Combines the summaries of an input's blocks in order. Each book is independent of the others.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/file_checks.hpp"
#include "replay/reconciliation/input_layout.hpp"

namespace rankscan::replay {

struct BookRange {
  std::uint32_t block_index = 0;
  IndexedHistory book;

  [[nodiscard]] std::uint64_t get_partition_key() const noexcept { return book.book; }
  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.block_index, self.book),
                          PositionConstraints::get_effect_fields(self.book.history.position));
  }
};

struct FileRangeHistory {
  std::uint32_t block_index = 0;
  FileHistory history;

  static auto get_fields(auto& self) { return std::tie(self.block_index, self.history); }
};

struct ScanResult {
  std::uint64_t end_block = UINT64_MAX;  // The first block that has a conflict, or has not been scanned.
  std::vector<IndexedHistory> books;     // Before that block, unless it has a conflict.
  InputHistory files;                    // Without books.
  EarliestError error;                   // Of a whole file.

  // The first has `files`.
  void add_partition(ScanResult other);
  static auto get_fields(auto& self) { return std::tie(self.end_block, self.books, self.files, self.error); }
};

// The books whose index modulo `count` is `index`.
struct BookPartition {
  std::size_t index = 0;
  std::size_t count = 1;
};

class BookScanner {
 public:
  // It scans the blocks before `end_block`, and ignores the conflicts of `accepted_blocks`.
  BookScanner(const InputLayout& layout, BookPartition partition, std::size_t end_block,
              const std::set<std::size_t>& accepted_blocks);

  // The blocks do not descend.
  void append_range(const BookRange& range);
  [[nodiscard]] ScanResult finish_scan();

 private:
  BookHistory& modify_history(std::uint32_t book);
  void append_history(std::uint32_t book, const BookHistory& later);
  void begin_files(std::size_t file_count);
  void append_stored_history(std::size_t file_index, const InputHistory& stored);

  const InputLayout& layout_;
  BookPartition partition_;
  const std::set<std::size_t>& accepted_blocks_;
  OrderCheck order_check_;
  std::size_t begun_file_count_ = 0;
  ScanResult result_;                          // Book b is at b / partition_.count.
  std::set<BookHistory*> modified_histories_;  // Those of result_ that the next file must reset.
  // By book. The histories get them at the end, because each addition may move all earlier ones.
  std::map<std::uint32_t, std::vector<BookedReversal>> booked_reversals_;
};

// Checks the complete files whose blocks are before `end_block`, and returns their summary.
[[nodiscard]] InputHistory check_files(const InputLayout& layout, std::span<const FileHistory> files,
                                       std::size_t end_block, EarliestError& error);

}  // namespace rankscan::replay
