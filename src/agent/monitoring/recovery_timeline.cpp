#include "agent/monitoring/recovery_timeline.hpp"

#include <fmt/format.h>

namespace rankscan::agent {

std::optional<std::string> RecoveryTimeline::observe_job(Nanoseconds now, const protocol::HostedCommunicator& job) {
  if (!has_started_) return observe_start(now, job);
  if (job.has_result() || job.get_formation().get_declared_outcome()) return observe_end(now, job);
  is_ending_ = false;  // A host whose ranks have exited can get further ones.
  const protocol::EpochDriver* const epoch = job.get_epoch();
  if (epoch == nullptr) failed_epoch_id_ = 0;
  if (epoch == nullptr || (failed_epoch_id_ == 0 && !epoch->is_frozen())) return std::nullopt;
  if (failed_epoch_id_ == 0) begin_recovery(now, job);

  const protocol::Formation& formation = job.get_formation();
  const protocol::Membership& placement = *formation.get_placement();
  if (std::exchange(placement_version_, placement.version) != placement.version) recorded_events_.clear();
  if (job.get_epoch_membership()->version.id == failed_epoch_id_) {
    if (!placement.has_epoch()) record_event(now, "ranks moved");
    if (placement.has_epoch() && epoch->get_decision()) record_event(now, "failure agreed");
    if (formation.has_offer()) record_event(now, "local ranks ready");
    if (formation.has_stored_promise()) record_event(now, "promise stored");
    if (formation.has_proposal()) record_event(now, "proposal received");
    return std::nullopt;
  }
  record_event(now, "epoch agreed");
  if (!formation.is_started()) return std::nullopt;
  record_event(now, "epoch started");
  failed_epoch_id_ = 0;
  return fmt::format("recovery {} on host {}: {}", job.get_epoch_membership()->epoch_count - 1,
                     formation.get_self().host_id, fmt::join(entries_, ", "));
}

std::optional<std::string> RecoveryTimeline::observe_start(Nanoseconds now, const protocol::HostedCommunicator& job) {
  const protocol::Formation& formation = job.get_formation();
  if (formation.has_offer()) record_event(now, "local ranks ready");
  if (formation.get_contact_time()) record_event(now, "first contact");
  if (formation.get_membership()) record_event(now, "job joined");
  if (job.get_epoch() == nullptr) return std::nullopt;
  record_event(now, "epoch agreed");
  if (!formation.is_started()) return std::nullopt;
  record_event(now, "epoch started");
  has_started_ = true;
  return fmt::format("start on host {}: {}", formation.get_self().host_id, fmt::join(entries_, ", "));
}

std::optional<std::string> RecoveryTimeline::observe_end(Nanoseconds now, const protocol::HostedCommunicator& job) {
  const protocol::Formation& formation = job.get_formation();
  if (!std::exchange(is_ending_, true)) begin_phase(now);
  if (formation.get_declared_outcome()) record_event(now, "outcome declared");
  if (formation.is_declaration_replicated()) record_event(now, "declaration stored");
  if (job.has_result()) record_event(now, "local ranks exited");
  if (formation.has_proposal()) record_event(now, "proposal received");
  if (formation.has_job_ended()) record_event(now, "outcome agreed");
  if (!formation.is_released() || recorded_events_.contains("released")) return std::nullopt;
  record_event(now, "released");
  return fmt::format("end on host {}: {}", formation.get_self().host_id, fmt::join(entries_, ", "));
}

void RecoveryTimeline::begin_phase(Nanoseconds now) {
  begin_time_ = now;
  recorded_events_.clear();
  entries_.clear();
}

void RecoveryTimeline::begin_recovery(Nanoseconds now, const protocol::HostedCommunicator& job) {
  failed_epoch_id_ = job.get_epoch_membership()->version.id;
  begin_phase(now);
  const protocol::FailureDetector& detector = job.get_epoch()->get_detector();
  for (const int host : detector.list_silent_hosts(now)) {
    record_event(detector.get_receive_time(host), "last heartbeat of a silent neighbor");
  }
  record_event(now, "epoch failed");
}

void RecoveryTimeline::record_event(Nanoseconds time, std::string_view event) {
  if (!recorded_events_.insert(event).second) return;
  entries_.push_back(fmt::format("{} at {} ms", event, (time - begin_time_) / 1'000'000));
}

}  // namespace rankscan::agent
