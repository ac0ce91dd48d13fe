// One host's side of the release that a drain needs: it reports its ranks' statement, limits the wait for it, and
// derives whether the job may still need this host's disk. A state machine without I/O or clocks.
#pragma once

#include <map>

#include "context/set_registry.hpp"
#include "protocol/membership/hosted_communicator.hpp"

namespace rankscan::protocol {

class ReleaseTracker {
 public:
  // `set_registry` may be null.
  explicit ReleaseTracker(SetRegistry* set_registry) : set_registry_(set_registry) {}

  void forget_subgroups() { subgroup_state_ = ReleaseState::kGranted; }
  // While the host drains.
  void observe_subgroup(EpochDriver& epoch);
  // The host leaves without ranks. `is_acknowledged` is true if a majority has had its request.
  void record_departure(bool is_acknowledged) { is_unreleased_ |= !is_acknowledged && !has_had_ranks_; }
  // Sets the fields of `condition` that describe the job's data, and requests a stop if the job cannot do without this
  // host. `is_epoch_current` is true if the job's epoch has the hosts of the latest membership. `has_timed_out` is true
  // once the drain has no time left for a statement.
  void update_condition(const HostedCommunicator& job, bool is_epoch_current, bool has_timed_out,
                        HostCondition& condition);

  // An earlier epoch has ended without the statement while the ranks were in a stage or a loop. They then see the
  // request at the start of the next epoch, which could otherwise end in the same way.
  [[nodiscard]] bool should_repeat_request() const { return should_repeat_request_; }
  // This host has no ranks, and has waited in vain for the job to do without it.
  [[nodiscard]] bool has_idle_wait_expired() const { return has_idle_wait_expired_; }
  // The job stops because it cannot finish without this host.
  [[nodiscard]] bool is_refused() const { return is_refused_; }
  // This host leaves without a statement that the job can finish without it.
  [[nodiscard]] bool is_unreleased() const { return is_unreleased_; }

 private:
  // A recovery repeats a subgroup's stage from the latest mark, so a stage that has ended may need its files again.
  // Only a later stage or loop of the job proves that the program has passed it.
  enum class SubgroupNeed : std::uint8_t {
    kNone,
    kPossible,  // The latest stage has not answered.
    kCertain,   // A stage has had a task that only draining hosts can run.
    kFinal,     // An epoch has ended in one of those states, so no statement releases this host.
  };

  bool update_subgroup_need(const HostCondition& condition, std::uint64_t epoch_id);
  bool request_former_hosts(const Formation& formation, HostCondition& condition);
  RegistrySummary summarize_sets(const Formation& formation);

  SetRegistry* set_registry_;
  MembershipVersion registry_version_;                    // Of the membership that `set_registry_` refers to.
  ReleaseState subgroup_state_ = ReleaseState::kGranted;  // Of the running stages. kPending overrides kUnknown.
  SubgroupNeed subgroup_need_ = SubgroupNeed::kNone;
  // By host set: the membership of the ranks' first refusal.
  std::map<std::uint64_t, MembershipVersion> refusal_versions_;
  std::optional<std::uint64_t> need_epoch_id_;  // Of the job, while there is such a need.
  bool has_had_ranks_ = false;                  // During the drain.
  bool is_awaited_ = false;                     // A coordinator has waited for this host's release.
  bool was_needed_ = false;                     // By the latest statement of any epoch.
  bool should_repeat_request_ = false;
  bool has_idle_wait_expired_ = false;
  bool is_refused_ = false;
  bool is_unreleased_ = false;
};

}  // namespace rankscan::protocol
