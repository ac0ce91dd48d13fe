// The acceptor and learner, and the choice of a coordinator.
//
// A frozen host sends kRequest to one position after another, which freezes them too. Position p takes over p intervals
// after it froze, unless a coordinator defers that. So one host broadcasts at a time, however many time out at once.
//
// A host that takes over probes first, and begins a ballot only when a quorum has replied. Otherwise hosts that send
// but do not receive would preempt the majority's coordinator without end. Ballot 1 preempts nothing, and needs no
// probe.
#include "protocol/view_change.hpp"

#include <algorithm>
#include <utility>

#include "protocol/proposal.hpp"

namespace rankscan::protocol {
namespace {

// A longer gap between two calls means that the agent was paused, and does not count.
constexpr Nanoseconds kMaxCreditedIntervalCount = 2;
// Each observed ballot lengthens the takeover timer by an interval, up to this many. Without that, coordinators
// keep preempting each other when a round trip is much slower than the schedule assumes.
constexpr int kMaxTakeoverBackoff = 8;
// So many intervals before it gives up, a host asks so many of its nearest hosts for a commit. The limit keeps the
// traffic of a large minority linear, and a partition usually leaves neighbours connected.
constexpr Nanoseconds kCommitQueryIntervalCount = 3;
constexpr int kMaxQueriedHostCount = 32;

}  // namespace

ViewChange::ViewChange(const EpochConfig& config, HostCallbacks host, std::vector<std::string> host_names)
    : config_(config), host_(std::move(host)), host_names_(std::move(host_names)), schedule_(config.settings) {}

void ViewChange::start(Nanoseconds now, const Cause& cause) {
  advance_clock(now);
  merge_cause(freeze().cause, cause);
  run_until_idle();
}

bool ViewChange::on_message(Nanoseconds now, Bytes message) {
  const auto decoded =
      decode_message(message, schedule_.get_host_count(), plan::Topology{config_.endpoints}.get_rank_count());
  if (!decoded) return false;
  advance_clock(now);
  freeze();
  dispatch_message(*decoded);
  // Timers wait for on_tick: the agent may hold further datagrams that defer them or make a retransmission needless.
  dispatch_local_messages();
  return true;
}

void ViewChange::on_tick(Nanoseconds now) {
  advance_clock(now);
  if (is_frozen()) run_until_idle();
}

Nanoseconds ViewChange::get_next_deadline() const {
  if (!is_frozen()) return kNever;
  const Nanoseconds next_time =
      std::min({takeover_time_, request_time_, decision_ ? kNever : std::min(commit_query_time_, get_give_up_time()),
                coordinator_ ? coordinator_->get_next_deadline() : kNever});
  if (next_time == kNever) return kNever;
  return last_now_ + std::clamp<Nanoseconds>(next_time - clock_, 0, schedule_.get_interval());
}

std::vector<OutgoingMessage> ViewChange::take_messages() { return std::exchange(outgoing_messages_, {}); }

void ViewChange::advance_clock(Nanoseconds now) {
  if (is_frozen()) {
    clock_ += std::clamp<Nanoseconds>(now - last_now_, 0, kMaxCreditedIntervalCount * schedule_.get_interval());
  }
  last_now_ = now;
}

HostReport& ViewChange::freeze() {
  if (report_) return *report_;
  takeover_time_ = schedule_.get_own_position() * schedule_.get_interval();
  request_time_ = 0;
  commit_query_time_ =
      std::max(get_give_up_time() / 2, get_give_up_time() - kCommitQueryIntervalCount * schedule_.get_interval());
  return report_.emplace(host_.freeze());
}

void ViewChange::run_until_idle() {
  // A single host goes through all phases in this call. Several hosts send one batch in each.
  do {
    run_timers();
    dispatch_local_messages();
  } while (schedule_.get_host_count() == 1 && get_next_deadline() <= last_now_);
}

void ViewChange::dispatch_local_messages() {
  while (!local_messages_.empty()) {
    for (const ViewChangeMessage& message : std::exchange(local_messages_, {})) dispatch_message(message);
  }
}

void ViewChange::run_timers() {
  if (clock_ >= takeover_time_) take_over();
  if (coordinator_) {
    coordinator_->on_tick(clock_, [this](int host, const ViewChangeMessage& message) { send_message(host, message); });
  }
  if (!decision_ && clock_ >= get_give_up_time()) {
    decision_ = compose_no_quorum(config_, host_names_, freeze(), update_confirmed_step());
  }
  if (!decision_ && clock_ >= commit_query_time_) send_commit_queries();
  if (clock_ < request_time_) return;
  request_time_ = kNever;
  if (decision_) return;
  if (schedule_.get_host(request_count_) == config_.settings.host) ++request_count_;
  send_message(schedule_.get_host(request_count_++), {.type = MessageType::kRequest});
  request_time_ = clock_ + get_request_interval();
}

void ViewChange::take_over() {
  takeover_time_ = kNever;
  coordinator_.emplace(config_, schedule_, host_names_, clock_);
  if (schedule_.get_own_ballot_above(promised_ballot_) == 1) begin_ballot();
}

void ViewChange::send_commit_queries() {
  commit_query_time_ = kNever;
  if (update_confirmed_step() >= freeze().prepared) return;
  const int host_count = schedule_.get_host_count();
  for (int index = 1; index <= std::min(host_count - 1, kMaxQueriedHostCount); ++index) {
    const int offset = index % 2 == 1 ? (index + 1) / 2 : host_count - index / 2;
    send_message((config_.settings.host + offset) % host_count,
                 {.type = MessageType::kCommit, .confirmed_step = confirmed_step_});
  }
}

Step ViewChange::update_confirmed_step() {
  confirmed_step_ = std::max(confirmed_step_, host_.find_confirmed_step());
  return confirmed_step_;
}

void ViewChange::dispatch_message(const ViewChangeMessage& message) {
  switch (message.type) {
    case MessageType::kRequest:
    case MessageType::kProbe:
    case MessageType::kPrepare:
    case MessageType::kAccept:
    case MessageType::kHeartbeat:
    case MessageType::kCommit:
      if (chosen_proposal_) {
        send_message(message.sender, {.type = MessageType::kDecide, .proposal = *chosen_proposal_});
      } else if (message.type == MessageType::kProbe) {
        send_message(message.sender, {.type = MessageType::kProbeReply});
      } else if (message.type == MessageType::kCommit) {
        on_commit(message);
      } else if (message.type != MessageType::kRequest) {
        on_coordinator_message(message);
      }
      break;
    case MessageType::kReject:
      if (!chosen_proposal_) raise_promise(message.ballot);
      break;
    case MessageType::kProbeReply:
    case MessageType::kPromise:
    case MessageType::kAccepted:
    case MessageType::kAcknowledge:
      if (!coordinator_) break;
      coordinator_->on_reply(clock_, message);
      if (coordinator_->is_probing() && coordinator_->has_quorum()) begin_ballot();
      break;
    case MessageType::kDecide:
      on_decide(message);
      break;
    case MessageType::kRelease:
      is_acknowledged_ = true;
      break;
  }
}

void ViewChange::on_coordinator_message(const ViewChangeMessage& message) {
  raise_promise(message.ballot);
  if (message.ballot == 0) {
    // A heartbeat of a host that probes. Two such hosts must not make each other yield.
    if (!coordinator_) defer_takeover(schedule_.get_position(message.sender));
  } else if (message.ballot < promised_ballot_) {
    send_message(message.sender, {.type = MessageType::kReject, .ballot = promised_ballot_});
  } else if (message.type == MessageType::kPrepare) {
    // A repeated kPrepare does not defer the takeover: its sender may be unable to receive.
    send_message(message.sender, {.type = MessageType::kPromise,
                                  .ballot = message.ballot,
                                  .accepted_ballot = accepted_ballot_,
                                  .report = freeze(),
                                  .proposal = accepted_proposal_});
  } else if (message.type == MessageType::kAccept) {
    if (accepted_ballot_ != message.ballot) defer_takeover(schedule_.get_owner_position(promised_ballot_));
    accepted_ballot_ = message.ballot;
    accepted_proposal_ = message.proposal;
    send_message(message.sender, {.type = MessageType::kAccepted, .ballot = message.ballot});
  } else {
    defer_takeover(schedule_.get_owner_position(promised_ballot_));
  }
}

void ViewChange::on_decide(const ViewChangeMessage& message) {
  if (!chosen_proposal_) {
    chosen_proposal_ = message.proposal;
    takeover_time_ = kNever;
    request_time_ = kNever;
    if (!decision_) decision_ = expand_proposal(config_, message.proposal);
    // The host that chose the proposal may have died before it told the others.
    if (coordinator_) coordinator_->begin_distribution(clock_, message.proposal);
  }
  send_message(message.sender,
               {.type = MessageType::kAcknowledge, .is_behind = freeze().prepared < message.proposal.commit_index});
}

void ViewChange::on_commit(const ViewChangeMessage& message) {
  confirmed_step_ = std::max(confirmed_step_, message.confirmed_step);
  if (update_confirmed_step() == message.confirmed_step) return;
  send_message(message.sender, {.type = MessageType::kCommit, .confirmed_step = confirmed_step_});
}

void ViewChange::raise_promise(Ballot ballot) {
  if (ballot <= promised_ballot_) return;
  promised_ballot_ = ballot;
  observed_ballot_count_ = std::min(observed_ballot_count_ + 1, kMaxTakeoverBackoff);
  // Of two coordinators that both reach a quorum, the earlier position retries at once and the later one yields.
  if (coordinator_ && coordinator_->has_quorum() &&
      schedule_.get_own_position() < schedule_.get_owner_position(ballot)) {
    begin_ballot();
    return;
  }
  coordinator_.reset();
  defer_takeover(schedule_.get_owner_position(promised_ballot_));
}

void ViewChange::defer_takeover(int coordinator_position) {
  if (coordinator_ && !coordinator_->is_probing()) return;
  coordinator_.reset();
  const int host_count = schedule_.get_host_count();
  const int distance = (schedule_.get_own_position() - coordinator_position + host_count) % host_count;
  takeover_time_ = clock_ + (distance + observed_ballot_count_) * schedule_.get_interval();
  request_time_ = clock_ + get_request_interval();
}

void ViewChange::begin_ballot() {
  promised_ballot_ = schedule_.get_own_ballot_above(promised_ballot_);
  request_time_ = kNever;
  if (coordinator_) coordinator_->begin_ballot(clock_, promised_ballot_);
}

void ViewChange::send_message(int host, ViewChangeMessage message) {
  message.sender = config_.settings.host;
  if (host == message.sender) {
    local_messages_.push_back(std::move(message));
  } else {
    outgoing_messages_.push_back({host, encode_message(message)});
  }
}

// Once there is a coordinator, a request only covers a lost kDecide. Before that, the dependence on the position keeps
// the requests of all hosts from overflowing one socket at the same instant.
Nanoseconds ViewChange::get_request_interval() const {
  const Nanoseconds interval_ns = schedule_.get_interval();
  if (promised_ballot_ != 0) return 2 * interval_ns + schedule_.get_broadcast_time();
  return interval_ns + interval_ns * schedule_.get_own_position() / schedule_.get_host_count();
}

// Early enough that the ranks see the agent's kNoQuorum, which names the cause, before their own timers expire.
Nanoseconds ViewChange::get_give_up_time() const {
  return config_.settings.view_change_timeout_ns - config_.settings.view_change_timeout_ns / 16;
}

}  // namespace rankscan::protocol
