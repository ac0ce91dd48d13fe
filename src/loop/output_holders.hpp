// A loop audits only its own output, and the functions of a finished loop are gone. So the job can only notice that a
// host has left with the output of a finished loop, and must then fail. See journal/loop-finished-output.md.
//
// Each host keeps a HolderFile. In each new epoch of the job the hosts merge their lists of directories, and mark those
// that none of them holds. A loop that runs again replaces its entry. A mark that remains fails the host's result.
// The agents copy the entry of a subgroup's loop to a majority, because all its hosts may leave before that merge.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>
#include <set>
#include <vector>

#include "base/output_tracker.hpp"
#include "loop/storage/directory_survey.hpp"
#include "system/holder_file.hpp"

namespace rankscan::loop {

// Equal whenever the program calls the loop again, while one of its directories remains. `path_hash` is that of
// rank 0's path. Only it tells apart the loops without an identity that an earlier release has started.
[[nodiscard]] std::uint64_t get_output_id(const storage::RunStart& start, const RunIdentity& identity,
                                          std::uint64_t path_hash);

// One for a job's communicator and its subgroups, whose loops may run on several threads.
class OutputHolders final : public detail::OutputTracker {
 public:
  OutputHolders(std::string holder_file_path, detail::ReplicateRecords replicate_records)
      : file_(std::move(holder_file_path)), replicate_records_(std::move(replicate_records)) {}

  [[nodiscard]] bool has_records() const override { return file_.has_entries(); }
  void begin_epoch(Communicator& job, bool has_any_host_records) override;
  void wait_if_orphaned() noexcept override;
  void check_disks() noexcept override;
  [[nodiscard]] bool can_declare_completion() noexcept override;

  // One rank of a local directory calls it when a loop has opened that directory, and when the loop ends.
  void record_running_directory(const OutputOptions& output, bool is_open);
  // Collective, once the output in each rank's directory is complete.
  void record_output(Communicator& communicator, std::uint64_t output_id, const storage::SurveyResult& survey,
                     const OutputOptions& output);
  // For a loop that stops. The job that resumes it recomputes what it has lost.
  void discard_lost_output(std::uint64_t output_id);
  // For a restarted process that has got a loop's result from the log. Its own path may have a lost directory.
  void inspect_replayed_output(std::uint64_t output_id, const OutputOptions& output);
  // Collective. Throws Error on all ranks if a loop in the communicator's log has a lost directory. `output_id` is
  // that of the running loop, or 0 if it has no output.
  void check_earlier_output(Communicator& communicator, std::uint64_t output_id);

 private:
  // What this process knows without reading the file.
  struct Summary {
    std::uint64_t recovery_count = 0;  // Of the job.
    int job_rank = 0;
    std::vector<LoopOutput> lost_loops;  // After the latest merge, and equal on all ranks.
    std::set<Mount> mounts;              // Of the directories that this process has recorded as held.
    std::chrono::nanoseconds io_timeout{};
  };

  [[nodiscard]] Summary get_summary() const;
  void append_entries(std::span<const HolderEntry> entries, std::chrono::nanoseconds io_timeout);
  [[nodiscard]] bool is_file_writer(Communicator& communicator) const;
  [[nodiscard]] bool is_any_mount_replaced(Communicator& job) const;
  HolderState record_disk_loss();
  void merge_records(Communicator& job);
  void replicate_loops(Communicator& communicator, std::span<const HolderEntry> entries);

  HolderFile file_;
  detail::ReplicateRecords replicate_records_;
  std::atomic<bool> has_waited_as_orphan_ = false;
  mutable std::mutex mutex_;
  Summary summary_;
};

[[nodiscard]] OutputHolders& get_output_holders(Communicator& communicator);

}  // namespace rankscan::loop
