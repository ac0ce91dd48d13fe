// Memory that the launcher shares with the agents of its machine, so that they report each failure once, and the
// launcher can tell that they run and how the job has ended.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string_view>

#include "agent/supervisor/report_filter.hpp"
#include "agent/supervisor/shared_text.hpp"
#include "job/job_options.hpp"
#include "protocol/termination/job_outcome.hpp"
#include "protocol/termination/launcher_result.hpp"
#include "protocol/termination/termination_reason.hpp"

namespace rankscan::agent {

enum class AgentActivity : std::uint8_t {
  kNone,
  kRunning,
  kFlushingOutput,  // The event loop has ended. A slow reader of the ranks' output may block the agent for any time.
};

class JobStatus {
 public:
  // Children that are forked afterwards share the object.
  static std::shared_ptr<JobStatus> create();

  // Prints `message` unless `identifier` has been reported recently, or a termination signal has been recorded.
  void report_once(std::uint64_t identifier, std::string_view message);
  void report_once_despite_signal(std::uint64_t identifier, std::string_view message);
  // Keeps the first termination with a nonzero status. Only the outcome shows whether the job has failed with it.
  void record_termination(const protocol::TerminationReason& termination);
  // Such as lost output of this machine's ranks. The launcher then fails even if the job is complete.
  void record_local_failure(const std::string& message);
  void record_agreed_outcome(const protocol::JobOutcome& outcome);
  // A signal, or a stop of the job, is ending all agents of this machine. Later failures are not printed.
  void record_termination_signal(int signal);
  // The next four are for --nodes. See LauncherResult.
  void record_departure(std::string_view message) { departure_.store_first_text(message); }
  void record_missed_end(std::string_view message) { missed_end_.store_first_text(message); }
  void record_refused_drain() { is_drain_refused_ = true; }
  void record_membership() { has_joined_job_ = true; }

  void record_agent_activity(int agent_index, AgentActivity activity) { agent_activities_.at(agent_index) = activity; }
  // Resets kRunning, so that the next call shows whether the agent has run since this one.
  AgentActivity take_agent_activity(int agent_index);

  // The agent has recorded its result and relayed all output, and exits next.
  void record_agent_finish(std::size_t agent_index) { finished_agents_.at(agent_index) = true; }
  [[nodiscard]] bool has_agent_finished(std::size_t agent_index) const { return finished_agents_.at(agent_index); }

  // The job has ended without this agent's host, whose ranks were taken over.
  void dismiss_agent(int agent_index) { dismissed_agents_.at(agent_index) = true; }
  [[nodiscard]] bool is_agent_dismissed(std::size_t agent_index) const { return dismissed_agents_.at(agent_index); }

  // Keeps the greatest of all agents, also across their restarts.
  void record_relocation(Relocation relocation);
  [[nodiscard]] const std::atomic<Relocation>& get_relocation() const { return relocation_; }

  [[nodiscard]] bool has_failure() const { return failure_status_ != 0; }
  [[nodiscard]] bool has_agreed_outcome() const { return agreed_status_ != kNoOutcome; }
  // The first that was recorded, or 0.
  [[nodiscard]] int get_termination_signal() const { return termination_signal_; }
  [[nodiscard]] protocol::LauncherResult get_result() const;

 private:
  static constexpr int kNoOutcome = -1;

  ReportFilter filter_;
  std::array<std::atomic<AgentActivity>, job::kMaxHostCount> agent_activities_{};
  std::array<std::atomic<bool>, job::kMaxHostCount> dismissed_agents_{};
  std::array<std::atomic<bool>, job::kMaxHostCount> finished_agents_{};
  std::atomic<Relocation> relocation_ = Relocation::kUnknown;
  std::atomic<int> agreed_status_ = kNoOutcome;
  std::atomic<int> failure_status_ = 0;
  std::atomic<int> termination_signal_ = 0;
  std::atomic<bool> is_drain_refused_ = false;
  std::atomic<bool> has_joined_job_ = false;
  std::atomic<protocol::OutcomeKind> agreed_kind_ = protocol::OutcomeKind::kFailed;
  SharedText agreed_message_;
  SharedText failure_;
  SharedText local_failure_;
  SharedText departure_;
  SharedText missed_end_;
};

}  // namespace rankscan::agent
