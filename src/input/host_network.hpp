// What the stages and loops of one communicator share: each host's leader, its server, and the open data sets.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "context/loop_reporter.hpp"
#include "context/loop_state.hpp"
#include "input/awaited_read.hpp"
#include "input/copy_server.hpp"
#include "input/data_set_state.hpp"
#include "input/durable_sets.hpp"
#include "input/keepalive_sender.hpp"
#include "input/leader_election.hpp"
#include "system/random_id.hpp"

namespace rankscan::input {

// Returns the same bytes on all leaders.
using LeaderFunction = std::function<std::vector<std::byte>(const LeaderContext&)>;

// The communicator's thread uses it between runs, and the leader's function during a run.
class HostNetwork : public std::enable_shared_from_this<HostNetwork> {
 public:
  // The communicators that share this object are open one at a time.
  void set_communicator(const detail::LoopState& state);
  [[nodiscard]] const std::shared_ptr<CopyClient>& get_client() const noexcept { return client_; }
  [[nodiscard]] const std::shared_ptr<SetHistory>& get_set_history() const noexcept { return set_history_; }
  [[nodiscard]] const std::shared_ptr<SetRegistry>& get_set_registry() const noexcept { return set_registry_; }
  [[nodiscard]] AwaitedRead& get_awaited_read() noexcept { return awaited_read_; }
  // True on a rank that has lost no election yet, and so may be a leader.
  [[nodiscard]] bool may_lead() const noexcept { return !election_.layout || election_.layout->is_leader; }
  // For a committed set. It gets its placement from the latest run, and later epochs find its copies.
  void add_set(const std::shared_ptr<DataSetState>& set);
  [[nodiscard]] std::vector<std::uint64_t> list_origin_ids();
  // For a durable set that the job was given or has committed. A drain hands it over even if it is not open.
  void remember_set(const DataSetState& set, std::shared_ptr<const SetRecord> record) {
    durable_sets_.add_set(set, std::move(record));
  }
  // Those below `directory`.
  void forget_sets(const std::filesystem::path& directory) {
    durable_sets_.forget_sets(directory, may_lead() ? set_registry_.get() : nullptr);
  }
  // For the job's communicator, also those that only this host's SetRegistry has.
  [[nodiscard]] bool has_known_sets();
  // The open sets, and a new state for each remembered one that is not open.
  [[nodiscard]] std::vector<std::shared_ptr<DataSetState>> open_known_sets();

  // Collective: a run, after an election if the epoch is new. `function` must call locate_sets() before it reads a set,
  // and before it returns. Its backups go to the deputy's `on_backup`.
  std::vector<std::byte> run_leaders(HostRounds& rounds, const LeaderFunction& function,
                                     const BackupHandler& on_backup = {});
  // Collective, before all ranks read data sets: a run that only calls locate_sets(), if one is needed.
  void synchronize(HostRounds& rounds);
  // Collective. True if a reader has lacked cells in the previous epoch, which the next run may have to recompute.
  [[nodiscard]] bool has_recomputation_request(HostRounds& rounds);
  // Of the latest election: any rank has_known_sets().
  [[nodiscard]] bool has_any_rank_sets() const noexcept { return election_.has_sets; }
  // OutputHandover::copy_count of the latest loop that has committed output.
  [[nodiscard]] int get_output_copy_count() const noexcept { return output_copy_count_; }
  void set_output_copy_count(int copy_count) noexcept { output_copy_count_ = copy_count; }
  // See NeedsReport.
  void set_handed_over_host_count(int host_count) noexcept { handed_over_host_count_ = host_count; }
  // Collective: holds an election, whose layout shows which hosts are draining.
  int count_draining_hosts(HostRounds& rounds);
  // Collective, after an election in this epoch: a run whose function need not call locate_sets().
  std::vector<std::byte> run_function(HostRounds& rounds, const LeaderFunction& function,
                                      const BackupHandler& on_backup);

  // The rest is for a run. This one is collective: once in each epoch it finds the copies of all sets, recomputes what
  // it can, and starts to replace lost copies.
  void locate_sets(const LeaderContext& context);
  // Before the stage that has committed or found the durable `set` returns on any rank.
  void register_set(const LeaderContext& context, const DataSetState& set, const SetRecord& record) const;
  // Collective: each leader adds the sets of its host's SetRegistry that its process does not know, and shares them.
  // Returns false if this host may have a set whose commit record no host has been able to read.
  bool share_registered_sets(const LeaderContext& context) {
    const std::vector<std::uint64_t> unread_ids = durable_sets_.load_sets(context, set_registry_.get());
    share_sets(context);
    return std::ranges::all_of(unread_ids, [&](std::uint64_t id) { return durable_sets_.get_entries().contains(id); });
  }
  // Whether this process's rank may have replaced that set while it ran on another host.
  [[nodiscard]] bool may_have_missed_replacement(std::uint64_t origin_id) const;
  // Collective: each leader receives the durable sets that only others know.
  void share_sets(const LeaderContext& context);
  // Collective: sets the placement of `sets`. Returns the ids of the recomputable ones that lack a partition.
  std::vector<std::uint64_t> locate_copies(const LeaderContext& context,
                                           std::span<const std::shared_ptr<DataSetState>> sets);
  // Lets other hosts read from `set`, and store into it. A job of one host has no server.
  ServerAddress serve_set(DataSetState& set, const HostLayout& layout);
  // The host's other ranks get it at the end of the run.
  void set_placement(DataSetState& set, std::shared_ptr<const HostLayout> layout, std::vector<HostCopies> copies,
                     std::uint64_t partition_count);

 private:
  struct SharedPlacement {
    std::uint64_t partition_count = 0;
    std::vector<CopyReport> copies{};  // By host index.

    static auto get_fields(auto& self) { return std::tie(self.partition_count, self.copies); }
  };
  struct RunResult;

  // The open ones. It also forgets those that were removed.
  [[nodiscard]] std::vector<std::shared_ptr<DataSetState>> list_sets();
  void hold_election(HostRounds& rounds);
  void begin_epoch(HostRounds& rounds);
  [[nodiscard]] std::vector<SharedPlacement> list_new_placements() const;
  void apply_received_placement(DataSetState& set);
  void restore_closed_sets(const LeaderContext& context, std::span<const std::shared_ptr<DataSetState>> sets);
  void recompute_set(const LeaderContext& context, std::uint64_t set_id);
  // On a leader. `located_sets` have current placements. Returns the fewest copies of any of them.
  std::uint16_t record_copies(std::span<const std::shared_ptr<DataSetState>> located_sets);
  // On a leader: tells the agent how many copies the known sets have. `min_count` is the result of record_copies().
  void publish_copies(std::uint16_t min_count);

  std::uint64_t process_id_ = generate_random_id();
  std::shared_ptr<SetHistory> set_history_ = std::make_shared<SetHistory>();
  std::shared_ptr<CopyClient> client_ = std::make_shared<CopyClient>();
  std::shared_ptr<CopyServer> server_;
  std::optional<KeepaliveSender> keepalive_sender_;  // On a leader, for the hosts of the latest election.
  std::vector<std::weak_ptr<DataSetState>> sets_;    // In the order of their commits.
  DurableSets durable_sets_;
  // On a leader: those that had no handle when this epoch located them. It serves them, and replaces their copies.
  std::vector<std::shared_ptr<DataSetState>> closed_sets_;
  std::optional<DirectoryWorker> closed_set_worker_;
  AwaitedRead awaited_read_;
  std::shared_ptr<LoopReporter> reporter_;
  std::shared_ptr<SetRegistry> set_registry_;  // It may be null.
  std::shared_ptr<detail::ProcessHistory> process_history_;
  bool is_subgroup_ = false;
  int output_copy_count_ = 0;
  int handed_over_host_count_ = 0;              // Since the hosts have last changed.
  std::optional<ScopedLoopSignal> set_signal_;  // LoopSignal::kHasDataSets.
  std::uint64_t host_set_id_ = 0;               // Of the latest election.

  // Of the epoch of the latest election, and equal on all ranks.
  Election election_;
  std::uint64_t run_count_ = 0;
  std::uint64_t round_count_ = 0;           // Of the FollowerChannel.
  bool are_sets_located_ = false;           // By a run that has returned.
  bool has_recomputation_request_ = false;  // See RemoteCopies::request_recomputation.

  // Of the latest run.
  bool needs_location_ = false;
  std::map<std::uint64_t, std::pair<std::weak_ptr<RemoteCopies>, std::uint64_t>>
      placed_sets_;  // With partition counts.
  std::vector<SharedPlacement> received_placements_;
};

[[nodiscard]] std::shared_ptr<HostNetwork> get_host_network(Communicator& communicator);

// Collective, for each attempt of a loop that reads a data set. It also waits while a read of any rank is blocked,
// until that read's recover timeout or a request of the job, which it returns.
JobRequest synchronize_data_sets(Communicator& communicator);
// Collective, for each attempt of any other loop. Its functions may read sets too, and lost copies must be replaced.
void locate_sets_after_recovery(Communicator& communicator);

}  // namespace rankscan::input
