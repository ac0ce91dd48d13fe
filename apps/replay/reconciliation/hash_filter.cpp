#include "replay/reconciliation/hash_filter.hpp"

#include <algorithm>
#include <bit>
#include <memory>
#include <numeric>
#include <span>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::replay {
namespace {

// The low bits of a hash select its partition. An entry has its high bits, and the offset of its row within the run.
constexpr std::size_t kPartitionCount = 1024;
constexpr unsigned kRowBits = 24;
constexpr std::uint64_t kRowMask = (std::uint64_t{1} << kRowBits) - 1;
constexpr std::size_t kMaxWriterCount = 2;

// An open-addressing table of the first row of each hash.
class FirstRowTable {
 public:
  explicit FirstRowTable(std::size_t expected_count) : slots_(std::bit_ceil(2 * expected_count + 2)) {}

  void add_entry(std::uint64_t hash, std::uint64_t row, const std::function<void(std::uint64_t)>& on_row) {
    Slot& slot = find_slot(hash + 1);
    if (slot.tag == 0) [[likely]] {
      slot = {hash + 1, row};
      if (4 * ++used_count_ > 3 * slots_.size()) grow_table();
      return;
    }
    if (slot.row != kReported) on_row(std::exchange(slot.row, kReported));
    on_row(row);
  }

 private:
  static constexpr std::uint64_t kReported = UINT64_MAX;
  struct Slot {
    std::uint64_t tag = 0;  // The hash plus 1, or 0 in a free slot.
    std::uint64_t row = 0;
  };

  Slot& find_slot(std::uint64_t tag) {
    const std::size_t mask = slots_.size() - 1;
    std::size_t index = tag & mask;
    while (slots_[index].tag != 0 && slots_[index].tag != tag) index = (index + 1) & mask;
    return slots_[index];
  }

  void grow_table() {
    for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
      if (slot.tag != 0) find_slot(slot.tag) = slot;
    }
  }

  std::vector<Slot> slots_;
  std::size_t used_count_ = 0;
};

}  // namespace

HashFilter::HashFilter(SpillStore& store, const ReconciliationLimits& limits)
    : store_(store), limits_(limits), writers_(kMaxWriterCount, [this](Run run) { runs_.push_back(std::move(run)); }) {}

void HashFilter::add_hashes(std::uint64_t first_row, std::vector<RowHash> hashes) {
  if (hashes.empty()) return;
  RANKSCAN_ASSERT(hashes.back().row <= kRowMask / 2);
  if (pending_count_ >= limits_.hash_run_length ||
      (pending_count_ > 0 && first_row - pending_batches_.front().first_row > kRowMask / 2)) {
    submit_pending_hashes();
  }
  pending_count_ += hashes.size();
  pending_batches_.push_back({first_row, std::move(hashes)});
}

void HashFilter::submit_pending_hashes() {
  if (std::exchange(pending_count_, 0) == 0) return;
  writers_.submit_task([this, batches = std::exchange(pending_batches_, {})]() mutable {
    return write_run(std::exchange(batches, {}));
  });
}

HashFilter::Run HashFilter::write_run(const std::vector<Batch>& batches) const {
  Run run{batches.front().first_row, {}, std::vector<std::uint32_t>(kPartitionCount + 1)};
  std::vector<std::uint32_t>& offsets = run.partition_offsets;
  for (const Batch& batch : batches) {
    for (const RowHash& entry : batch.hashes) ++offsets[entry.hash % kPartitionCount];
  }
  std::inclusive_scan(offsets.begin(), offsets.end(), offsets.begin());
  const std::size_t entry_count = offsets.back();
  const auto entries = std::make_unique_for_overwrite<std::uint64_t[]>(entry_count);
  for (const Batch& batch : batches) {
    for (const auto& [hash, row] : batch.hashes) {
      entries[--offsets[hash % kPartitionCount]] = (hash & ~kRowMask) | (batch.first_row - run.first_row + row);
    }
  }
  run.entries = store_.append_block(std::as_bytes(std::span(entries.get(), entry_count)));
  return run;
}

void HashFilter::find_repeated_hashes(const std::function<void(std::uint64_t row)>& on_row) {
  submit_pending_hashes();
  writers_.consume_all_results();
  visit_in_parallel(runs_.empty() ? 0 : kPartitionCount, limits_.thread_count,
                    [&](std::size_t partition) { search_partition(partition, on_row); });
}

// A partition that exceeds the table is read once for each slice of its hashes.
void HashFilter::search_partition(std::size_t partition, const std::function<void(std::uint64_t row)>& on_row) const {
  const auto count_entries = [&](const Run& run) -> std::size_t {
    return run.partition_offsets[partition + 1] - run.partition_offsets[partition];
  };
  // The mean size counts, and not this partition's: one that is much larger has few distinct hashes.
  const std::size_t mean_count = std::transform_reduce(runs_.begin(), runs_.end(), std::size_t{0}, std::plus(),
                                                       [](const Run& run) { return run.partition_offsets.back(); }) /
                                 kPartitionCount;
  const std::size_t slice_count = mean_count / limits_.hash_table_length + 1;
  std::vector<std::uint64_t> entries;
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    FirstRowTable table(mean_count / slice_count);
    for (const Run& run : runs_) {
      entries.resize(count_entries(run));
      if (entries.empty()) continue;
      store_.read_bytes(run.entries, run.partition_offsets[partition] * sizeof(std::uint64_t),
                        std::as_writable_bytes(std::span(entries)));
      for (const std::uint64_t entry : entries) {
        if (((entry >> 48U) * slice_count) >> 16U == slice) {
          table.add_entry(entry >> kRowBits, run.first_row + (entry & kRowMask), on_row);
        }
      }
    }
  }
}

}  // namespace rankscan::replay
