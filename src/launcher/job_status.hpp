// Memory that the launcher shares with the agents of its machine, so that they report each failure once and the
// launcher can tell that they run.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string_view>

#include "job/job_options.hpp"
#include "launcher/report_filter.hpp"
#include "protocol/membership/termination_reason.hpp"

namespace rankscan::runtime {

enum class AgentActivity : std::uint8_t {
  kNone,
  kRunning,
  kFlushingOutput,  // The event loop has ended. A slow reader of the ranks' output may block the agent for any time.
};

class JobStatus {
 public:
  // Children that are forked afterwards share the object.
  static std::shared_ptr<JobStatus> create();

  // Prints `message` unless `identifier` has been reported recently.
  void report_once(std::uint64_t identifier, std::string_view message);
  // The first termination with a nonzero status is printed and gives the job's exit status.
  void record_termination(const protocol::TerminationReason& termination);
  void set_terminating() { is_terminating_ = true; }

  void record_agent_activity(int agent_index, AgentActivity activity) { agent_activities_.at(agent_index) = activity; }
  // Resets kRunning, so that the next call shows whether the agent has run since this one.
  AgentActivity take_agent_activity(int agent_index);

  // The job has ended without this agent's host, whose ranks were taken over.
  void dismiss_agent(int agent_index) { dismissed_agents_.at(agent_index) = true; }
  [[nodiscard]] bool is_agent_dismissed(std::size_t agent_index) const { return dismissed_agents_.at(agent_index); }

  [[nodiscard]] int get_exit_status() const { return exit_status_; }

 private:
  ReportFilter filter_;
  std::array<std::atomic<AgentActivity>, kMaxHostCount> agent_activities_{};
  std::array<std::atomic<bool>, kMaxHostCount> dismissed_agents_{};
  std::atomic<int> exit_status_ = 0;
  std::atomic<bool> is_terminating_ = false;  // The user has signalled the job, so its failures are not reported.
};

}  // namespace rankscan::runtime
