// A run: each host's leader calls one function on a thread of its own, while all ranks meet in rounds.
#pragma once

#include <functional>
#include <future>
#include <memory>

#include "input/follower_channel.hpp"
#include "input/host_rounds.hpp"
#include "input/host_thread.hpp"
#include "input/leader_group.hpp"

namespace rankscan::input {

class HostNetwork;

// What the function of a run may use. It must not use the communicator.
struct LeaderContext {
  HostNetwork& network;
  HostRounds& rounds;
  LeaderGroup& group;
  FollowerChannel& channel;
  std::shared_ptr<const HostLayout> layout;
  std::function<void(const StageProgress&)> on_progress{};  // For the leader's own thread, besides the rounds.

  // The deputy gets it in the next round.
  void send_backup(Bytes backup) const {
    if (layout->has_followers) channel.send_backup(backup);
  }
  // Returns once the deputy has all backups.
  void wait_for_backups() const;
  // For a wait that only a recovery can end. Throws AgreedError once `deadline` has passed; see HostRounds::limit_wait.
  [[noreturn]] void wait_for_recovery(const std::string& description, std::optional<Nanoseconds>& deadline) const;
};

// Collective. `group` and `function` are set on each leader. Returns the result of this host's leader once all have
// returned. An AgreedError of a function is thrown on all ranks, and any other exception on its own rank. A host
// error first requests an eviction. No function is running when it throws.
std::vector<std::byte> run_leader_function(HostRounds& rounds, FollowerChannel& channel, const HostLayout& layout,
                                           LeaderGroup* group, const std::function<std::vector<std::byte>()>& function,
                                           const BackupHandler& on_backup);

// For LeaderGroup::gather_reports: the result of a job of `worker`, or nullopt if it has none yet.
template <typename Result>
std::optional<Result> poll_job(const DirectoryWorker& worker, std::future<Result>& result) {
  if (result.wait_for(kLeaderPollInterval) == std::future_status::ready) return result.get();
  worker.throw_if_failed();
  return std::nullopt;
}

}  // namespace rankscan::input
