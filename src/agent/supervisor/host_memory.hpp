// What the launcher keeps for one host across restarts of its agent. The agent writes it, and may be killed between any
// two instructions. Copies refer to the same memory, which children that are forked afterwards share.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "job/job_options.hpp"
#include "protocol/membership/durable_state.hpp"

namespace rankscan::agent {

class HostMemory {
 public:
  // One for each of the `local_host_count` hosts on this machine. Throws Error(kResourceExhausted).
  static std::vector<HostMemory> create(const job::LaunchOptions& options, std::size_t local_host_count);

  // Atomic. A state that does not fit is replaced by an empty one.
  void store_state(Bytes encoded_state) const;
  [[nodiscard]] protocol::DurableState load_state() const;

  // `ranks` are all that the host must run. Those that it already had keep their records.
  void assign_ranks(const std::vector<int>& previous_ranks, const std::vector<int>& ranks) const;
  void record_rank_start(int rank, pid_t process) const;
  // The rank has exited with status 0, and had not been asked to stop.
  void record_rank_success(int rank) const;
  [[nodiscard]] bool has_rank_succeeded(int rank) const;
  // The ranks that have been started and have not succeeded, by process.
  [[nodiscard]] std::map<pid_t, int> list_started_ranks() const;
  // False for a host without ranks.
  [[nodiscard]] bool have_all_ranks_succeeded() const;
  // Returns the host's ranks if all have succeeded. Otherwise returns none, and clears the records for an agent that
  // starts all ranks again. No agent may be running.
  [[nodiscard]] std::vector<int> collect_completed_ranks() const;

  // A rank's connected process has called connect() as that rank. It may be the started process, or outlive it.
  void record_connected_process(int rank, pid_t process) const;
  // These two omit a connected process that has been reaped, even if another process has its identifier.
  [[nodiscard]] std::optional<pid_t> find_connected_process(int rank) const;
  [[nodiscard]] std::set<pid_t> list_connected_processes() const;

  // The pipes of ranks that the agent has not yet relayed to their end.
  [[nodiscard]] std::atomic<int>& get_open_pipe_count() const;
  // Set once a rank of this host has declared the job complete.
  [[nodiscard]] std::atomic<bool>& get_completion_flag() const;
  // Set while the ranks may have received a termination signal, so that exit status 0 does not mean success.
  [[nodiscard]] std::atomic<bool>& get_signal_flag() const;

 private:
  struct Header;
  struct ConnectedProcess;

  HostMemory(std::shared_ptr<std::byte> memory, std::size_t rank_count, std::size_t slot_bytes)
      : memory_(std::move(memory)), rank_count_(rank_count), slot_bytes_(slot_bytes) {}

  [[nodiscard]] std::vector<int> list_assigned_ranks() const;
  [[nodiscard]] Header& get_header() const;
  [[nodiscard]] std::span<std::atomic<ConnectedProcess>> get_connected_processes() const;
  [[nodiscard]] std::span<std::atomic<pid_t>> get_rank_statuses() const;
  [[nodiscard]] std::atomic<pid_t>& get_rank_status(int rank) const;
  [[nodiscard]] std::byte* get_slot(std::size_t index) const;

  std::shared_ptr<std::byte> memory_;  // The header, two records for each rank of the job, and two slots for the state.
  std::size_t rank_count_;
  std::size_t slot_bytes_;
};

}  // namespace rankscan::agent
