#include "protocol/membership/formation_coordinator.hpp"

#include <fmt/format.h>

#include "protocol/membership/membership_builder.hpp"

namespace rankscan::protocol {

FormationCoordinator::FormationCoordinator(Nanoseconds now, Nanoseconds start_time, const FormationOptions& options,
                                           const Membership& membership, Nanoseconds adoption_time)
    : options_(options),
      membership_(membership),
      start_time_(start_time),
      hosts_(membership.hosts.size()),
      poll_timer_(options.get_poll_interval(), options.get_max_poll_interval()),
      policy_(options, membership, adoption_time) {
  poll_timer_.restart(now);
}

void FormationCoordinator::on_status(Nanoseconds now, const HostStatus& status) {
  Entry* entry = nullptr;
  if (const std::optional<int> host = membership_.find_host(status.peer.host_id)) {
    std::optional<Entry>& slot =
        membership_.find_member(status.peer) ? hosts_[*host].member : hosts_[*host].replacement;
    entry = slot ? &*slot : &slot.emplace(Entry{});
  } else {
    entry = &spares_[status.peer.host_id];
  }
  if (entry->status.peer.incarnation == status.peer.incarnation && status.sequence <= entry->status.sequence) return;
  *entry = {status, now};
  has_new_status_ = true;
}

template <typename Predicate>
bool FormationCoordinator::has_majority(Predicate has_voted) const {
  const auto has_member_voted = [&](const HostEntries& host) { return host.member && has_voted(*host.member); };
  return 2 * std::ranges::count_if(hosts_, has_member_voted) +
             (has_member_voted(hosts_[membership_.tie_breaker]) ? 1 : 0) >
         std::ssize(hosts_);
}

template <typename Predicate>
bool FormationCoordinator::has_quorum(Predicate has_voted) const {
  return has_majority(has_voted) || std::ranges::all_of(hosts_, [&](const HostEntries& host) {
           return (host.member && has_voted(*host.member)) || (host.replacement && has_voted(*host.replacement));
         });
}

bool FormationCoordinator::is_recent(Nanoseconds now, const Entry& entry) const {
  return now - entry.arrival_time < options_.get_silence_timeout();
}

// A replacement takes precedence, because starting it declares its predecessor dead.
FormationCoordinator::RecentStatuses FormationCoordinator::list_recent_statuses(Nanoseconds now) const {
  RecentStatuses statuses;
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    const HostEntries& host = hosts_[index];
    if (host.replacement && is_recent(now, *host.replacement)) {
      statuses.hosts.push_back(&host.replacement->status);
    } else if (host.member && is_recent(now, *host.member)) {
      statuses.hosts.push_back(&host.member->status);
    } else {
      statuses.silent_host_ids.push_back(membership_.hosts[index].host_id);
    }
  }
  return statuses;
}

std::optional<Poll> FormationCoordinator::on_tick(Nanoseconds now, const std::optional<AcceptedMembership>& accepted) {
  if (!std::exchange(has_new_status_, false) && now < get_next_deadline()) return std::nullopt;
  const bool was_running = now - poll_timer_.get_deadline() < options_.get_max_poll_interval();
  const bool is_quorum_recent = has_quorum([&](const Entry& entry) { return is_recent(now, entry); });
  quorum_time_ = is_quorum_recent && was_running ? std::min(quorum_time_, now) : kNever;

  const RecentStatuses statuses = list_recent_statuses(now);
  const bool had_proposal = proposal_.has_value();
  bool has_summary_changed = update_summary(summary_, statuses.hosts, statuses.silent_host_ids);
  PolicyDecision decision = policy_.make_decision(now, make_survey(now, statuses));
  has_summary_changed |= std::exchange(summary_.directive, decision.directive) != decision.directive;
  if (has_summary_changed) poll_timer_.restart(now);
  if (summary_.is_waiting && !is_quorum_recent && membership_.settings.takeover_after_ns != kNever) {
    summary_.missing_hosts += fmt::format("; a takeover needs a majority of the last {} hosts", hosts_.size());
  }
  if (!proposal_) try_propose(now, statuses, accepted, std::move(decision));
  is_chosen_ = proposal_ && has_quorum([](const Entry& entry) { return entry.status.has_accepted; });
  if (is_chosen_ || !poll_timer_.consume_expiry(now)) return std::nullopt;
  const bool is_repeated = !has_summary_changed && had_proposal == proposal_.has_value();
  Poll poll = make_poll(statuses);
  poll.is_flooded = poll.number > 1 && (is_repeated || !statuses.silent_host_ids.empty() || summary_.is_released);
  return poll;
}

void FormationCoordinator::try_propose(Nanoseconds now, const RecentStatuses& statuses,
                                       const std::optional<AcceptedMembership>& accepted, PolicyDecision decision) {
  const auto has_promised = [](const Entry&) { return true; };
  if (!has_quorum(has_promised)) return;
  // If the replaced majority had time for a takeover, wait for a query from any host that remains of that membership.
  const Nanoseconds silence_ns = options_.get_silence_timeout();
  if (!has_majority(has_promised) && quorum_time_ - start_time_ >= silence_ns &&
      now < add_duration(quorum_time_, silence_ns))
    return;
  if (accepted) {
    proposal_ = accepted->update;
  } else {
    if (summary_.termination) return;
    std::optional<Membership> next = decision.epoch_state ? build_epoch(statuses) : std::move(decision.placement);
    if (!next) return;
    if (decision.epoch_state) next->policy = std::move(*decision.epoch_state);
    advance_version(options_, *next);
    proposal_ = make_membership_update(membership_, *next);
  }
  poll_timer_.restart(now);
}

std::optional<Membership> FormationCoordinator::build_epoch(const RecentStatuses& statuses) const {
  const auto has_offer = [](const HostStatus* status) { return status->state.offer.has_value(); };
  if (!std::ranges::all_of(statuses.hosts, has_offer)) return std::nullopt;
  Membership next = membership_;
  std::ranges::transform(statuses.hosts, next.hosts.begin(), &HostStatus::peer);
  if (!add_epoch(options_, statuses.hosts, next)) return std::nullopt;
  return next;
}

// The other half may have replaced a paused half and finished the job, which looks the same as being lost.
bool FormationCoordinator::is_paused_half(Nanoseconds now) const {
  std::size_t member_count = 0;
  for (const HostEntries& host : hosts_) {
    if (!host.member || !is_recent(now, *host.member)) continue;
    if (!host.member->status.state.was_paused) return false;
    ++member_count;
  }
  return 2 * member_count <= hosts_.size();
}

HostSurvey FormationCoordinator::make_survey(Nanoseconds now, const RecentStatuses& statuses) const {
  HostSurvey survey{.hosts = statuses.hosts,
                    .quorum_time = is_paused_half(now) ? kNever : quorum_time_,
                    .is_terminated = summary_.termination.has_value()};
  for (const int host_id : statuses.silent_host_ids) {
    const HostEntries& host = hosts_[membership_.find_host(host_id).value()];
    survey.silent_hosts[host_id] = std::max({start_time_, host.member ? host.member->arrival_time : 0,
                                             host.replacement ? host.replacement->arrival_time : 0});
  }
  for (const auto& [host_id, entry] : spares_) {
    if (is_recent(now, entry)) survey.spares.push_back(&entry.status);
  }
  return survey;
}

Poll FormationCoordinator::make_poll(const RecentStatuses& statuses) {
  Poll poll{.number = ++poll_count_, .summary = summary_, .proposal = proposal_};
  for (const HostStatus* status : statuses.hosts)
    poll.set_answered(membership_.find_host(status->peer.host_id).value());
  return poll;
}

}  // namespace rankscan::protocol
