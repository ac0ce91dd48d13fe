// What the stages and loops of one communicator share: each host's leader, its server, and the open data sets.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/loop_reporter.hpp"
#include "input/copy_server.hpp"
#include "input/data_set_state.hpp"

namespace rankscan::input {

// Only the communicator's thread uses it.
class HostNetwork {
 public:
  [[nodiscard]] const std::shared_ptr<CopyClient>& get_client() const noexcept { return client_; }
  // Later epochs find the copies of this committed set.
  void add_set(const std::shared_ptr<DataSetState>& set);
  [[nodiscard]] std::vector<std::uint64_t> list_keys();

  // Collective, at the start of each attempt. The first call of an epoch elects the leaders, finds the copies of all
  // sets, recomputes what it can, and starts to replace lost copies.
  std::shared_ptr<const HostLayout> synchronize(HostRounds& rounds);
  // Collective: replaces the copies of draining hosts, the only ones first. If one of those is not replaced before the
  // epoch ends, the job stops instead of completing the drain.
  void copy_from_draining_hosts(HostRounds& rounds);
  // On a leader: lets other hosts read from `set`, and store into it. A job of one host has no server.
  ServerAddress serve_set(DataSetState& set, const HostLayout& layout);

 private:
  struct Election {
    std::shared_ptr<const HostLayout> layout;
    bool has_sets = false;
  };

  [[nodiscard]] std::vector<std::shared_ptr<DataSetState>> list_sets();
  Election elect_leaders(HostRounds& rounds);
  // Returns the ids of the recomputable sets that lack a partition.
  std::vector<std::uint64_t> locate_copies(HostRounds& rounds, const std::shared_ptr<const HostLayout>& layout);
  // After locate_copies(). Waits until the remaining hosts have stored their copies or have failed, or until
  // `end_time`.
  void restore_copies(HostRounds& rounds, std::size_t max_copy_count, Nanoseconds end_time);
  void recompute_set(HostRounds& rounds, const std::shared_ptr<const HostLayout>& layout, std::uint64_t set_id);

  std::uint64_t process_id_ = storage::generate_unique_id();
  bool is_leader_ = false;
  std::shared_ptr<CopyClient> client_ = std::make_shared<CopyClient>();
  std::shared_ptr<const HostLayout> layout_;       // Of the latest synchronize() that has returned.
  std::vector<std::weak_ptr<DataSetState>> sets_;  // In the order of their commits.
  std::weak_ptr<CopyServer> server_;               // The sets own it.
  std::optional<ScopedLoopSignal> drain_signal_;   // LoopSignal::kNeedsDrainingHosts.
};

[[nodiscard]] std::shared_ptr<HostNetwork> get_host_network(Communicator& communicator);

// Collective, for each attempt of a loop that reads a data set. It also waits while a read of any rank is blocked,
// until that read's recover timeout or a request of the job, which it returns.
JobRequest synchronize_data_sets(Communicator& communicator);
// Collective, before the recovery that answers a drain.
void prepare_drain(Communicator& communicator);

}  // namespace rankscan::input
