// Compares every host's copy of each file with the version that the events are made of.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "base/time.hpp"
#include "replay/ingest/row_spool.hpp"

namespace rankscan::replay {

class CopyComparison {
 public:
  // It compares the first `file_count` files of `plan`, whose versions are complete. get_locality(file_index) prefers
  // the host that has already verified its copy.
  CopyComparison(const InputPlan& plan, RowSpool& spool, std::size_t file_count,
                 std::function<TaskLocality(std::size_t)> get_locality)
      : plan_(plan), spool_(spool), file_count_(file_count), get_locality_(std::move(get_locality)) {}

  // Any task may call it. A thread then hashes the copies that only this host can verify, while other stages run.
  void start_hashing();
  // Their stage throws InputError on all ranks, with the file's name, if a copy on any host that has ranks differs.
  [[nodiscard]] SideTasks make_tasks(const IngestOptions& options);

 private:
  void hash_own_copies(const std::stop_token& stop_token);
  std::uint64_t compare_local_copy(std::size_t task, std::uint64_t verified_signature);
  void compare_other_copies(std::span<const TaskResult> results);

  const InputPlan& plan_;
  RowSpool& spool_;
  std::size_t file_count_;
  std::function<TaskLocality(std::size_t)> get_locality_;
  std::once_flag hashing_flag_;
  std::jthread hashing_thread_;
};

// Collective. The comparison as a stage of its own, for a job that parses nothing. `plan` has the hashes of all files.
void compare_all_copies(StageRunner& stages, const InputPlan& plan);

// For a host that has had no ranks in those stages. `plan` is that of `input`, and its versions are complete.
[[nodiscard]] std::vector<std::byte> encode_file_versions(const InputPlan& plan, const TradeInput& input);
// Throws InputError if this host has a copy that differs from these versions. It warns of an unreadable copy, and also
// if no read has returned for `io_timeout_ns`.
void compare_local_copies(const TradeInput& input, Bytes file_versions, Nanoseconds io_timeout_ns);

}  // namespace rankscan::replay
