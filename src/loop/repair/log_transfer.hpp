// Sends the entries of a state log from the rank that has the file to the ranks that recompute output.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "loop/repair/lane_broadcast.hpp"
#include "loop/repair/repair_outcome.hpp"
#include "loop/storage/state_log_reader.hpp"

namespace rankscan::loop {

// Encoded entries of consecutive steps.
struct LogSegment {
  storage::StepRange steps;                      // Those that it is meant to hold.
  std::deque<std::vector<std::byte>> entries{};  // From steps.begin on.

  [[nodiscard]] std::uint64_t get_received_end() const noexcept { return steps.begin + entries.size(); }
};

struct LogSource {
  LaneBroadcaster& broadcaster;
  int reader_index;  // In the broadcaster's communicator.
  storage::StateLogReader reader;
  std::uint32_t log_rank;
  std::size_t transfer_bytes = 0;  // The limit of the next transfer. 0 selects the minimum.
};

// The limit of the transfer that follows one of `byte_count` bytes and `duration`, so that it ends within `timeout`.
[[nodiscard]] std::size_t choose_transfer_bytes(std::size_t byte_count, std::chrono::duration<double> duration,
                                                std::chrono::duration<double> timeout);

// Collective: broadcasts the first entries of `steps`, removes their steps from it, and appends them to those of
// `segments` that need them next. It sends none if the reader's disk is slow. Returns kStopped if any rank passes
// must_stop, kFailed if the log is corrupt, and otherwise kRunning.
[[nodiscard]] RepairOutcome transfer_log_entries(LogSource& source, storage::StepRange& steps,
                                                 std::span<LogSegment* const> segments, bool must_stop);

}  // namespace rankscan::loop
