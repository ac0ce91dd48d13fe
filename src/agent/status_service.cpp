#include "agent/status_service.hpp"

#include <sodium.h>

#include <cstdlib>

#include "agent/epoch_resources.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::agent {
namespace {

// If it is set, the agent logs each comparison of its host with the neighbors.
constexpr const char* kLoadLogVariable = "RANKSCAN_LOG_LOAD";

}  // namespace

using protocol::HostPhase;

StatusService::StatusService(const AgentOptions& options, AgentSocket& socket, protocol::AgentCore& core)
    : options_(options),
      socket_(socket),
      core_(core),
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
  if (response.report) complete_report(*response.report);
  socket_.send(source, response);
}

// Until the hosts have agreed on the job's end, a fault can lose the request. A host that is in no job stops at once.
void StatusService::confirm_stop_requests(Nanoseconds now) {
  constexpr int kCopyCount = 4;  // The agent may exit before the client could ask again.
  const protocol::Formation& formation = job_.get_formation();
  protocol::StopResult result = protocol::StopResult::kJobEnded;
  if (!formation.has_job_ended()) {
    if (formation.get_membership() && options_.host_count != 0) return;
    result = formation.get_membership() ? protocol::StopResult::kPublished : protocol::StopResult::kNoJob;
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
  complete_report(report);
  return report;
}

// The node has the latest placement, after which the idle hosts may have changed.
void StatusService::complete_report(protocol::JobReport& report) const {
  const protocol::Formation& formation = job_.get_formation();
  report.rank_count = options_.job.rank_count;
  report.is_voter = formation.is_voter();
  // A spare does not learn of an epoch's failure.
  const bool has_running_epoch =
      formation.is_spare() ? report.membership.epoch_count > 0 : core_.get_condition().is_epoch_running;
  report.is_running = has_running_epoch && report.activities.at(0).phase != HostPhase::kEnding;
  if (formation.get_membership()) report.membership.idle_hosts = formation.get_membership()->idle_hosts;
}

}  // namespace rankscan::agent
