#include "protocol/membership/reconfiguration.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kMaxDirectPollCount = 32;  // In each interval.
// Each further round lengthens the time that a coordinator has, so that elections end on a slow network too.
constexpr std::uint32_t kMaxTimeoutFactor = 6;

}  // namespace

Reconfiguration::Reconfiguration(Nanoseconds now, const FormationOptions& options, const Membership& membership,
                                 DurableStore& store, Outbox& outbox, std::function<HostResponse()> make_response)
    : options_(options),
      membership_(membership),
      store_(store),
      outbox_(outbox),
      make_response_(std::move(make_response)),
      adoption_time_(now),
      host_index_(membership.find_host(options.self.host_id)),
      is_member_(membership.find_member(options.self).has_value()),
      is_participating_(is_member_ || !host_index_),
      neighbors_(now, options, membership, outbox),
      idle_hosts_(now, options, membership, outbox),
      relay_(options, outbox),
      earlier_proposal_(store.get_state().accepted),
      query_timer_(options.retransmission_interval_ns, get_election_timeout() / 3) {
  // A restarted agent has the socket of its predecessor, and may have no other host to ask for the address.
  const Peer* const listed = membership.find_listed_peer(options.self.host_id);
  if (listed != nullptr && store.is_own_agent(*listed) && store.get_state().was_launcher_listed) {
    own_address_ = listed->address;
  }
  postpone_election(now);
}

Nanoseconds Reconfiguration::get_election_timeout() const {
  return 6 * options_.retransmission_interval_ns + options_.get_poll_interval();
}

void Reconfiguration::on_state_changed(Nanoseconds now, const HostState& state) {
  should_report_ = true;
  const IdleHost* const entry = membership_.find_idle_host(options_.self.host_id);
  has_idle_request_ = state.is_leaving() ? entry != nullptr && store_.is_own_agent(entry->peer)
                                         : entry == nullptr || entry->peer.incarnation != options_.self.incarnation;
  has_idle_request_ |= state.condition.is_stop_requested;
  if (!state.needs_coordinator()) return;
  is_participating_ = true;
  demand_time_ = std::min(demand_time_, now);
}

void Reconfiguration::promise_ballot(const Ballot& ballot) {
  if (poll_ && poll_->proposal) earlier_proposal_ = {get_promise(), std::move(*poll_->proposal)};
  store_.set_promise(ballot);
  poll_.reset();
  disk_audit_.reset();
  coordinator_.reset();
  relay_.reset();
}

void Reconfiguration::on_message(Nanoseconds now, const Peer& sender, const Ballot& ballot, const FormationBody& body) {
  neighbors_.record_message(now, sender);
  idle_hosts_.record_message(sender);
  if (!is_participating_) return;
  if (get_promise() < ballot) {
    promise_ballot(ballot);
    postpone_election(now + options_.get_poll_interval());
  }
  if (const auto* const query = std::get_if<Query>(&body)) on_query(now, sender, *query);
  if (const auto* const ack = std::get_if<QueryAck>(&body)) on_query_ack(now, sender, *ack);
  if (ballot != get_promise()) {
    if (std::holds_alternative<Poll>(body)) on_query(now, sender, {.needs_coordinator = true});
    return;
  }
  if (const auto* const poll = std::get_if<Poll>(&body); poll != nullptr && !coordinator_) on_poll(now, sender, *poll);
  if (const auto* const batch = std::get_if<ResponseBatch>(&body)) on_response_batch(now, sender, *batch);
  if (const auto* const ack = std::get_if<ResponseAck>(&body)) relay_.on_ack(sender, ack->batch_id);
}

// A new launcher may have another address than its predecessor. This message proves that it has the same one.
void Reconfiguration::on_own_message(std::uint64_t receiver_incarnation) {
  const Peer* const listed = membership_.find_listed_peer(options_.self.host_id);
  if (!own_address_ && listed != nullptr && listed->incarnation == receiver_incarnation &&
      store_.is_own_agent(*listed)) {
    own_address_ = listed->address;
  }
}

void Reconfiguration::on_query(Nanoseconds now, const Peer& sender, const Query& query) {
  outbox_.emplace_back(sender, QueryAck{make_routable(sender.address, own_address_.value_or(sender.address))});
  if (query.needs_coordinator) demand_time_ = std::min(demand_time_, now);
  if (poll_ && !is_poll_withheld()) outbox_.emplace_back(sender, *poll_);
}

void Reconfiguration::on_query_ack(Nanoseconds now, const Peer& sender, const QueryAck& ack) {
  if (!own_address_ || (!is_member_ && is_loopback(*own_address_))) own_address_ = ack.observed_address;
  const bool is_preferred =
      membership_.find_host(sender.host_id) &&
      std::pair(!membership_.find_member(sender), sender.host_id) < std::pair(!is_member_, options_.self.host_id);
  if (!is_preferred || candidacy_time_ == kNever) return;
  candidacy_time_ = now + (is_member_ ? get_election_timeout() : options_.get_silence_timeout());
}

void Reconfiguration::on_poll(Nanoseconds now, const Peer& sender, const Poll& poll) {
  if (poll_ && poll.number == poll_->number) {
    poll_senders_.insert(sender.incarnation);
    if (is_poll_withheld()) {
      relay_.replace_silent_parent(now, sender);
      should_report_ = true;
    }
  }
  if (poll_ && poll.number <= poll_->number) return;
  // A coordinator that sends but does not receive must not keep the others from electing another.
  const bool has_responded = host_index_ && poll.has_responded(*host_index_);
  if (!poll_ || has_responded) {
    postpone_election(now + options_.get_silence_timeout() * std::min(1 + get_promise().round / 3, kMaxTimeoutFactor));
  }
  has_followed_coordinator_ |= has_responded;
  poll_ = poll;
  for (int host = 0; host < std::ssize(membership_.hosts); ++host) {
    if (has_host_bit(poll.completed_hosts, host)) set_host_bit(completed_hosts_, host);
  }
  if (poll.proposal) store_.accept_proposal(*poll.proposal);
  if (poll.summary.have_all_responded) response_time_ = now;
  if (poll.summary.has_quorum && (has_responded || !host_index_)) quorum_time_ = now;
  poll_senders_ = {sender.incarnation};
  should_forward_poll_ = true;
  should_report_ = true;
  relay_.set_route(sender, {get_promise().coordinator, get_promise().incarnation, poll.coordinator_address});
}

void Reconfiguration::on_response_batch(Nanoseconds now, const Peer& sender, const ResponseBatch& batch) {
  if (batch.accepted && (!earlier_proposal_ || earlier_proposal_->ballot < batch.accepted->ballot)) {
    earlier_proposal_ = batch.accepted;
  }
  for (const HostResponse& response : batch.responses) forward_response(now, response);
  outbox_.emplace_back(sender, ResponseAck{batch.batch_id});
}

void Reconfiguration::forward_response(Nanoseconds now, const HostResponse& response) {
  if (coordinator_) {
    coordinator_->on_response(now, response);
  } else {
    relay_.add_response(response);
  }
}

void Reconfiguration::report_response(Nanoseconds now) {
  if (!own_address_ || (!poll_ && !coordinator_)) return;
  store_.store_state(now);
  const Votes& stored_votes = store_.get_stored_votes();
  const bool are_votes_stored = stored_votes == store_.get_votes();
  should_report_ |= std::exchange(reported_votes_, stored_votes) != stored_votes;
  const bool has_proposal = poll_ && poll_->proposal;
  const bool has_accepted = has_proposal && are_votes_stored;
  should_report_ |= has_accepted && !has_reported_acceptance_;
  should_report_ |= disk_audit_.follow_poll(now, poll_ ? poll_->audit_number : 0);
  // With a fast disk, one response has both the state and the vote. A slow disk delays only the vote.
  // A replacement does not wait: its messages fail the epoch, and each recovery would be complete before its response.
  vote_time_ = !is_member_ || are_votes_stored || store_.is_flushed() ? kNever : std::min(vote_time_, now);
  if (vote_time_ != kNever && now < vote_time_ + options_.retransmission_interval_ns) return;
  if (!std::exchange(should_report_, false)) return;
  HostResponse response = make_response_();
  response.peer.address = *own_address_;
  response.has_accepted = has_reported_acceptance_ = has_accepted;
  if (!membership_.outputs.is_empty()) response.storage = disk_audit_.get_response();
  // The coordinator has no further use for these.
  if (has_proposal) {
    response.state.offer.reset();
    response.state.output_reports.clear();
  }
  if (membership_.epoch_count > 0) response.state.settings.reset();
  for (const auto& [host_id, heartbeat_time] : heartbeat_times_) {
    if (!has_proposal) response.silent_neighbors.push_back({host_id, now - heartbeat_time});
  }
  forward_response(now, response);
}

void Reconfiguration::postpone_election(Nanoseconds time) {
  query_timer_.restart(time);
  is_first_query_ = true;
  candidacy_time_ = kNever;
}

bool Reconfiguration::is_first_running_member() const {
  const auto is_silent = [this](const Peer& peer) {
    return peer.is_missing() || heartbeat_times_.contains(peer.host_id);
  };
  return is_member_ && std::ranges::all_of(std::span(membership_.hosts).first(host_index_.value()), is_silent);
}

// A host that acknowledges a query needs a coordinator itself, so the demand reaches a host without a predecessor.
void Reconfiguration::run_election(Nanoseconds now) {
  if (query_timer_.consume_expiry(now)) {
    if (is_first_query_) candidacy_time_ = now + (is_first_running_member() ? 0 : get_election_timeout());
    for (const Peer& peer : neighbors_.get_overlay_neighbors()) {
      if (peer.host_id < options_.self.host_id) outbox_.emplace_back(peer, Query{.needs_coordinator = true});
      if (is_first_query_) break;
    }
    is_first_query_ = false;
  }
  if (now < candidacy_time_) return;
  postpone_election(now + get_election_timeout());
  if (!own_address_ || get_promise().round == UINT32_MAX) return;
  promise_ballot({get_promise().round + 1, options_.self.host_id, options_.self.incarnation});
  // An earlier coordinator may have heard from any host until now.
  coordinator_.emplace(now, has_followed_coordinator_ ? now : demand_time_, options_, membership_, adoption_time_);
  for (int host = 0; host < std::ssize(membership_.hosts); ++host) {
    if (has_host_bit(completed_hosts_, host)) coordinator_->inherit_complete_result(host);
  }
  direct_poll_time_ = now + options_.get_max_poll_interval();
  should_report_ = true;
}

std::optional<MembershipUpdate> Reconfiguration::on_tick(Nanoseconds now, const CoordinatorContext& context) {
  if (!is_participating_) return std::nullopt;
  neighbors_.on_tick(now, host_index_ || has_idle_request_);
  if (idle_hosts_.on_tick(now)) demand_time_ = std::min(demand_time_, now);
  if (is_electing()) run_election(now);
  report_response(now);
  while (coordinator_) {
    std::optional<Poll> poll = coordinator_->on_tick(now, earlier_proposal_, context);
    if (const MembershipUpdate* const update = coordinator_->get_chosen_update()) return *update;
    if (!poll) break;
    poll->coordinator_address = own_address_.value();
    on_poll(now, options_.self, *poll);
    report_response(now);
  }
  if (poll_ && !is_poll_withheld() && std::exchange(should_forward_poll_, false)) forward_poll(now);
  relay_.on_tick(now, earlier_proposal_);
  return std::nullopt;
}

// A host passes a poll on only once it has a route to the coordinator. So no host routes through one without a route,
// and the sender of a further copy is no descendant of this host. The poll that releases the hosts needs no response.
bool Reconfiguration::is_poll_withheld() const {
  return poll_ && should_forward_poll_ && relay_.is_parent_silent() && !poll_->summary.is_released;
}

void Reconfiguration::forward_poll(Nanoseconds now) {
  const std::vector<Peer> receivers = neighbors_.list_receivers(
      now, poll_->is_flooded ? std::nullopt : membership_.find_host(get_promise().coordinator));
  // A released host exits before it could retransmit, so it sends two copies.
  for (int copy = poll_->summary.is_released ? 2 : 1; copy > 0; --copy) {
    for (const Peer& peer : receivers) {
      if (!poll_senders_.contains(peer.incarnation)) outbox_.emplace_back(peer, *poll_);
    }
  }
  if (coordinator_ && now >= direct_poll_time_) poll_silent_hosts(now);
}

// The fallback for a host that has lost all its overlay neighbors.
void Reconfiguration::poll_silent_hosts(Nanoseconds now) {
  direct_poll_time_ = now + options_.get_max_poll_interval();
  int poll_count = 0;
  for (std::size_t count = 0; count < membership_.hosts.size() && poll_count < kMaxDirectPollCount; ++count) {
    const std::size_t host = next_direct_host_++ % membership_.hosts.size();
    if (poll_->has_responded(static_cast<int>(host))) continue;
    outbox_.emplace_back(membership_.hosts[host], *poll_);
    ++poll_count;
  }
  if (poll_count == 0) return;
  neighbors_.query_unlisted_contacts();
  query_idle_voters();
}

// One that has missed a membership attaches itself only to the hosts of an older one, which may all be lost.
void Reconfiguration::query_idle_voters() {
  const std::vector<IdleHost>& hosts = membership_.idle_hosts;
  for (std::size_t count = std::min<std::size_t>(hosts.size(), kMaxDirectPollCount); count > 0; --count) {
    const IdleHost& host = hosts[next_idle_host_++ % hosts.size()];
    if (host.is_voter && !coordinator_->has_vote(host.peer.host_id)) outbox_.emplace_back(host.peer, Query{});
  }
}

Nanoseconds Reconfiguration::get_next_deadline() const {
  if (!is_participating_) return kNever;
  return std::min({neighbors_.get_next_deadline(), idle_hosts_.get_next_deadline(), relay_.get_next_deadline(),
                   is_electing() ? std::min(query_timer_.get_deadline(), candidacy_time_) : kNever,
                   coordinator_ ? coordinator_->get_next_deadline() : kNever});
}

}  // namespace rankscan::protocol
