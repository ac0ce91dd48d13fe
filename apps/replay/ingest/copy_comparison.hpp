// Compares every host's copy of each file with the version that was parsed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "replay/ingest/row_spool.hpp"

namespace rankscan::replay {

class CopyComparison {
 public:
  // `part_ids` has one parsed part of each file to compare, and the versions in `plan` are complete.
  CopyComparison(const InputPlan& plan, RowSpool& spool, std::vector<std::size_t> part_ids)
      : plan_(plan), spool_(spool), part_ids_(std::move(part_ids)) {}

  // Any task may call it. A thread then hashes the copies that only this host can verify, while other stages run.
  void start_hashing();
  // Their stage throws InputError on all ranks, with the file's name, if a copy on any host that has ranks differs.
  [[nodiscard]] SideTasks make_tasks();

 private:
  [[nodiscard]] std::size_t get_file_index(std::size_t task) const {
    return spool_.get_part(part_ids_[task]).file_index;
  }
  void hash_own_copies(const std::stop_token& stop_token);
  std::uint64_t compare_local_copy(std::size_t task, std::uint64_t verified_signature);
  void compare_other_copies(std::span<const TaskResult> results);

  const InputPlan& plan_;
  RowSpool& spool_;
  std::vector<std::size_t> part_ids_;
  std::once_flag hashing_flag_;
  std::jthread hashing_thread_;
};

}  // namespace rankscan::replay
