// The messages by which agents find slow hosts, and collect the status of the whole job for `rankscan status`.
#pragma once

#include "context/stage_work.hpp"
#include "protocol/membership/membership.hpp"
#include "protocol/status/host_load.hpp"
#include "protocol/status/job_progress.hpp"

namespace rankscan::protocol {

enum class HostPhase : std::uint8_t { kSilent, kStarting, kRunning, kRecovering, kEnding, kDraining, kSpare };

// What a host has measured about itself.
struct HostActivity {
  int host_id = 0;
  HostPhase phase = HostPhase::kSilent;
  std::uint8_t busy_percent = 0;    // Of the last seconds, in which it was not waiting for other hosts.
  std::uint32_t round_trip_us = 0;  // The least of the latest few, to different neighbors.
  int late_rank = -1;               // The rank that was last most often, if that cost a noticeable time.
  std::uint8_t late_percent = 0;
  HostLoad load;
  std::uint8_t stolen_percent = 0;  // The greatest share of its processor time that a hypervisor has taken lately.
  bool is_in_stage = false;
  StageWork stage_work{};         // Only in a stage. It is not optional, because Packed needs rows of one size.
  int awaited_idle_host_id = -1;  // The ranks wait for this host's answer to a notice.

  static auto get_fields(auto& self) {
    return std::tie(self.host_id, self.phase, self.busy_percent, self.round_trip_us, self.late_rank, self.late_percent,
                    self.load, self.stolen_percent, self.is_in_stage, self.stage_work, self.awaited_idle_host_id);
  }
};

enum class SlowCause : std::uint8_t { kCompute, kNetwork, kDisk };

inline std::string_view get_cause_name(SlowCause cause) {
  constexpr std::array<std::string_view, 3> kNames = {"compute", "network", "disk"};
  return kNames.at(static_cast<std::size_t>(cause));
}

// A host's finding that it is much slower than its neighbors.
struct SlowHost {
  HostActivity activity;
  SlowCause cause = SlowCause::kCompute;
  std::uint16_t slowdown_percent = 0;  // The time of a step, relative to the estimate without this host.
  bool is_recurring = false;           // See SlownessEvidence.
  Nanoseconds age_ns = 0;
  Nanoseconds duration_ns = 0;  // Of the slowness, when it was found.

  static auto get_fields(auto& self) {
    return std::tie(self.activity, self.cause, self.slowdown_percent, self.is_recurring, self.age_ns, self.duration_ns);
  }
};

// Between neighbors of the overlay. The receiver answers with its own.
struct ActivityProbe {
  bool is_answer = false;
  Nanoseconds send_time = 0;  // An answer repeats it.
  HostActivity activity;
  std::uint64_t earlier_call_count = 0;  // Of earlier epochs, which a restarted agent has not seen.
  std::vector<SlowHost> slow_hosts;

  static auto get_fields(auto& self) {
    return std::tie(self.is_answer, self.send_time, self.activity, self.earlier_call_count, self.slow_hosts);
  }
};

// Asks for the activities of `host_count` consecutive hosts, beginning with the receiver. It is repeated until a
// complete reply arrives.
struct RangeQuery {
  std::uint64_t query_id = 0;
  int host_count = 0;

  static auto get_fields(auto& self) { return std::tie(self.query_id, self.host_count); }
};

struct RangeReply {
  std::uint64_t query_id = 0;
  std::vector<HostActivity> activities;  // Without silent hosts. Empty while the sender is still collecting.

  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.query_id), std::tuple(Packed(self.activities)));
  }
};

// Between the hosts of one membership. Answers go to the membership's address of `sender`, so a replayed message cannot
// direct them elsewhere.
struct StatusMessage {
  std::uint64_t membership_id = 0;
  int sender = 0;  // An index into the membership's hosts.
  std::variant<ActivityProbe, RangeQuery, RangeReply> body;

  static auto get_fields(auto& self) { return std::tie(self.membership_id, self.sender, self.body); }
};

// A client repeats it until it has a report. It first gets a token for its address, so a replayed request cannot direct
// a large reply at a third party.
struct StatusRequest {
  std::uint64_t request_id = 0;
  std::uint64_t token = 0;
  bool should_stop = false;  // `rankscan stop`. A response with a report ends the command.

  static auto get_fields(auto& self) { return std::tie(self.request_id, self.token, self.should_stop); }
};

struct JobReport {
  int rank_count = 0;
  // Without its key salt, and without hosts before the rendezvous. The durations of its policy count from the report.
  Membership membership;
  bool is_voter = false;  // The answering host.
  JobProgress progress;
  std::vector<HostActivity> activities;  // The answering host's is the first.
  std::vector<SlowHost> slow_hosts;
  bool is_running = false;           // The job's latest epoch has not failed, as far as the answering host knows.
  bool is_call_count_known = false;  // progress.call_count includes the epochs before this agent's start.

  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.rank_count, self.membership, self.is_voter, self.progress, self.slow_hosts,
                                   self.is_running, self.is_call_count_known),
                          std::tuple(Packed(self.activities)));
  }
};

enum class StopResult : std::uint8_t {
  kNoJob,      // The host had joined no job, and stops.
  kPublished,  // Under another launcher. Only the ranks can end the job, and it cannot continue without this agent.
  kJobEnded,
  kNotRejoined,  // The host stops, but its state file has a job that may still run without it.
};

struct StatusResponse {
  std::uint64_t request_id = 0;
  std::uint64_t token = 0;
  std::optional<JobReport> report;
  StopResult stop_result = StopResult::kNoJob;  // With the report for a stop request.

  static auto get_fields(auto& self) { return std::tie(self.request_id, self.token, self.report, self.stop_result); }
};

struct OutgoingStatus {
  int host = 0;
  decltype(StatusMessage::body) body;
};

}  // namespace rankscan::protocol
