// The safety properties of all jobs that run on one set of machines. A violation throws.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <stdexcept>

#include "protocol/membership/durable_state.hpp"

namespace rankscan::protocol {

inline void check_property(bool is_satisfied, const char* property) {
  if (!is_satisfied) throw std::logic_error(std::string("violated: ") + property);
}

// The protocol's one limit: hosts of which none remembered a running job have started a second one.
struct StatelessRestart : std::runtime_error {
  StatelessRestart() : std::runtime_error("hosts without any state have started a second job") {}
};

// The rule of JobSettings::needs_node_majority, written independently of Membership::has_required_node_ranks.
bool has_node_majority_if_needed(const Membership& membership);

class JobChecker {
 public:
  struct JobRecord {
    const Membership* first_membership = nullptr;
    std::map<std::uint64_t, const Membership*> memberships;  // By generation.
    const Membership* stepped_epoch = nullptr;
    Nanoseconds step_time = 0;  // Of the latest completed call.
    std::set<int> completed_ranks;
    Nanoseconds completion_time = kNever;                            // When completed_ranks had all.
    std::map<std::uint64_t, std::vector<CopyTable>> stored_outputs;  // By output_id: the copies of each commit.
    std::set<std::uint64_t> returned_output_ids;
    std::optional<JobOutcome> outcome;
    Nanoseconds outcome_time = kNever;  // When the first host learned it.
    std::size_t index = 0;              // In the order in which the jobs started.
  };

  explicit JobChecker(int rank_count) : rank_count_(rank_count) {}

  // `state` is what the agent has loaded.
  void record_agent(Nanoseconds now, std::uint64_t launcher_id, std::uint64_t incarnation, const DurableState& state);
  // Once for each version of a job's membership, which outlives this object.
  void record_membership(const Membership& membership);
  // `state` has reached a host's disk.
  void record_store(const DurableState& state);
  void record_step(Nanoseconds now, const Membership& epoch);
  void record_rank_completion(Nanoseconds now, std::uint64_t job_id, int rank);
  void record_present_disk(Nanoseconds now, const StorageHost& disk) {
    presence_times_[{disk.launcher_id, disk.disk_id}] = now;
  }
  // A loop has committed the copies of `report`, and returns once the job has accepted any such report.
  void record_stored_output(std::uint64_t job_id, const OutputReport& report) {
    jobs_.at(job_id).stored_outputs[report.output_id].push_back(report.copies);
  }
  void record_returned_loop(std::uint64_t job_id, std::uint64_t output_id) {
    jobs_.at(job_id).returned_output_ids.insert(output_id);
  }
  // An agent of the launcher has learned the agreed outcome.
  void record_outcome(Nanoseconds now, std::uint64_t launcher_id, std::uint64_t job_id, const JobOutcome& outcome);

  [[nodiscard]] const std::map<std::uint64_t, JobRecord>& get_jobs() const { return jobs_; }
  // That of the latest completed call of any job, or null.
  [[nodiscard]] const Membership* get_stepped_epoch() const { return stepped_epoch_; }

 private:
  [[nodiscard]] bool has_started_without_state(const JobRecord& later_job, const JobRecord& earlier_job) const;

  [[nodiscard]] bool has_outlived_work(const JobRecord& job, const CopyTable& copies) const;

  int rank_count_;
  // By launcher and disk: of the latest tick at which that launcher had that disk.
  std::map<std::pair<std::uint64_t, std::uint64_t>, Nanoseconds> presence_times_;
  std::map<std::uint64_t, JobRecord> jobs_;
  std::map<std::uint64_t, Nanoseconds> launch_times_;      // By launcher.
  std::map<std::uint64_t, std::uint64_t> loaded_job_ids_;  // By incarnation.
  std::map<std::uint64_t, std::uint64_t> stored_job_ids_;  // By incarnation: the job in which a stored state may vote.
  const Membership* stepped_epoch_ = nullptr;
};

}  // namespace rankscan::protocol
