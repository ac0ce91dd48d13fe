// Passes the agent's view of the job to the metrics endpoint, and logs slow hosts.
#pragma once

#include <map>

#include "agent/monitoring/metrics_server.hpp"
#include "agent/supervisor/job_status.hpp"

namespace rankscan::agent {

class StatusReporter {
 public:
  explicit StatusReporter(JobStatus& job_status) : job_status_(job_status) {}

  // `listener` outlives the reporter. It is served from the next report on.
  void serve_metrics(int listener) { metrics_listener_ = listener; }
  // A report needs no timer of its own: the agent wakes often enough for its samples of the host.
  [[nodiscard]] bool is_report_due(Nanoseconds now) const { return now >= report_time_; }
  void publish_report(Nanoseconds now, protocol::JobReport report);

 private:
  JobStatus& job_status_;
  Nanoseconds report_time_ = 0;
  std::optional<int> metrics_listener_;
  std::optional<MetricsServer> metrics_server_;
  std::map<int, Nanoseconds> warning_times_;  // By host.
};

}  // namespace rankscan::agent
