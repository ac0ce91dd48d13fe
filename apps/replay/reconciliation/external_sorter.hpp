// An external merge sort. A Record has operator< and, unless it is trivially copyable, get_fields.
#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <numeric>
#include <utility>
#include <vector>

#include "replay/reconciliation/intermediate_codec.hpp"
#include "replay/reconciliation/limits.hpp"
#include "replay/reconciliation/spill_store.hpp"

namespace rankscan::replay {

// Holds one run in memory while records are added, and one block of at most `fan_in` + 1 runs while they are taken.
// In the lengths of both, a record with a member `row` counts with Row::get_weight().
template <typename Record>
class ExternalSorter {
 public:
  explicit ExternalSorter(const ReconciliationLimits& limits)
      : store_(limits.spill_memory_bytes),
        run_length_(limits.sort_run_length),
        block_length_(std::max<std::size_t>(1, run_length_ / limits.merge_fan_in)),
        fan_in_(limits.merge_fan_in) {}

  void add_record(Record&& record) {
    buffer_length_ += get_length(record);
    buffer_.push_back(std::move(record));
    if (buffer_length_ < run_length_) return;
    buffer_length_ = 0;
    Merger merger;
    add_to_merger(merger, make_memory_run(std::exchange(buffer_, {})));
    buffer_.reserve(run_length_);
    runs_.push_back(write_run(merger));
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

  static std::size_t get_length(const Record& record) noexcept {
    if constexpr (requires { record.row.get_weight(); })
      return record.row.get_weight();
    else
      return 1;
  }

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
      run.records = decode_intermediate<std::vector<Record>>(store_.read_block(run.blocks.back()));
      run.blocks.pop_back();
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

  Run write_run(Merger& merger) {
    Run run;
    std::vector<Record> block;
    for (std::size_t length = 0; !merger.empty();) {
      length += get_length(block.emplace_back(take_least_record(merger)));
      if (length >= block_length_ || merger.empty()) {
        length = 0;
        std::ranges::reverse(block);
        run.blocks.push_back(store_.append_block(encode_fields(block)));
        block.clear();
      }
    }
    std::ranges::reverse(run.blocks);
    return run;
  }

  SpillStore store_;
  std::size_t run_length_;
  std::size_t block_length_;
  std::size_t fan_in_;
  std::vector<Record> buffer_;
  std::size_t buffer_length_ = 0;
  std::deque<Run> runs_;
  Merger output_;
};

}  // namespace rankscan::replay
