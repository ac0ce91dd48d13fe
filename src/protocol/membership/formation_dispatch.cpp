// How a Formation dispatches a message, by the sender's job and the version of its membership.
#include <fmt/format.h>

#include "protocol/membership/formation.hpp"

namespace rankscan::protocol {
namespace {

template <typename... Bodies>
bool holds_any(const FormationBody& body) {
  return (std::holds_alternative<Bodies>(body) || ...);
}

}  // namespace

void Formation::on_message(Nanoseconds now, const Address& source, const FormationMessage& message) {
  resume_job(now);
  if (is_excluded_ || first_membership_) return;
  const Peer sender{message.sender_host_id, message.sender_incarnation, source};
  if (const auto* const join = std::get_if<Join>(&message.body)) {
    if (refuse_other_job(sender, *join, message.receiver_incarnation == options_.self.incarnation)) return;
    join_client_.on_join(join->destination);
    inform_late_host(sender, *join);
    // This host will not join node 0, which would otherwise wait without knowing why. The failure does not spread.
    if (!membership_ && summary_.has_failed() && sender.host_id == 0 && options_.self.host_id != 0) {
      outbox_.emplace_back(sender, Refusal{fmt::format("host {} has failed: {}", options_.self.host_id,
                                                       summary_.termination.value().message)});
    }
  }
  if (message.sender_incarnation == options_.self.incarnation) {
    if (reconfiguration_) reconfiguration_->on_own_message(message.receiver_incarnation);
    return;
  }
  const EndedJob* const ended_job = message.view ? store_.get_state().find_ended_job(message.view->job_id) : nullptr;
  const bool is_other_job = membership_ && message.view && message.view->job_id != membership_->job_id;
  if (const auto* const end = std::get_if<JobEnd>(&message.body)) {
    on_job_end(now, sender, *end);
  } else if (ended_job != nullptr) {
    // The sender may exit on this answer alone, before any announcement reaches it.
    outbox_.emplace_back(sender, JobEnd{*ended_job, has_job_ended()});
  } else if (!is_other_job && !has_job_ended()) {
    on_job_message(now, sender, message);
  }
  stamp_messages();
}

void Formation::on_job_message(Nanoseconds now, const Peer& sender, const FormationMessage& message) {
  if (message.receiver_incarnation != options_.self.incarnation) {
    on_misaddressed_message(sender, message.body);
    return;
  }
  if (const auto* const refusal = std::get_if<Refusal>(&message.body)) {
    on_refusal(now, *refusal);
    return;
  }
  // The sender is starting the next job, or runs it.
  if (!message.view || message.view->phase == JobPhase::kRunning) next_job_deadline_ = kNever;
  // A launcher that has not joined the job is no sign that the job runs.
  if (!membership_ || (message.view && membership_->find_host(sender.host_id))) contact_time_ = now;
  const bool is_handled = handle_unversioned_message(now, sender, message);
  if (message.get_version() > get_version()) {
    on_newer_message(now, sender, message);
  } else if (message.get_version() < get_version()) {
    on_older_message(now, sender, message);
  } else if (!is_handled) {
    on_current_message(now, sender, message);
  }
}

void Formation::on_misaddressed_message(const Peer& sender, const FormationBody& body) {
  if (const auto* const join = std::get_if<Join>(&body)) {
    outbox_.emplace_back(sender, Challenge{join->destination, join->response.sequence});
  } else if (holds_any<Query, Poll, TreeAck, Ping>(body)) {
    outbox_.emplace_back(sender, Challenge{});
  }
}

// Returns false unless the message is of a kind that hosts with different memberships exchange.
bool Formation::handle_unversioned_message(Nanoseconds now, const Peer& sender, const FormationMessage& message) {
  if (const auto* const challenge = std::get_if<Challenge>(&message.body)) {
    // A failure must not reach the successor of the rendezvous host, or restarted hosts would pass it on forever.
    if (!summary_.has_failed() || !join_client_.has_contact()) join_client_.on_challenge(now, sender, *challenge);
    const bool is_silent_replacement = !is_member() && !is_spare() && !state_.needs_coordinator();
    if (membership_ && !is_silent_replacement) outbox_.emplace_back(sender, Query{});
  } else if (const auto* const ping = std::get_if<Ping>(&message.body)) {
    outbox_.emplace_back(sender, Pong{ping->round});
  } else if (const auto* const pong = std::get_if<Pong>(&message.body)) {
    if (rendezvous_) rendezvous_->on_pong(now, pong->round);
    const std::optional<int> host = tree_ ? membership_->find_member(sender) : std::nullopt;
    if (host && pong->round == kWarmUpRound) tree_->on_pong(*host, message.get_version() >= get_version());
  } else {
    return false;
  }
  return true;
}

void Formation::on_older_message(Nanoseconds now, const Peer& sender, const FormationMessage& message) {
  // Hosts without votes would otherwise pass this job on to each other's new launchers forever.
  if (!message.view && store_.has_forfeited_vote(*membership_)) return;
  if (holds_any<MembershipRequest>(message.body)) {
    outbox_.emplace_back(sender, *membership_);
  } else if (holds_any<Query>(message.body) ||
             (holds_any<Join, Poll>(message.body) && !(tree_ && tree_->is_delivering_to(now, sender)))) {
    outbox_.emplace_back(sender, QueryAck{sender.address});
  }
}

void Formation::on_newer_message(Nanoseconds now, const Peer& sender, const FormationMessage& message) {
  const FormationBody& body = message.body;
  const SenderView& view = message.view.value();
  if (store_.has_retired(view.job_id, view.version.generation)) return;
  if (view.phase == JobPhase::kRunning) join_client_.on_job_found(now);
  if (const auto* const membership = std::get_if<Membership>(&body)) {
    if (membership->job_id == view.job_id && membership->version == view.version && membership->is_well_formed() &&
        may_join(sender, view.phase, *membership)) {
      const Membership* const stored = store_.find_membership(view.job_id);
      adopt_membership(now, sender, stored != nullptr && stored->version > view.version ? *stored : *membership,
                       nullptr);
    }
    return;
  }
  const auto* const update = std::get_if<MembershipUpdate>(&body);
  if (update != nullptr && membership_ && update->base_version == get_version()) {
    apply_update(now, sender, *update);
    return;
  }
  // While a membership is on its way down the start tree, other messages overtake it.
  const bool may_be_overtaking = is_member() || holds_any<Ping>(body);
  const Nanoseconds delay_ns = membership_ ? options_.get_poll_interval() : options_.start_timeout_ns / 4;
  newer_peer_ = sender;
  request_time_ = std::min(request_time_, std::max(earliest_request_time_, now + (may_be_overtaking ? delay_ns : 0)));
}

void Formation::on_current_message(Nanoseconds now, const Peer& sender, const FormationMessage& message) {
  if (const auto* const progress = std::get_if<Progress>(&message.body)) {
    warm_paths_.responded_incarnations.insert(sender.incarnation);
    if (membership_ || join_client_.on_progress(now, sender, progress->sequence)) {
      on_progress(now, progress->summary, progress->inquiries);
    }
  }
  if (const auto* const join = std::get_if<Join>(&message.body); join != nullptr && rendezvous_) {
    Join observed = *join;
    observed.response.peer = sender;
    rendezvous_->on_join(now, observed);
  }
  if (!membership_) return;
  if (summary_.is_released) {
    if (holds_any<Query, Poll>(message.body)) outbox_.emplace_back(sender, Progress{.summary = summary_});
    return;
  }
  const std::optional<int> member = membership_->find_member(sender);
  // Only an agent that has the current membership counts, so a delayed message of a dead one ends no later epoch.
  // If the listed agent still runs, a recovery can overtake the other's response. Only that response then ends an
  // epoch.
  if (!member && is_member() && membership_->find_host(sender.host_id) &&
      message.view.value().phase != JobPhase::kAborting &&
      (replacement_versions_.try_emplace(sender.incarnation, get_version()).first->second == get_version() ||
       holds_any<ResponseBatch, Poll>(message.body))) {
    replaced_hosts_.push_back(sender.host_id);
  }
  if (member && tree_) {
    if (holds_any<Pong, TreeAck>(message.body)) tree_->record_contact(now, *member);
    if (const auto* const ack = std::get_if<TreeAck>(&message.body)) tree_->on_ack(*member, ack->phase);
    if (holds_any<Membership, MembershipUpdate, Start>(message.body) && tree_->is_started()) tree_->send_ack();
    if (holds_any<Start>(message.body)) tree_->start(now);
  }
  reconfiguration_->on_message(now, sender, message.view.value().ballot, message.body);
}

}  // namespace rankscan::protocol
