#include "protocol/status/status_node.hpp"

#include <utility>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kSecondNs = 1'000'000'000;
constexpr Nanoseconds kCallCountTimeoutNs = 10 * kSecondNs;
constexpr std::size_t kRateSampleCount = 10;  // One a second.

}  // namespace

void StatusNode::observe_host(Nanoseconds now, const std::shared_ptr<const Membership>& membership,
                              const HostActivity& activity, const JobProgress& progress) {
  if (membership != membership_) {
    // A slow host causes timeouts, whose recoveries must not restart its observation.
    const bool has_same_hosts = member_ && membership && membership->hosts == membership_->hosts;
    const SlownessEvidence evidence = has_same_hosts ? member_->detector.get_evidence() : SlownessEvidence();
    membership_ = membership;
    adoption_time_ = now;
    earlier_call_count_ = progress_.call_count;
    has_neighbor_call_count_ = false;
    messages_.clear();
    member_.reset();
    if (const std::optional<int> host = membership ? membership->find_host(activity.host_id) : std::nullopt) {
      const auto host_count = static_cast<int>(membership->hosts.size());
      member_ = Member{*host, {*host, host_count}, {now, *host, *membership, evidence, log_}};
    }
  }
  activity_ = activity;
  if (member_) activity_.round_trip_us = member_->detector.get_round_trip_us();
  update_progress(now, progress);
  // A restarted agent learns the calls of earlier epochs from a neighbor, unless none has seen any.
  is_call_count_known_ |= member_ && activity.phase == HostPhase::kRunning &&
                          (membership->epoch_count <= 1 || membership->hosts.size() == 1 || has_neighbor_call_count_ ||
                           now - adoption_time_ >= kCallCountTimeoutNs);
}

void StatusNode::update_progress(Nanoseconds now, const JobProgress& progress) {
  // A new epoch has no progress until its first report.
  if (!progress.stage.empty() || progress.step_count != 0) {
    // A resumed run does not begin at step 0.
    if (progress.step_count != progress_.step_count || progress.stage != progress_.stage) progress_history_.clear();
    progress_.stage = progress.stage;
    progress_.step_count = progress.step_count;
    progress_.completed_step_count = progress.completed_step_count;
  }
  progress_.wait_description = progress.wait_description;
  progress_.call_count = std::max(progress_.call_count, earlier_call_count_ + progress.call_count);
  if (progress_history_.empty() || now - progress_history_.back().first >= kSecondNs)
    progress_history_.emplace_back(now, progress_);
  if (progress_history_.size() > kRateSampleCount) progress_history_.pop_front();
}

void StatusNode::on_message(Nanoseconds now, const StatusMessage& message) {
  if (!member_ || message.membership_id != membership_->version.id || message.sender < 0 ||
      message.sender >= std::ssize(membership_->hosts))
    return;
  if (const auto* const probe = std::get_if<ActivityProbe>(&message.body)) {
    member_->detector.on_probe(now, *probe);
    earlier_call_count_ = std::max(earlier_call_count_, probe->earlier_call_count);
    has_neighbor_call_count_ |= probe->earlier_call_count > 0;
    if (!probe->is_answer) send_probe(now, message.sender, {true, probe->send_time});
  } else if (const auto* const query = std::get_if<RangeQuery>(&message.body)) {
    member_->collector.on_query(now, message.sender, *query, activity_);
  } else {
    member_->collector.on_reply(message.sender, std::get<RangeReply>(message.body));
  }
}

void StatusNode::send_probe(Nanoseconds now, int host, ActivityProbe probe) {
  probe.activity = activity_;
  probe.earlier_call_count = earlier_call_count_;
  probe.slow_hosts = member_->detector.list_slow_hosts(now);
  messages_.push_back({host, std::move(probe)});
}

std::optional<JobReport> StatusNode::collect_report(Nanoseconds now) {
  if (!member_) return make_local_report(now);
  const auto host_count = static_cast<int>(membership_->hosts.size());
  if (now >= query_expiry_time_) {
    query_id_ = static_cast<std::uint64_t>(now / 1'000'000) * host_count + member_->host;  // Unique in the membership.
    query_expiry_time_ = kNever;
  }
  std::vector<HostActivity> activities = member_->collector.collect(now, {query_id_, host_count}, activity_);
  if (activities.empty()) return std::nullopt;
  query_expiry_time_ = std::min(query_expiry_time_, now + kSecondNs);
  JobReport report = make_local_report(now);
  report.activities = std::move(activities);
  return report;
}

JobReport StatusNode::make_local_report(Nanoseconds now) const {
  JobReport report{.progress = progress_, .activities = {activity_}, .is_call_count_known = is_call_count_known_};
  if (membership_) report.membership = *membership_;
  report.membership.key_salt = {};
  report.membership.policy = report.membership.policy.make_successor(now - adoption_time_);
  if (member_) report.slow_hosts = member_->detector.list_slow_hosts(now);
  if (progress_history_.empty() || now <= progress_history_.front().first) return report;
  const auto compute_rate = [&](std::uint64_t JobProgress::*count) {
    const auto& [start_time, start] = progress_history_.front();
    return static_cast<double>(progress_.*count - std::min(start.*count, progress_.*count)) * kSecondNs /
           static_cast<double>(now - start_time);
  };
  report.progress.calls_per_second = compute_rate(&JobProgress::call_count);
  report.progress.steps_per_second = compute_rate(&JobProgress::completed_step_count);
  return report;
}

std::vector<StatusNode::Transmission> StatusNode::on_tick(Nanoseconds now) {
  std::vector<Transmission> transmissions;
  if (!member_) return transmissions;
  if (const std::optional<int> neighbor = member_->detector.on_tick(now, activity_, progress_.completed_step_count))
    send_probe(now, *neighbor, {false, now});
  member_->collector.on_tick(now, messages_);
  for (OutgoingStatus& message : std::exchange(messages_, {})) {
    transmissions.push_back(
        {membership_->hosts[message.host].address, {membership_->version.id, member_->host, std::move(message.body)}});
  }
  return transmissions;
}

Nanoseconds StatusNode::get_next_deadline() const {
  return member_ ? std::min(member_->collector.get_next_deadline(), member_->detector.get_next_deadline()) : kNever;
}

}  // namespace rankscan::protocol
