#include "protocol/view_change_coordinator.hpp"

#include <algorithm>

namespace rankscan::protocol {
namespace {

// Only the next few positions get heartbeats. The takeover timers of later ones are longer than a whole view change.
constexpr int kStandbyCount = 16;
// A silent host is left out once so many intervals have passed since the freeze, and since a quorum first answered, and
// it has been asked twice.
constexpr Nanoseconds kIntervalsAfterFreeze = 6;
constexpr Nanoseconds kIntervalsAfterQuorum = 2;
constexpr int kMinCollectionPassCount = 2;
// A phase without a quorum has stalled, and sends no heartbeats, after so many intervals without a reply.
constexpr Nanoseconds kIntervalsUntilStall = 2;
// The pause after a pass doubles after every so many passes.
constexpr int kPassesPerBackoff = 4;
constexpr int kMaxBackoffShift = 4;

}  // namespace

Coordinator::Coordinator(const EpochConfig& config, const ViewChangeSchedule& schedule,
                         std::span<const std::string> host_names, Nanoseconds now)
    : config_(config),
      schedule_(schedule),
      host_names_(host_names),
      has_replied_(schedule.get_host_count()),
      heartbeat_time_(now + schedule.get_interval() / 2) {
  begin_phase(now, MessageType::kProbe);
}

void Coordinator::begin_ballot(Nanoseconds now, Ballot ballot) {
  message_.ballot = ballot;
  highest_accepted_ballot_ = 0;
  begin_phase(now, MessageType::kPrepare);
}

void Coordinator::begin_distribution(Nanoseconds now, const Proposal& decision) {
  if (message_.type == MessageType::kDecide || message_.type == MessageType::kRelease) return;
  message_.proposal = decision;
  collection_deadline_ = kNever;
  heartbeat_time_ = kNever;
  begin_phase(now, MessageType::kDecide);
}

void Coordinator::begin_phase(Nanoseconds now, MessageType type) {
  message_.type = type;
  has_answered_.assign(schedule_.get_host_count(), false);
  answer_count_ = 0;
  pass_count_ = 0;
  pass_offset_ = 0;
  pass_time_ = now;
  progress_time_ = now;
  pass_order_.clear();
  for (int offset = 0; offset < schedule_.get_host_count(); ++offset) {
    pass_order_.push_back(schedule_.get_host(schedule_.get_own_position() + offset));
  }
  // Messages to silent hosts would delay the quorum, and the decision on the members.
  std::stable_partition(pass_order_.begin(), pass_order_.end(),
                        [this](int host) -> bool { return has_replied_[host]; });
}

void Coordinator::on_reply(Nanoseconds now, const ViewChangeMessage& reply) {
  const bool is_current_ballot = reply.ballot == message_.ballot;
  const bool is_probe_reply = reply.type == MessageType::kProbeReply && is_probing();
  const bool is_promise = reply.type == MessageType::kPromise && message_.type == MessageType::kPrepare;
  const bool is_vote = reply.type == MessageType::kAccepted && message_.type == MessageType::kAccept;
  const bool is_acknowledgement = reply.type == MessageType::kAcknowledge && message_.type == MessageType::kDecide;
  const bool is_expected = is_probe_reply || is_acknowledgement || (is_current_ballot && (is_promise || is_vote));
  if (!is_expected || has_answered_[reply.sender]) return;
  has_answered_[reply.sender] = true;
  has_replied_[reply.sender] = true;
  ++answer_count_;
  progress_time_ = now;

  if (is_promise) {
    on_promise(reply);
    if (has_phase_quorum()) start_collection_timer(now);
    propose_if_ready(now);
  } else if (is_vote) {
    if (has_phase_quorum()) begin_distribution(now, message_.proposal);
  } else if (is_probe_reply) {
    pass_time_ = std::min(pass_time_, now + get_pause_after_pass(now));
  } else {
    is_any_host_behind_ = is_any_host_behind_ || reply.is_behind;
    if (answer_count_ < schedule_.get_host_count()) return;
    pass_time_ = kNever;
    if (!is_any_host_behind_) begin_phase(now, MessageType::kRelease);
  }
}

void Coordinator::on_promise(const ViewChangeMessage& promise) {
  if (promise.accepted_ballot == 0) {
    reports_[promise.sender] = promise.report;
  } else if (promise.accepted_ballot > highest_accepted_ballot_) {
    highest_accepted_ballot_ = promise.accepted_ballot;
    message_.proposal = promise.proposal;
  }
}

// When a partition heals, the replies beyond the first quorum are only just behind it.
void Coordinator::start_collection_timer(Nanoseconds now) {
  if (has_collection_expired_ || collection_deadline_ != kNever) return;
  const Nanoseconds interval_ns = schedule_.get_interval();
  collection_deadline_ = std::max(kIntervalsAfterFreeze * interval_ns, now + kIntervalsAfterQuorum * interval_ns);
  pass_count_ = 0;
  pass_time_ = std::min(pass_time_, now + interval_ns / 2);
}

void Coordinator::propose_if_ready(Nanoseconds now) {
  if (message_.type != MessageType::kPrepare || !has_phase_quorum()) return;
  if (highest_accepted_ballot_ == 0) {
    const bool has_all_reports = static_cast<int>(reports_.size()) == schedule_.get_host_count();
    const bool has_collection_ended = has_collection_expired_ && collection_pass_count_ >= kMinCollectionPassCount;
    if (!has_all_reports && !has_collection_ended) return;
    message_.proposal = compose_proposal(config_, host_names_, reports_);
  }
  begin_phase(now, MessageType::kAccept);
}

void Coordinator::on_tick(Nanoseconds now, const SendFunction& send) {
  if (now >= collection_deadline_) {
    collection_deadline_ = kNever;
    has_collection_expired_ = true;
  }
  // A pass counts only when the pause after it has ended, since its replies arrive during that pause.
  if (now >= pass_time_ && pass_offset_ == schedule_.get_host_count()) {
    pass_offset_ = 0;
    pass_count_ = std::min(pass_count_ + 1, kPassesPerBackoff * kMaxBackoffShift);
    if (!is_probing()) collection_pass_count_ = std::min(collection_pass_count_ + 1, kMinCollectionPassCount);
  }
  propose_if_ready(now);
  if (now >= pass_time_) continue_pass(now, send);
  if (now >= heartbeat_time_) {
    heartbeat_time_ = now + schedule_.get_interval() / 2;
    if (is_making_progress(now)) send_heartbeats(send);
  }
}

void Coordinator::continue_pass(Nanoseconds now, const SendFunction& send) {
  for (int sent_count = 0; pass_offset_ < schedule_.get_host_count(); ++pass_offset_) {
    if (sent_count == kBroadcastBatchSize) return;
    const int host = pass_order_[pass_offset_];
    if (has_answered_[host]) continue;
    send(host, message_);
    ++sent_count;
  }
  // A lost kRelease only makes a host linger.
  pass_time_ = message_.type == MessageType::kRelease ? kNever : now + get_pause_after_pass(now);
}

Nanoseconds Coordinator::get_pause_after_pass(Nanoseconds now) const {
  const Nanoseconds interval_ns = schedule_.get_interval();
  if (!is_probing()) return interval_ns / 2 * (1 << (pass_count_ / kPassesPerBackoff));
  // Several hosts of a minority probe at once. A stalled probe is repeated after those of all other positions, so their
  // traffic stays linear.
  return is_making_progress(now) ? interval_ns : schedule_.get_host_count() * interval_ns;
}

void Coordinator::send_heartbeats(const SendFunction& send) const {
  const ViewChangeMessage heartbeat{.type = MessageType::kHeartbeat, .ballot = message_.ballot};
  int sent_count = 0;
  const bool is_in_pass = pass_offset_ < schedule_.get_host_count();
  for (int offset = 1; offset < schedule_.get_host_count() && sent_count < kStandbyCount; ++offset) {
    const int host = schedule_.get_host(schedule_.get_own_position() + offset);
    if (has_replied_[host]) {
      send(host, heartbeat);
      ++sent_count;
    } else if (is_in_pass && offset < std::min(pass_offset_, kStandbyCount)) {
      // A pass over many hosts outlasts the takeover timer of a standby whose promise was lost.
      send(host, message_);
    }
  }
}

Nanoseconds Coordinator::get_next_deadline() const {
  return std::min({pass_time_, heartbeat_time_, collection_deadline_});
}

bool Coordinator::has_quorum() const {
  return has_phase_quorum() || (!is_probing() && message_.type != MessageType::kPrepare);
}

// Exactly half is a quorum if it includes host 0, so any two quorums intersect.
bool Coordinator::has_phase_quorum() const {
  return 2 * answer_count_ + (has_answered_[0] ? 1 : 0) > schedule_.get_host_count();
}

bool Coordinator::is_making_progress(Nanoseconds now) const {
  return has_phase_quorum() || now < progress_time_ + kIntervalsUntilStall * schedule_.get_interval();
}

}  // namespace rankscan::protocol
