// One host's side of the release that a drain needs: it reports its ranks' statement, limits the wait for it, and
// derives whether the job may still need this host's disk. A state machine without I/O or clocks.
#pragma once

#include <atomic>

#include "protocol/membership/hosted_communicator.hpp"

namespace rankscan::protocol {

class ReleaseTracker {
 public:
  // See FormationOptions::subgroup_set_flag.
  explicit ReleaseTracker(std::atomic<bool>* subgroup_set_flag)
      : subgroup_set_flag_(subgroup_set_flag),
        has_subgroup_input_(subgroup_set_flag != nullptr && *subgroup_set_flag) {}

  void observe_subgroup(const EpochDriver& epoch, bool is_draining);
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
  std::atomic<bool>* subgroup_set_flag_;
  // A subgroup's data set, or the files of its stage. The statement of the job's communicator does not cover them.
  bool has_subgroup_input_;
  bool are_data_sets_ignored_ = false;  // By the latest release: all ranks that knew of this host's sets have died.
  bool has_had_ranks_ = false;          // During the drain.
  bool is_awaited_ = false;             // A coordinator has waited for this host's release.
  bool was_needed_ = false;             // By the latest statement of any epoch.
  bool should_repeat_request_ = false;
  bool has_idle_wait_expired_ = false;
  bool is_refused_ = false;
  bool is_unreleased_ = false;
};

}  // namespace rankscan::protocol
