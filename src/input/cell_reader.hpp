// The implementation of DataSetReader: a bounded cache of blocks, and threads that load slow ones ahead of their use.
#pragma once

#include <deque>
#include <future>
#include <memory>
#include <unordered_map>

#include "input/awaited_read.hpp"
#include "input/block_loader.hpp"
#include "input/cell_scanner.hpp"
#include "input/host_read_ahead.hpp"

namespace rankscan::input {

class CellReader {
 public:
  CellReader(std::shared_ptr<const DataSetState> set, const DataSetReaderOptions& options);
  CellReader(const CellReader&) = delete;
  CellReader& operator=(const CellReader&) = delete;
  ~CellReader();

  // `timeout` may be kNoTimeout.
  std::optional<Bytes> read_cell(std::uint64_t step, std::uint64_t partition, std::chrono::nanoseconds timeout);
  [[nodiscard]] std::string describe_unreachable_cell() const;
  void release_steps_before(std::uint64_t step) noexcept { released_step_ = step; }

 private:
  // It has `block`, or a load in the background, or neither.
  struct Slot {
    std::optional<CellBlock> block;
    std::future<std::optional<CellBlock>> result;
    std::shared_ptr<std::atomic<bool>> is_needed;
    Status failure;  // A loop discards the errors of its predictions, and must not wait anew each time.
  };

  // The slot's key in slots_.
  [[nodiscard]] static std::uint64_t make_key(std::uint64_t partition, std::size_t block) noexcept {
    return block * kMaxDataSetPartitionCount + partition;
  }
  void throw_if_removed() const;
  std::optional<Bytes> scan_cell(CellScanner& scanner, std::uint64_t step, std::uint64_t partition) const;
  Slot& add_slot(std::uint64_t key);
  const CellBlock* load_block(std::uint64_t partition, std::size_t block, std::chrono::nanoseconds timeout);
  void start_load(Slot& slot, std::uint64_t partition, std::size_t block, bool is_needed);
  bool wait_for_load(Slot& slot, std::chrono::steady_clock::time_point deadline);
  // Throws RecoveryRequest if no host answers for any cell. The AwaitedRead then continues to read this block.
  void hand_over_blocked_read(AwaitedRead& read, std::uint64_t partition, std::size_t block) const;
  void evict_blocks(std::uint64_t kept_key);

  std::shared_ptr<const DataSetState> set_;
  std::stop_token user_stop_token_;
  std::uint64_t partition_count_;  // That it visits in each step.
  std::uint64_t max_cached_bytes_;
  std::shared_ptr<const BlockLoader> loader_;
  LoadBuffers buffers_;
  std::optional<HostReadAhead> host_read_ahead_;
  std::optional<CellScanner> scanner_;
  bool has_scanner_failed_ = false;  // It would have had to wait inside run_stage.
  std::unordered_map<std::uint64_t, Slot> slots_;
  std::deque<std::uint64_t> keys_;  // Of all slots, the oldest first.
  std::uint64_t cached_bytes_ = 0;
  std::uint64_t released_step_ = 0;
  std::size_t latest_block_ = 0;
  StepRange latest_steps_;  // Of that block.
  std::stop_source stop_source_;
  std::vector<std::unique_ptr<storage::IoThread>> threads_;
  std::size_t load_count_ = 0;
};

}  // namespace rankscan::input
