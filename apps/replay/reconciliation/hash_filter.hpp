// The first pass of a join: finds the rows that may be equal to another row of the input, from eight bytes for each.
//
// A row has a coarse hash, which selects its partition, and two tags. Two rows match if their coarse hashes and their
// first tags are equal, and are similar if their coarse hashes and their second tags are equal and the latter are not
// 0. One entry thus serves two comparisons. Only some bits are stored, so either result is a superset.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "replay/reconciliation/row_block.hpp"

namespace rankscan::replay {

inline constexpr unsigned kTagBits = 6;
inline constexpr std::uint64_t kTagMask = (std::uint64_t{1} << kTagBits) - 1;

struct RowHash {
  std::uint64_t coarse_hash = 0;
  std::uint64_t first_tag = 0;  // Both are at most kTagMask.
  std::uint64_t second_tag = 0;
};

// Divides the entries of one block among the partitions.
class HashWriter {
 public:
  using WriteFunction = std::function<void(std::size_t partition, Bytes run)>;

  HashWriter(std::size_t partition_count, WriteFunction write_run);

  // `row_count` is an estimate.
  void begin_block(std::uint32_t block_index, std::size_t row_count);
  void add_hash(const RowHash& hash, std::uint32_t row) {
    const std::uint64_t tags = hash.second_tag << kTagBits | hash.first_tag;
    RecentRow& recent = recent_rows_[(hash.coarse_hash + hash.second_tag) % kRecentRowCount];
    if (recent.coarse_hash == hash.coarse_hash && recent.tags == tags) [[unlikely]]
      return add_repetition(recent, row);
    recent = {hash.coarse_hash, static_cast<std::uint32_t>(tags), row};
    add_entry(hash.coarse_hash, tags, row);
  }
  void finish_block();

  static constexpr unsigned kCoarseShift = kBlockRowBits + 2 * kTagBits;

 private:
  static constexpr std::size_t kRecentRowCount = 512;
  static constexpr std::uint32_t kNoValue = UINT32_MAX;
  struct RecentRow {
    std::uint64_t coarse_hash = 0;
    std::uint32_t tags = kNoValue;
    std::uint32_t row = kNoValue;  // Until it is repeated.
  };

  void add_entry(std::uint64_t coarse_hash, std::uint64_t tags, std::uint32_t row) {
    const std::size_t partition = (coarse_hash & UINT32_MAX) * entry_counts_.size() >> 32U;
    std::uint32_t& entry_count = entry_counts_[partition];
    runs_[partition * (run_capacity_ + 1) + ++entry_count] =
        (coarse_hash >> kCoarseShift << kCoarseShift) | tags << kBlockRowBits | row;
    if (entry_count == run_capacity_) [[unlikely]]
      flush_run(partition);
  }
  void add_repetition(RecentRow& first, std::uint32_t row);
  void flush_run(std::size_t partition);

  WriteFunction write_run_;
  std::uint64_t block_index_ = 0;
  std::size_t run_capacity_ = 0;
  std::vector<std::uint32_t> entry_counts_;  // By partition.
  std::vector<std::uint64_t> runs_;          // For each partition, a header and run_capacity_ entries.
  std::vector<RecentRow> recent_rows_;       // Of the current block, by their hashes.
};

struct HashSearch {
  // Passes all bytes of the partition, as whole runs. It is called twice.
  std::function<void(const std::function<void(Bytes runs)>&)> visit_runs;
  // Called once or twice for each entry that matches another or is similar to one, in an order that depends only on the
  // runs.
  std::function<void(std::uint32_t block, std::uint32_t row)> report_row;
  std::uint64_t expected_entry_count = 0;
  bool finds_similar_rows = false;
};

// Its memory is about two bytes for each expected entry, plus a table of the hashes that repeat.
void find_repeated_hashes(const HashSearch& search);

}  // namespace rankscan::replay
