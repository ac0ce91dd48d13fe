// Keeps a host's DurableState, stores it after each change, and derives from it whether the host may vote.
#pragma once

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

class DurableRecord {
 public:
  // `options` outlives this object. The record of a sub-communicator starts empty, and is never stored.
  explicit DurableRecord(const FormationOptions& options);

  // Keeps the promise and the accepted proposal only if `membership` is the stored one.
  void set_membership(const Membership& membership);
  void set_promise(const Ballot& ballot);
  // Under the promised ballot.
  void accept_proposal(const MembershipUpdate& proposal);
  void add_ended_job(const EndedJob& job);
  // For a host without a membership, at the request of the rendezvous host.
  void add_retirement(const Retirement& retirement);
  // Does nothing unless the state has changed since the last call.
  void store_state();
  // Makes store_state repeat a failed attempt, at most once a second.
  void schedule_retry(Nanoseconds now);

  [[nodiscard]] const DurableState& get_state() const { return state_; }
  // The greatest of this agent's latest stores.
  [[nodiscard]] StoreLatency get_store_latency() const { return std::ranges::max(store_latencies_); }
  // In the stored membership.
  [[nodiscard]] bool is_voter() const { return has_vote_ && is_stored_; }
  // Whether `peer` is this agent, or an earlier one of which the state has every vote.
  [[nodiscard]] bool is_own_agent(const Peer& peer) const;
  // Whether `membership` gives this host's identifier to another host, after one of its job has listed this host.
  [[nodiscard]] bool is_displaced(const Membership& membership) const;
  [[nodiscard]] bool has_retired(std::uint64_t job_id, std::uint64_t generation) const;
  // Null unless the host has joined this job last, and does not know that it has ended.
  [[nodiscard]] const Membership* find_membership(std::uint64_t job_id) const;
  // Returns nullopt if the rendezvous host needs to know nothing.
  [[nodiscard]] std::optional<HostHistory> make_history(const std::vector<JobInquiry>& inquiries) const;

 private:
  void update_incarnations(const Membership& membership);

  const FormationOptions& options_;
  DurableState state_;
  bool has_changed_ = true;
  bool is_stored_ = true;  // The latest attempt succeeded.
  Nanoseconds retry_time_ = 0;
  std::array<StoreLatency, 8> store_latencies_{};  // A ring buffer.
  std::size_t store_count_ = 0;
  bool has_vote_ = false;
};

}  // namespace rankscan::protocol
