// One rank's output: it stages records in memory and writes committed batches in the background.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "replay/output/checkpoint.hpp"
#include "replay/output/io_thread.hpp"
#include "replay/output/part_file.hpp"

namespace rankscan::replay {

// A start_ method begins an operation whose end is_complete() reports. Failures of the disk are thrown by
// is_complete() and is_congested().
class OutputWriter {
 public:
  OutputWriter(std::filesystem::path directory, const RunIdentity& identity, std::uint64_t rank);

  // Reads the directory without changing it. Fails if it holds another run, or any run if `must_be_new`.
  void start_inspection(bool must_be_new);
  // Follows the inspection. With `trusts_checkpoint`, the records that the checkpoint covers are not read again.
  // With `must_be_new` it fails if a concurrent job has created the file since the inspection.
  void start_opening(bool trusts_checkpoint, bool must_be_new);
  // Writes the committed steps and makes them durable. `is_final` also trims the file.
  void start_sync(bool is_final);
  void start_checkpoint(const Snapshot& snapshot, int host_index);
  [[nodiscard]] bool is_complete() const { return io_thread_.is_complete(ticket_); }

  // The checkpoint that the inspection found.
  [[nodiscard]] const std::optional<Checkpoint>& get_stored_checkpoint() const noexcept { return stored_checkpoint_; }
  // The number of leading steps that are committed here, in the file or on their way to it.
  [[nodiscard]] std::uint64_t get_step_count() const noexcept { return step_count_; }
  // True if the disk is so far behind that the job should pause.
  [[nodiscard]] bool is_congested() const;

  // Returns the storage for the records of `step`, or null if this rank already has them. It replaces an extent that
  // was not committed.
  [[nodiscard]] Record* begin_extent(std::uint64_t step, std::uint64_t record_count);
  void end_extent(std::uint64_t first_offset, std::uint64_t digest);
  // Commits the extent of `step`, if it is staged.
  void commit_step(std::uint64_t step) noexcept;
  // Starts writing the committed extents, and drops any other.
  void flush();

 private:
  void inspect_directory(bool must_be_new);
  void open_part(bool trusts_checkpoint, bool must_be_new);

  std::filesystem::path directory_;
  RunIdentity identity_;
  std::uint64_t rank_;

  std::vector<Record> batch_;  // The first slot of each extent holds its header.
  std::size_t committed_slot_count_ = 0;
  std::atomic<std::size_t> queued_bytes_ = 0;
  IoThread::Ticket ticket_ = 0;

  // The I/O thread sets these three; the stepping thread uses them only after is_complete().
  std::optional<Checkpoint> stored_checkpoint_;
  std::optional<PartFile> file_;
  std::uint64_t step_count_ = 0;

  IoThread io_thread_;  // Last, because its tasks use the other members.
};

}  // namespace rankscan::replay
