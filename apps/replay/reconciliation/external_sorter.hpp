// An external merge sort. A Record has operator< and, unless it is trivially copyable, get_fields.
#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <mutex>
#include <numeric>
#include <optional>
#include <system_error>
#include <utility>
#include <vector>

#include "base/field_codec.hpp"
#include "replay/reconciliation/limits.hpp"
#include "replay/reconciliation/ordered_tasks.hpp"
#include "replay/reconciliation/spill_store.hpp"

namespace rankscan::replay {

// Holds one run in memory while records are added, and one block of at most `fan_in` + 1 runs while they are taken.
template <typename Record>
class ExternalSorter {
 public:
  ExternalSorter(SpillStore& store, std::size_t run_length, std::size_t fan_in)
      : store_(store),
        run_length_(run_length),
        block_length_(std::max<std::size_t>(1, run_length / 16)),
        fan_in_(fan_in) {}

  // Thread-safe.
  void add_record(Record&& record) {
    std::unique_lock lock(mutex_);
    buffer_.push_back(std::move(record));
    if (buffer_.size() < run_length_) return;
    std::vector<Record> records = std::exchange(buffer_, {});
    buffer_.reserve(run_length_);
    lock.unlock();
    Merger merger;
    add_to_merger(merger, make_memory_run(std::move(records)));
    Run run = write_run(merger);
    lock.lock();
    runs_.push_back(std::move(run));
  }

  // Ends the additions.
  void finish_input() {
    while (runs_.size() > fan_in_) {
      Merger merger;
      for (std::size_t index = 0; index < fan_in_; ++index, runs_.pop_front()) {
        add_to_merger(merger, std::move(runs_.front()));
      }
      runs_.push_back(write_run(merger));
    }
    for (Run& run : runs_) add_to_merger(output_, std::move(run));
    runs_.clear();
    add_to_merger(output_, make_memory_run(std::exchange(buffer_, {})));
  }

  // The least remaining record, or nullptr.
  [[nodiscard]] const Record* peek_record() const { return output_.empty() ? nullptr : &output_[0].records.back(); }
  [[nodiscard]] Record take_record() { return take_least_record(output_); }

 private:
  // Both vectors descend, so that the least record is last.
  struct Run {
    std::vector<SpilledBlock> blocks;
    std::vector<Record> records;
  };
  using Merger = std::vector<Run>;  // A heap of runs whose `records` are not empty.

  static bool begins_later(const Run& left, const Run& right) { return right.records.back() < left.records.back(); }

  // Sorts pointers, because a record is expensive to move.
  static Run make_memory_run(std::vector<Record> records) {
    std::vector<Record*> pointers(records.size());
    std::iota(pointers.begin(), pointers.end(), records.data());
    std::ranges::sort(pointers, [](const Record* left, const Record* right) { return *right < *left; });
    Run run;
    run.records.reserve(records.size());
    for (Record* const record : pointers) run.records.push_back(std::move(*record));
    return run;
  }

  void add_to_merger(Merger& merger, Run run) const {
    if (run.records.empty()) {
      if (run.blocks.empty()) return;
      std::vector<std::byte> bytes(run.blocks.back().byte_count);
      store_.read_bytes(run.blocks.back(), 0, bytes);
      run.blocks.pop_back();
      std::optional<std::vector<Record>> records = decode_fields<std::vector<Record>>(bytes);
      if (!records || records->empty()) {
        throw std::system_error(std::make_error_code(std::errc::io_error),
                                "a temporary file of sorted rows is corrupt");
      }
      run.records = std::move(*records);
    }
    merger.push_back(std::move(run));
    std::ranges::push_heap(merger, begins_later);
  }

  Record take_least_record(Merger& merger) const {
    std::ranges::pop_heap(merger, begins_later);
    Run run = std::move(merger.back());
    merger.pop_back();
    Record record = std::move(run.records.back());
    run.records.pop_back();
    add_to_merger(merger, std::move(run));
    return record;
  }

  Run write_run(Merger& merger) const {
    Run run;
    std::vector<Record> block;
    while (!merger.empty()) {
      block.push_back(take_least_record(merger));
      if (block.size() == block_length_ || merger.empty()) {
        std::ranges::reverse(block);
        run.blocks.push_back(store_.append_block(encode_fields(block)));
        block.clear();
      }
    }
    std::ranges::reverse(run.blocks);
    return run;
  }

  SpillStore& store_;
  std::size_t run_length_;
  std::size_t block_length_;
  std::size_t fan_in_;
  std::mutex mutex_;  // Guards buffer_ and runs_ until finish_input().
  std::vector<Record> buffer_;
  std::deque<Run> runs_;
  Merger output_;
};

// Groups records by Record::get_partition_key(), and sorts each partition.
template <typename Record>
class PartitionedSorter {
 public:
  PartitionedSorter(SpillStore& store, const ReconciliationLimits& limits) : thread_count_(limits.thread_count) {
    while (partitions_.size() < kPartitionCount) {
      partitions_.emplace_back(store, limits.sort_run_length, limits.merge_fan_in);
    }
  }

  // Thread-safe.
  void add_record(Record&& record) {
    ExternalSorter<Record>& partition = partitions_[record.get_partition_key() % kPartitionCount];
    partition.add_record(std::move(record));
  }

  // Ends the additions, and calls visit(ExternalSorter<Record>&) for all partitions in parallel.
  template <typename Visitor>
  void visit_partitions(const Visitor& visit) {
    visit_in_parallel(kPartitionCount, thread_count_, [&](std::size_t index) {
      partitions_[index].finish_input();
      visit(partitions_[index]);
    });
  }

 private:
  static constexpr std::size_t kPartitionCount = 31;  // A prime, because row indices may have a stride.

  std::size_t thread_count_;
  std::deque<ExternalSorter<Record>> partitions_;
};

}  // namespace rankscan::replay
