#include "agent/monitoring/status_service.hpp"

#include <sodium.h>

#include <cstdlib>
#include <set>

#include "agent/epoch_resources.hpp"
#include "base/index_ranges.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::agent {
namespace {

// If it is set, the agent logs each comparison of its host with the neighbors.
constexpr const char* kLoadLogVariable = "RANKSCAN_LOG_LOAD";
// As for a host that does not answer `rankscan status`.
constexpr Nanoseconds kMinReportedSilenceNs = 1'000'000'000;

std::string describe_silent_hosts(const std::vector<int>& host_ids) {
  if (host_ids.empty()) return {};
  return format_index_list("host", normalize_indices(host_ids)) +
         (host_ids.size() == 1 ? ", which does not answer" : ", which do not answer");
}

std::vector<int> list_unreported_hosts(const protocol::JobReport& report) {
  std::set<int> host_ids;
  for (const protocol::Peer& host : report.membership.hosts) host_ids.insert(host.host_id);
  for (const protocol::HostActivity& activity : report.activities) host_ids.erase(activity.host_id);
  return {host_ids.begin(), host_ids.end()};
}

// The ranks that poll for an idle host's answer are the last in each call, and their hosts seem busy.
void report_notice_wait(protocol::JobReport& report) {
  std::set<int> host_ids;
  for (const protocol::HostActivity& activity : report.activities) host_ids.insert(activity.awaited_idle_host_id);
  host_ids.erase(-1);
  if (host_ids.empty()) return;
  report.progress.wait_description = describe_notice_wait({host_ids.begin(), host_ids.end()});
  report.slow_hosts.clear();
  for (protocol::HostActivity& activity : report.activities) activity.late_rank = -1;
}

}  // namespace

using protocol::HostPhase;

StatusService::StatusService(const AgentOptions& options, AgentSocket& socket, protocol::AgentCore& core,
                             const NoticeService& notices)
    : options_(options),
      socket_(socket),
      core_(core),
      notices_(notices),
      job_(core.get_job()),
      node_(std::getenv(kLoadLogVariable) != nullptr ? print_diagnostic : protocol::ComparisonLog()) {}

void StatusService::observe_host(Nanoseconds now) {
  const auto& membership = job_.get_formation().get_placement();
  const auto* const resources = static_cast<const EpochResources*>(job_.get_epoch());
  protocol::HostActivity activity;
  performance_ = {};
  if (resources != nullptr && job_.get_epoch_membership() == membership.get()) {
    activity = resources->describe_activity();
    performance_.busy_percent = activity.busy_percent;
    performance_.progress = resources->get_epoch()->get_control().read_job_progress();
  }
  activity.host_id = job_.get_formation().get_self().host_id;
  activity.awaited_idle_host_id = notices_.find_awaited_host(now).value_or(-1);
  if (job_.get_termination() || core_.get_job_action() == protocol::JobAction::kStop) {
    activity.phase = HostPhase::kEnding;
  } else if (core_.get_condition().is_draining) {
    activity.phase = HostPhase::kDraining;
  } else if (job_.get_formation().is_spare()) {
    activity.phase = HostPhase::kSpare;
  } else if (resources != nullptr && !resources->is_frozen()) {
    activity.phase = HostPhase::kRunning;
  } else {
    activity.phase = membership && membership->epoch_count > 0 ? HostPhase::kRecovering : HostPhase::kStarting;
  }
  node_.observe_host(now, membership, activity, performance_.progress);
}

// In a recovery the coordinator tells all hosts. Before that, only the neighbors of a silent host know of it.
std::string StatusService::describe_awaited_hosts(Nanoseconds now) const {
  const protocol::Formation& formation = job_.get_formation();
  if (formation.is_spare()) return {};
  if (job_.is_waiting() || formation.is_any_host_waiting()) return formation.describe_missing_hosts();
  const protocol::EpochDriver* const epoch = job_.get_epoch();
  if (epoch == nullptr || job_.get_termination()) return {};
  std::vector<int> host_ids;
  const protocol::FailureDetector& detector = epoch->get_detector();
  for (const int host : detector.list_silent_hosts(now)) {
    if (now - detector.get_receive_time(host) >= kMinReportedSilenceNs)
      host_ids.push_back(job_.get_epoch_membership()->hosts[host].host_id);
  }
  return describe_silent_hosts(host_ids);
}

void StatusService::on_request(Nanoseconds now, const protocol::Address& source,
                               const protocol::StatusRequest& request) {
  protocol::StatusResponse response{request.request_id};
  static_assert(sizeof response.token == crypto_shorthash_BYTES);
  ::crypto_shorthash(reinterpret_cast<unsigned char*>(&response.token), reinterpret_cast<const unsigned char*>(&source),
                     sizeof source, token_key_.data());
  observe_host(now);
  // The token key is this agent's own, so a recorded request cannot stop a later job.
  if (request.token == response.token && request.should_stop) {
    core_.request_stop(now);
    stop_responses_[request.request_id] = {source, response};
  } else if (request.token == response.token) {
    response.report = node_.collect_report(now);
  }
  if (response.report) complete_report(now, *response.report);
  if (response.report && response.report->progress.wait_description.empty() && !job_.get_formation().is_spare()) {
    response.report->progress.wait_description = describe_silent_hosts(list_unreported_hosts(*response.report));
  }
  socket_.send(source, response);
}

// Until the hosts have agreed on the job's end, a fault can lose the request. A host that is in no job stops at once.
void StatusService::confirm_stop_requests(Nanoseconds now) {
  constexpr int kCopyCount = 4;  // The agent may exit before the client could ask again.
  const protocol::Formation& formation = job_.get_formation();
  protocol::StopResult result = protocol::StopResult::kJobEnded;
  if (!formation.has_job_ended()) {
    if (formation.get_membership() && options_.host_count != 0) return;
    result = formation.get_membership()          ? protocol::StopResult::kPublished
             : options_.durable_state.membership ? protocol::StopResult::kNotRejoined
                                                 : protocol::StopResult::kNoJob;
  }
  for (auto& [request_id, entry] : std::exchange(stop_responses_, {})) {
    auto& [client, response] = entry;
    response.report = protocol::JobReport{.activities = node_.make_local_report(now).activities};
    response.stop_result = result;
    for (int copy = 0; copy < kCopyCount; ++copy) socket_.send(client, response);
  }
}

void StatusService::on_tick(Nanoseconds now) {
  observe_host(now);
  confirm_stop_requests(now);
  for (const auto& [destination, message] : node_.on_tick(now)) socket_.send(destination, message);
  if (const auto* const detector = node_.get_detector()) {
    performance_.slow_hosts = detector->list_known_slow_hosts(now);
    performance_.suspected_cause = detector->get_evidence().get_suspected_cause();
  }
  core_.observe_performance(now, performance_);
}

protocol::JobReport StatusService::make_local_report(Nanoseconds now) const {
  protocol::JobReport report = node_.make_local_report(now);
  complete_report(now, report);
  return report;
}

// The node has the latest placement, after which the idle hosts may have changed.
void StatusService::complete_report(Nanoseconds now, protocol::JobReport& report) const {
  const protocol::Formation& formation = job_.get_formation();
  report.rank_count = options_.job.rank_count;
  report.is_voter = formation.is_voter();
  report_notice_wait(report);
  if (std::string hosts = describe_awaited_hosts(now); !hosts.empty())
    report.progress.wait_description = std::move(hosts);
  // A spare does not learn of an epoch's failure.
  const bool has_running_epoch =
      formation.is_spare() ? report.membership.epoch_count > 0 : core_.get_condition().is_epoch_running;
  report.is_running = has_running_epoch && report.activities.at(0).phase != HostPhase::kEnding;
  if (formation.get_membership()) report.membership.idle_hosts = formation.get_membership()->idle_hosts;
}

}  // namespace rankscan::agent
