// Reads the state logs for which this rank is responsible, through its I/O thread.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "storage/io/io_thread.hpp"
#include "storage/part_set.hpp"

namespace rankscan::storage {

using LogEntries = std::vector<std::vector<std::byte>>;

// Each thread needs its own reader.
class StateLogReader {
 public:
  StateLogReader(IoThread& io_thread, std::shared_ptr<PartSet> logs, std::chrono::nanoseconds max_blocking_time)
      : io_thread_(io_thread), logs_(std::move(logs)), max_blocking_time_(max_blocking_time) {}

  // Returns the entries of `steps`, up to about max_bytes, or none if one is corrupt. Returns nullopt after
  // max_blocking_time; the caller then repeats the call with the same arguments.
  [[nodiscard]] std::optional<LogEntries> read_entries(std::uint32_t log_rank, StepRange steps, std::size_t max_bytes) {
    if (!pending_entries_) {
      pending_entries_ = std::make_shared<LogEntries>();
      ticket_ = io_thread_.submit_task([logs = logs_, entries = pending_entries_, log_rank, steps, max_bytes] {
        *entries = logs->read_extents(log_rank, steps, max_bytes);
      });
    }
    if (!io_thread_.wait_for_task(ticket_, max_blocking_time_)) return std::nullopt;
    return std::move(*std::exchange(pending_entries_, nullptr));
  }

 private:
  IoThread& io_thread_;
  std::shared_ptr<PartSet> logs_;
  std::chrono::nanoseconds max_blocking_time_;
  std::shared_ptr<LogEntries> pending_entries_;
  IoThread::Ticket ticket_ = 0;
};

}  // namespace rankscan::storage
