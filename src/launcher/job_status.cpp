#include "launcher/job_status.hpp"

#include <sys/mman.h>

#include "system/diagnostic.hpp"
#include "system/process_info.hpp"
#include "system/system_error.hpp"

namespace rankscan::runtime {

std::shared_ptr<JobStatus> JobStatus::create() {
  void* const memory = ::mmap(nullptr, sizeof(JobStatus), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) check_system_call(-1, "map the launcher's shared memory");
  return {new (memory) JobStatus, [](JobStatus* job_status) { ::munmap(job_status, sizeof(JobStatus)); }};
}

void JobStatus::report_once(std::uint64_t identifier, std::string_view message) {
  if (filter_.record_report(identifier) && !is_terminating_) print_diagnostic(message);
}

void JobStatus::record_termination(const protocol::TerminationReason& termination) {
  int expected_status = 0;
  if (termination.exit_status != 0 && exit_status_.compare_exchange_strong(expected_status, termination.exit_status) &&
      !is_terminating_) {
    print_diagnostic("the job failed: " + termination.message);
  }
}

AgentActivity JobStatus::take_agent_activity(int agent_index) {
  AgentActivity activity = AgentActivity::kRunning;
  agent_activities_.at(agent_index).compare_exchange_strong(activity, AgentActivity::kNone);
  return activity;
}

}  // namespace rankscan::runtime
