#include "protocol/membership/formation.hpp"

#include <fmt/format.h>

#include "protocol/membership/rank_assignment.hpp"

namespace rankscan::protocol {
namespace {

// A sub-communicator's generation has the job's in its high bits.
constexpr unsigned kJobGenerationShift = 32;

// The list of missing ranks is left out: it changes with each attachment, and travels with the next status.
auto get_reported_fields(const HostState& state) {
  return std::tuple(state.settings, state.is_waiting, state.offer.has_value(), state.termination, state.is_finished,
                    state.condition);
}

template <typename... Bodies>
bool holds_any(const FormationBody& body) {
  return (std::holds_alternative<Bodies>(body) || ...);
}

}  // namespace

Formation::Formation(FormationOptions options) : options_(std::move(options)), join_client_(options_, outbox_) {
  if (options_.is_rendezvous_host) rendezvous_.emplace(options_, outbox_);
}

void Formation::follow_job(Nanoseconds now, const Membership& job, const std::vector<int>& job_ranks) {
  const MembershipVersion version{job.version.generation << kJobGenerationShift, job.version.id};
  if (version <= get_version()) return;
  Membership membership{.job_id = job.job_id,
                        .version = version,
                        .job_epoch_id = job.get_job_epoch_id(),
                        .settings = job.settings,
                        .costs = job.costs,
                        .max_payload_bytes = job.max_payload_bytes};
  if (membership_) membership.endpoints = membership_->endpoints;
  const std::vector<int> job_rank_hosts = job.list_rank_hosts();
  std::vector<int> rank_hosts(job_ranks.size());
  std::ranges::transform(job_ranks, rank_hosts.begin(), [&](int job_rank) { return job_rank_hosts[job_rank]; });
  for (const int host_id : std::set(rank_hosts.begin(), rank_hosts.end())) {
    membership.hosts.push_back(job.hosts[job.find_host(host_id).value()]);
  }
  set_placement(membership, rank_hosts);
  set_membership(now, std::move(membership));
}

void Formation::set_contacts(Nanoseconds now, std::vector<Address> contacts) {
  options_.contacts = std::move(contacts);
  join_client_.restart(now, sequence_ + 1);
}

void Formation::set_state(Nanoseconds now, HostState state) {
  if (get_reported_fields(state) != get_reported_fields(state_)) {
    join_client_.restart(now, sequence_ + 1);
    if (reconfiguration_) reconfiguration_->on_state_changed(now, state);
  }
  state_ = std::move(state);
  merge_termination(summary_.termination, state_.termination);
  check_settings();
}

HostStatus Formation::make_status() {
  HostStatus status{options_.self, ++sequence_, epoch_count_, false, options_.capacity, state_};
  // The host that had the reason may have exited, and the coordinator may have changed.
  status.state.termination = summary_.termination;
  return status;
}

void Formation::check_settings() {
  if (is_excluded_ || !membership_) return;
  JobSettings settings = membership_->settings;
  if (membership_->epoch_count > 0) settings = state_.settings.value_or(options_.apply_local_settings(settings));
  settings.takeover_after_ns = membership_->settings.takeover_after_ns;
  if (options_.communicator_id == 0) settings.rank_count = options_.rank_count;
  if (auto difference = describe_difference(membership_->settings, "the running job", settings, "this host")) {
    exclude_host(std::move(*difference));
  }
}

void Formation::exclude_host(std::string reason) {
  summary_.termination = {std::move(reason), EXIT_FAILURE};
  is_excluded_ = true;
}

void Formation::merge_summary(const StatusSummary& summary) {
  summary_.is_waiting = summary.is_waiting;
  summary_.missing_hosts = summary.missing_hosts;
  summary_.directive = summary.directive;
  summary_.is_released |= summary.is_released && state_.is_finished;
  merge_termination(summary_.termination, summary.termination);
}

void Formation::on_message(Nanoseconds now, const Address& source, const FormationMessage& message) {
  const bool is_other_job = membership_ && message.view && message.view->job_id != membership_->job_id;
  if (is_excluded_ || is_other_job || message.sender_incarnation == options_.self.incarnation) return;
  const Peer sender{message.sender_host_id, message.sender_incarnation, source};
  if (message.receiver_incarnation != options_.self.incarnation) {
    on_misaddressed_message(sender, message.body);
  } else {
    if (!membership_ || membership_->find_host(sender.host_id)) {
      contact_time_ = now;
    } else {
      spares_[sender.host_id] = sender;
    }
    const bool is_handled = handle_unversioned_message(now, sender, message);
    if (message.get_version() > get_version()) {
      on_newer_message(now, sender, message.body);
    } else if (message.get_version() < get_version()) {
      on_older_message(now, sender, message);
    } else if (!is_handled) {
      on_current_message(now, sender, message);
    }
  }
  seal_messages();
}

void Formation::on_misaddressed_message(const Peer& sender, const FormationBody& body) {
  if (const auto* const join = std::get_if<Join>(&body)) {
    outbox_.emplace_back(sender, Challenge{join->destination, join->status.sequence});
  } else if (holds_any<Query, Poll, TreeAck, Ping>(body)) {
    outbox_.emplace_back(sender, Challenge{});
  }
}

// Returns false unless the message is of a kind that hosts with different memberships exchange.
bool Formation::handle_unversioned_message(Nanoseconds now, const Peer& sender, const FormationMessage& message) {
  if (const auto* const challenge = std::get_if<Challenge>(&message.body)) {
    join_client_.on_challenge(now, sender, *challenge);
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
  if (holds_any<MembershipRequest>(message.body)) {
    outbox_.emplace_back(sender, *membership_);
  } else if (holds_any<Query>(message.body) ||
             (holds_any<Join, Poll>(message.body) && !(tree_ && tree_->is_delivering_to(now, sender)))) {
    outbox_.emplace_back(sender, QueryAck{sender.address});
  }
}

void Formation::on_newer_message(Nanoseconds now, const Peer& sender, const FormationBody& body) {
  if (const auto* const membership = std::get_if<Membership>(&body)) {
    if (membership->version > get_version() && membership->is_well_formed() && may_join(sender, *membership)) {
      adopt_membership(now, sender, *membership, nullptr);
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

bool Formation::may_join(const Peer& sender, const Membership& membership) const {
  if (membership_ || join_client_.is_contact(sender)) return true;
  // The successor of a dead rendezvous host may be building another first membership with this host's offer.
  if (join_client_.is_superseded(sender)) return false;
  // A job queries the addresses of its lost hosts, at which another job with the same key may have started.
  return membership.find_host(options_.self.host_id) || membership.rendezvous_hash == options_.rendezvous_hash;
}

void Formation::on_current_message(Nanoseconds now, const Peer& sender, const FormationMessage& message) {
  if (const auto* const progress = std::get_if<Progress>(&message.body)) {
    join_client_.on_progress(now, progress->sequence);
    warm_paths_.answered_incarnations.insert(sender.incarnation);
    merge_summary(progress->summary);
  }
  if (const auto* const join = std::get_if<Join>(&message.body); join != nullptr && rendezvous_) {
    Join observed = *join;
    observed.status.peer = sender;
    rendezvous_->on_join(now, observed);
  }
  if (!membership_) return;
  if (summary_.is_released) {
    if (holds_any<Query, Poll>(message.body)) outbox_.emplace_back(sender, Progress{.summary = summary_});
    return;
  }
  const std::optional<int> member = membership_->find_member(sender);
  // Only an agent that has the current membership counts, so a delayed message of a dead one ends no later epoch.
  if (!member && is_member() && membership_->find_host(sender.host_id)) replaced_hosts_.push_back(sender.host_id);
  if (member && tree_) {
    if (holds_any<Pong, TreeAck>(message.body)) tree_->record_contact(now, *member);
    if (const auto* const ack = std::get_if<TreeAck>(&message.body)) tree_->on_ack(*member, ack->phase);
    if (holds_any<Membership, MembershipUpdate, Start>(message.body) && tree_->is_started()) tree_->send_ack();
    if (holds_any<Start>(message.body)) tree_->start(now);
  }
  reconfiguration_->on_message(now, sender, message.view.value().ballot, message.body);
}

void Formation::apply_update(Nanoseconds now, const Peer& sender, const MembershipUpdate& update) {
  if (std::optional<Membership> membership = apply_membership_update(*membership_, update)) {
    adopt_membership(now, sender, std::move(*membership), &update);
  }
}

void Formation::adopt_membership(Nanoseconds now, const Peer& sender, Membership membership,
                                 const MembershipUpdate* update) {
  // An agent that has never been a member continues: the membership may list a predecessor that died after reporting.
  if (was_member_ && membership.find_host(options_.self.host_id) && !membership.find_member(options_.self)) {
    exclude_host(fmt::format("host {} has been replaced by another agent", options_.self.host_id));
    return;
  }
  set_membership(now, std::move(membership));
  if (!is_member()) {
    if (sender != options_.self) reconfiguration_->on_message(now, sender, {}, Pong{});
    return;
  }
  tree_.emplace(now, options_, *membership_, update, warm_paths_, outbox_);
  if (tree_->get_parent().incarnation == sender.incarnation) return;
  // The tree is broken, so the neighbors may lack the membership too.
  for (const Peer& peer : reconfiguration_->get_neighbors().get_overlay_neighbors()) outbox_.emplace_back(peer, Ping{});
}

void Formation::set_membership(Nanoseconds now, Membership membership) {
  seal_messages();
  rendezvous_.reset();
  tree_.reset();
  reconfiguration_.reset();
  membership_ = options_.store_membership(std::move(membership));
  epoch_count_ = std::max(epoch_count_, membership_->epoch_count);
  was_member_ |= is_member();
  request_time_ = kNever;
  replaced_hosts_.clear();
  summary_ = {.is_waiting = summary_.is_waiting && !membership_->has_epoch(), .termination = summary_.termination};
  if (is_member() && membership_->has_epoch()) {
    state_.offer.reset();
    state_.is_waiting = false;
  }
  reconfiguration_.emplace(now, options_, *membership_, outbox_, [this] { return make_status(); });
  reconfiguration_->on_state_changed(now, state_);
  check_settings();
}

void Formation::start_epoch(Nanoseconds now) {
  if (tree_) tree_->start(now);
}

void Formation::run_rendezvous(Nanoseconds now) {
  if (join_client_.consume_expiry(now)) {
    const HostStatus status = make_status();
    if (rendezvous_) rendezvous_->on_join(now, {options_.self.address, status});
    join_client_.send_status(status);
  }
  if (!rendezvous_) return;
  std::optional<Membership> membership = rendezvous_->on_tick(now);
  merge_summary(rendezvous_->get_summary());
  if (!membership) return;
  spares_ = rendezvous_->get_spares();
  adopt_membership(now, options_.self, std::move(*membership), nullptr);
  for (const auto& [host_id, spare] : spares_) outbox_.emplace_back(spare, *membership_);
}

// A new tree gets its first tick in the next call, after the caller has named the paths to warm.
void Formation::on_tick(Nanoseconds now) {
  if (is_excluded_) return;
  if (now >= request_time_) {
    outbox_.emplace_back(newer_peer_, MembershipRequest{});
    request_time_ = kNever;
    earliest_request_time_ = now + options_.retransmission_interval_ns;
  }
  if (tree_) tree_->on_tick(now);
  if (!membership_) {
    run_rendezvous(now);
  } else if (!summary_.is_released) {
    const std::optional<MembershipUpdate> update = reconfiguration_->on_tick(now);
    if (const std::optional<Poll>& poll = reconfiguration_->get_poll()) merge_summary(poll->summary);
    if (update) apply_update(now, options_.self, *update);
  }
  if (summary_.termination && is_member() && !std::exchange(has_notified_spares_, true)) notify_spares();
  seal_messages();
}

// The job may end before their next query. A lost host that was only paused finds these messages when it continues.
void Formation::notify_spares() {
  for (const Peer& peer : reconfiguration_->get_neighbors().list_former_hosts())
    spares_.try_emplace(peer.host_id, peer);
  for (const auto& [host_id, spare] : spares_) {
    if (membership_->find_host(host_id)) continue;
    outbox_.emplace_back(spare, *membership_);
    outbox_.emplace_back(spare, Progress{.summary = summary_});
  }
}

// A message must carry the membership and the ballot under which it was produced.
void Formation::seal_messages() {
  std::optional<SenderView> view;
  if (membership_) view = {membership_->job_id, membership_->version, reconfiguration_->get_ballot()};
  for (auto& [receiver, body] : outbox_) {
    messages_.push_back({receiver.address,
                         {options_.communicator_id, options_.self.host_id, options_.self.incarnation,
                          receiver.incarnation, view, std::move(body)}});
  }
  outbox_.clear();
}

std::vector<AddressedMessage> Formation::take_messages() {
  seal_messages();
  return std::exchange(messages_, {});
}

Nanoseconds Formation::get_next_deadline() const {
  if (is_excluded_) return kNever;
  return std::min({request_time_, tree_ ? tree_->get_next_deadline() : kNever,
                   membership_ ? kNever : join_client_.get_next_deadline(),
                   rendezvous_ ? rendezvous_->get_next_deadline() : kNever,
                   reconfiguration_ && !summary_.is_released ? reconfiguration_->get_next_deadline() : kNever});
}

std::string Formation::describe_missing_hosts() const {
  const bool is_summary_current = membership_ || rendezvous_ || !join_client_.is_unanswered();
  if (is_summary_current && !summary_.missing_hosts.empty()) return summary_.missing_hosts;
  if (membership_) return "the other hosts";
  // For example, the rendezvous host name resolves to a loopback address on this machine.
  return fmt::format(
      "host 0, which does not answer{}",
      contact_time_
          ? ""
          : "; check that --rendezvous resolves to its address on this host, and that no firewall blocks UDP");
}

}  // namespace rankscan::protocol
