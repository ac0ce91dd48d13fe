#include "agent/monitoring/status_reporter.hpp"

#include "agent/monitoring/job_report.hpp"

namespace rankscan::agent {

void StatusReporter::publish_report(Nanoseconds now, protocol::JobReport report) {
  constexpr Nanoseconds kWarningIntervalNs = 60'000'000'000;
  constexpr Nanoseconds kMetricsIntervalNs = 25'000'000;
  constexpr Nanoseconds kLogIntervalNs = 200'000'000;
  report_time_ = now + (metrics_listener_ ? kMetricsIntervalNs : kLogIntervalNs);
  std::erase_if(warning_times_, [now](const auto& entry) { return now - entry.second >= kWarningIntervalNs; });
  for (const protocol::SlowHost& host : report.slow_hosts) {
    if (!warning_times_.emplace(host.activity.host_id, now).second) continue;
    // The agents of virtual nodes share a clock, so they choose one identifier.
    job_status_.report_once((now / kWarningIntervalNs + 1) << 32U | host.activity.host_id,
                            "warning: " + describe_slow_host(host));
  }
  if (metrics_server_) {
    metrics_server_->set_report(std::move(report));
  } else if (metrics_listener_) {
    metrics_server_.emplace(*metrics_listener_, std::move(report));
  }
}

}  // namespace rankscan::agent
