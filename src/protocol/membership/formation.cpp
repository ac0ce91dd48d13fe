#include "protocol/membership/formation.hpp"

#include <fmt/format.h>

#include "base/assert.hpp"
#include "protocol/membership/rank_assignment.hpp"

namespace rankscan::protocol {
namespace {

// A sub-communicator's generation has the job's in its high bits.
constexpr unsigned kJobGenerationShift = 32;
// A host may exit before it could repeat its acknowledgement of the end. If all copies are lost, the sender lingers.
constexpr std::size_t kAckCopyCount = 4;
constexpr std::uint64_t kSpareHostIdCount = 1'000'000'000;

// The list of missing ranks is left out: it changes with each attachment, and travels with the next response.
auto get_reported_fields(const HostState& state) {
  return std::tuple(state.settings, state.is_waiting, state.offer.has_value(), state.termination, state.is_finished,
                    state.result, state.declared_outcome, state.condition);
}

template <typename... Bodies>
bool holds_any(const FormationBody& body) {
  return (std::holds_alternative<Bodies>(body) || ...);
}

}  // namespace

Formation::Formation(FormationOptions options) : options_(std::move(options)), join_client_(options_, outbox_) {
  if (options_.is_rendezvous_host) rendezvous_.emplace(options_, outbox_);
}

// An agent that its launcher has restarted is still part of the job. A new launcher goes to the rendezvous instead.
void Formation::resume_job(Nanoseconds now) {
  const DurableState& state = record_.get_state();
  if (std::exchange(has_resumed_, true) || state.launcher_id != options_.launcher_id) return;
  if (const EndedJob* const job = state.find_ended_job(state.job_id)) {
    end_job(now, *job);
  } else if (state.membership) {
    adopt_membership(now, options_.self, *state.membership, nullptr);
  }
}

void Formation::follow_job(Nanoseconds now, const Membership& job, const std::vector<int>& job_ranks) {
  const MembershipVersion job_version = job.get_placement_version();
  const MembershipVersion version{job_version.generation << kJobGenerationShift, job_version.id};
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
  if (resolve_displacement(membership)) set_membership(now, std::move(membership));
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
  if (options_.host_count > 0) join_client_.start_timer(now);
  state_ = std::move(state);
  merge_declaration(summary_.declared_outcome, state_.declared_outcome);
  merge_termination(summary_.termination, state_.termination);
  check_settings();
}

HostResponse Formation::make_response() {
  HostResponse response{options_.self, ++sequence_, epoch_count_, false, HostRole::kSpare, options_.capacity, state_};
  if (options_.self.host_id < kFirstSpareHostId || record_.get_state().was_voter) response.role = HostRole::kLearner;
  if (is_voter()) response.role = record_.is_promise_stored() ? HostRole::kVoter : HostRole::kStoring;
  // The host that had the reason may have exited, and the coordinator may have changed.
  response.state.termination = summary_.termination;
  response.state.declared_outcome = summary_.declared_outcome;
  return response;
}

std::optional<std::string> Formation::find_settings_difference(const Membership& membership) const {
  JobSettings settings = membership.settings;
  if (membership.epoch_count > 0) settings = state_.settings.value_or(options_.apply_local_settings(settings));
  settings = inherit_placement_settings(settings, membership.settings);
  if (options_.communicator_id == 0) settings.rank_count = options_.rank_count;
  return describe_difference(membership.settings, "the running job", settings, "this host");
}

void Formation::check_settings() {
  if (is_excluded_ || !membership_) return;
  if (auto difference = find_settings_difference(*membership_)) exclude_host(std::move(*difference));
}

void Formation::exclude_host(std::string reason) {
  summary_.termination = {std::move(reason), EXIT_FAILURE};
  is_excluded_ = true;
}

// The job may have completed calls behind a partition for all that time, so its own recovery may only have begun.
void Formation::on_wait_expired(std::string reason) {
  if (options_.communicator_id == 0 && membership_ && !is_member() && !is_spare() && !is_voter()) {
    exclude_host(std::move(reason));
  }
}

void Formation::merge_summary(const ResponseSummary& summary) {
  summary_.is_waiting = summary.is_waiting;
  summary_.missing_hosts = summary.missing_hosts;
  summary_.directive = summary.directive;
  summary_.is_released |= summary.is_released && state_.is_finished;
  merge_termination(summary_.termination, summary.termination);
  merge_declaration(summary_.declared_outcome, summary.declared_outcome);
}

void Formation::on_progress(Nanoseconds now, const ResponseSummary& summary, const std::vector<JobInquiry>& inquiries) {
  merge_summary(summary);
  if (membership_) return;
  if (summary.have_all_responded) response_time_ = now;
  if (inquiries == inquiries_) return;
  inquiries_ = inquiries;
  for (const JobInquiry& inquiry : inquiries_) {
    if (inquiry.retirement_generation != 0) record_.add_retirement({inquiry.job_id, inquiry.retirement_generation});
    join_client_.restart(now, sequence_ + 1);
  }
}

void Formation::on_message(Nanoseconds now, const Address& source, const FormationMessage& message) {
  resume_job(now);
  if (is_excluded_ || first_membership_) return;
  if (message.sender_incarnation == options_.self.incarnation) {
    if (reconfiguration_) reconfiguration_->on_own_message(message.receiver_incarnation);
    return;
  }
  const Peer sender{message.sender_host_id, message.sender_incarnation, source};
  const EndedJob* const ended_job = message.view ? record_.get_state().find_ended_job(message.view->job_id) : nullptr;
  const bool is_other_job = membership_ && message.view && message.view->job_id != membership_->job_id;
  if (const auto* const end = std::get_if<JobEnd>(&message.body)) {
    on_job_end(now, sender, *end);
  } else if (ended_job != nullptr) {
    // The sender may exit on this answer alone, before any announcement reaches it.
    outbox_.emplace_back(sender, JobEnd{*ended_job, has_job_ended()});
  } else if (!is_other_job && !has_job_ended()) {
    on_job_message(now, sender, message);
  }
  seal_messages();
}

void Formation::on_job_end(Nanoseconds now, const Peer& sender, const JobEnd& end) {
  if (!membership_) {
    if (record_.find_membership(end.job.job_id) != nullptr) {
      record_.add_ended_job(end.job);
      join_client_.restart(now, sequence_ + 1);
    }
  } else if (membership_->job_id == end.job.job_id && !has_job_ended()) {
    end_job(now, end.job);
  }
  if (announcer_ && announcer_->get_job().job_id == end.job.job_id) announcer_->remove_receiver(sender);
  if (end.needs_ack) outbox_.insert(outbox_.end(), kAckCopyCount, {sender, JobEnd{end.job}});
}

void Formation::on_job_message(Nanoseconds now, const Peer& sender, const FormationMessage& message) {
  if (message.receiver_incarnation != options_.self.incarnation) {
    on_misaddressed_message(sender, message.body);
    return;
  }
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
  if (record_.has_retired(view.job_id, view.version.generation)) return;
  if (const auto* const membership = std::get_if<Membership>(&body)) {
    if (membership->job_id == view.job_id && membership->version == view.version && membership->is_well_formed() &&
        may_join(sender, view.phase, *membership)) {
      const Membership* const stored = record_.find_membership(view.job_id);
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

bool Formation::may_join(const Peer& sender, JobPhase phase, const Membership& membership) const {
  if (membership_) return true;
  const bool is_stored_job = record_.find_membership(membership.job_id) != nullptr;
  const Peer* const listed = membership.find_listed_peer(options_.self.host_id);
  const bool has_been_listed = !is_stored_job && listed != nullptr && record_.is_own_agent(*listed);
  // A launcher that starts while a job ends waits for the next job, unless its vote can help to complete this one.
  if (!has_been_listed && phase > (is_stored_job ? JobPhase::kCompleting : JobPhase::kRunning)) return false;
  // A host whose ranks have given up would pass their failure to a job that runs without it.
  if (!has_been_listed && summary_.termination) return false;
  if (join_client_.is_contact(sender)) return true;
  // A spare that has outlived its job must not prevent a new job with other options.
  if (!membership.find_host(sender.host_id) && find_settings_difference(membership)) return false;
  // Restarted hosts and spares without votes would otherwise pass a dead job on to each other forever.
  const bool has_vote = listed != nullptr && record_.is_own_agent(*listed) && membership.is_voter(listed->host_id);
  if (!has_vote && !membership.is_voter(sender.host_id)) return false;
  // The successor of a dead rendezvous host may be building another first membership with this host's offer.
  if (join_client_.is_superseded(sender) && !is_stored_job) return false;
  // A job queries the addresses of its lost hosts, at which another job with the same key may have started.
  return is_stored_job || membership.find_host(options_.self.host_id) ||
         membership.rendezvous_hash == options_.rendezvous_hash;
}

void Formation::on_current_message(Nanoseconds now, const Peer& sender, const FormationMessage& message) {
  if (const auto* const progress = std::get_if<Progress>(&message.body)) {
    join_client_.on_progress(now, progress->sequence);
    warm_paths_.responded_incarnations.insert(sender.incarnation);
    on_progress(now, progress->summary, progress->inquiries);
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

void Formation::apply_update(Nanoseconds now, const Peer& sender, const MembershipUpdate& update) {
  if (std::optional<Membership> membership = apply_membership_update(*membership_, update);
      membership && membership->job_id == membership_->job_id) {
    adopt_membership(now, sender, std::move(*membership), &update);
  }
}

void Formation::adopt_membership(Nanoseconds now, const Peer& sender, Membership membership,
                                 const MembershipUpdate* update) {
  seal_messages();
  if (record_.find_membership(membership.job_id) != nullptr) options_.self.host_id = record_.get_state().host_id;
  if (!resolve_displacement(membership)) return;
  set_membership(now, std::move(membership));
  if (!is_member()) {
    if (sender.incarnation != options_.self.incarnation) reconfiguration_->on_message(now, sender, {}, Pong{});
    return;
  }
  tree_.emplace(now, options_, *membership_, update, warm_paths_, outbox_);
  tree_->warm_paths(now, warm_hosts_);
  if (tree_->get_parent().incarnation == sender.incarnation) return;
  // The tree is broken, so the neighbors may lack the membership too.
  for (const Peer& peer : reconfiguration_->get_neighbors().get_overlay_neighbors()) outbox_.emplace_back(peer, Ping{});
}

// A host whose identifier another has taken continues as a spare: if it exited, its supervisor would start it again,
// and it would displace the other in turn. Returns false if the communicator has no spares.
bool Formation::resolve_displacement(const Membership& membership) {
  if (!record_.is_displaced(membership)) return true;
  if (options_.host_count == 0) {
    exclude_host(fmt::format("host {} has been replaced by another agent", options_.self.host_id));
    return false;
  }
  while (membership.find_listed_peer(options_.self.host_id) != nullptr) {
    options_.self.host_id = kFirstSpareHostId + static_cast<int>(options_.generate_random_id() % kSpareHostIdCount);
  }
  return true;
}

void Formation::set_membership(Nanoseconds now, Membership membership) {
  RANKSCAN_ASSERT(!has_job_ended() && membership.version > get_version());
  seal_messages();
  rendezvous_.reset();
  tree_.reset();
  reconfiguration_.reset();
  membership_ = options_.store_membership(std::move(membership));
  epoch_count_ = std::max(epoch_count_, membership_->epoch_count);
  record_.set_membership(*membership_);
  if (!placement_ || placement_->get_placement_version() != membership_->get_placement_version()) {
    placement_ = membership_;
    warm_hosts_.clear();
  }
  request_time_ = kNever;
  replaced_hosts_.clear();
  summary_ = {.is_waiting = summary_.is_waiting && !membership_->has_epoch(),
              .termination = summary_.termination,
              .declared_outcome = summary_.declared_outcome};
  if (is_member() && membership_->has_epoch()) {
    state_.offer.reset();
    state_.is_waiting = false;
  }
  reconfiguration_.emplace(now, options_, *membership_, record_, outbox_, [this] { return make_response(); });
  reconfiguration_->on_state_changed(now, state_);
  check_settings();
}

void Formation::start_epoch(Nanoseconds now) {
  if (tree_) tree_->start(now);
}

void Formation::run_rendezvous(Nanoseconds now) {
  if (join_client_.consume_expiry(now)) {
    record_.flush_state();
    const HostResponse response = make_response();
    const std::optional<HostHistory> history = record_.make_history(inquiries_);
    if (rendezvous_) rendezvous_->on_join(now, {options_.self.address, response, history});
    join_client_.send_join(response, history);
    if (const auto& stored = record_.get_state().membership) join_client_.query_stored_host(now, *stored);
  }
  if (!rendezvous_) return;
  std::optional<Membership> membership = rendezvous_->on_tick(now);
  on_progress(now, rendezvous_->get_summary(), rendezvous_->get_inquiries());
  if (!membership) return;
  first_membership_ = options_.store_membership(std::move(*membership));
  record_.set_membership(*first_membership_);
}

// It is stored first. Otherwise a successor of this agent could start another job with the hosts that miss it.
void Formation::adopt_first_membership(Nanoseconds now) {
  adopt_membership(now, options_.self, *std::exchange(first_membership_, nullptr), nullptr);
  for (const IdleHost& spare : membership_->idle_hosts) outbox_.emplace_back(spare.peer, *membership_);
}

void Formation::run_reconfiguration(Nanoseconds now) {
  // The last quarter of the linger time is for the agreement.
  const Nanoseconds outcome_time = add_duration(conclusion_time_, get_linger_time(membership_->settings) / 4 * 3);
  Reconfiguration& reconfiguration = reconfiguration_.value();
  const std::optional<MembershipUpdate> update = reconfiguration.on_tick(now, {outcome_time, is_started()});
  if (const std::optional<Poll>& poll = reconfiguration.get_poll()) merge_summary(poll->summary);
  response_time_ = std::max(response_time_, reconfiguration.get_response_time());
  if (!update) return;
  if (update->ended_job) {
    end_job(now, *update->ended_job);
  } else {
    apply_update(now, options_.self, *update);
  }
}

// A new tree gets its first tick in the next call, after the caller has named the paths to warm.
void Formation::on_tick(Nanoseconds now) {
  resume_job(now);
  if (is_excluded_) return;
  if (now >= request_time_) {
    outbox_.emplace_back(newer_peer_, MembershipRequest{});
    request_time_ = kNever;
    earliest_request_time_ = now + options_.retransmission_interval_ns;
  }
  if (tree_) tree_->on_tick(now);
  if (!membership_ && !first_membership_ && !has_job_ended()) {
    run_rendezvous(now);
  } else if (reconfiguration_ && !summary_.is_released) {
    run_reconfiguration(now);
  }
  record_.store_state(now);
  if (first_membership_ && record_.is_flushed()) adopt_first_membership(now);
  if (summary_.has_failed() || summary_.declared_outcome) conclusion_time_ = std::min(conclusion_time_, now);
  if (announcer_) {
    announcer_->on_tick(now);
  } else if (summary_.termination && is_member() && !std::exchange(has_notified_spares_, true)) {
    notify_spares();
  }
  seal_messages();
}

void Formation::end_job(Nanoseconds now, const EndedJob& job) {
  RANKSCAN_ASSERT(!has_job_ended());
  seal_messages();
  conclusion_time_ = std::min(conclusion_time_, now);
  EndAnnouncer& announcer = announcer_.emplace(now, options_, job, outbox_);
  if (reconfiguration_) {
    announcer.add_receivers(now, options_, *membership_,
                            reconfiguration_->get_neighbors().list_receivers(now, std::nullopt),
                            conclusion_time_ + get_linger_time(membership_->settings));
  }
  rendezvous_.reset();
  tree_.reset();
  reconfiguration_.reset();
  request_time_ = kNever;
  record_.add_ended_job(job);
  const JobOutcome outcome =
      get_outcome().value_or(JobOutcome{.message = job.outcome ? "the job ended before this host had joined it"
                                                               : "restarted hosts have begun a new job"});
  merge_termination(summary_.termination, TerminationReason{outcome.message, outcome.exit_status});
}

// The job may end before their next query. A lost host that was only paused finds these messages when it continues.
void Formation::notify_spares() {
  for (const Peer& spare : list_informed_hosts(*membership_, options_.self.host_id)) {
    outbox_.emplace_back(spare, *membership_);
    outbox_.emplace_back(spare, Progress{.summary = summary_});
  }
}

// A message must carry the membership and the ballot under which it was produced.
void Formation::seal_messages() {
  std::optional<SenderView> view;
  if (membership_) view = {membership_->job_id, membership_->version, record_.get_state().promise, get_phase()};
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
  if (first_membership_) return record_.get_next_deadline();
  if (announcer_) return std::min(announcer_->get_next_deadline(), record_.get_next_deadline());
  return std::min({record_.get_next_deadline(), request_time_, tree_ ? tree_->get_next_deadline() : kNever,
                   membership_ ? kNever : join_client_.get_next_deadline(),
                   rendezvous_ ? rendezvous_->get_next_deadline() : kNever,
                   reconfiguration_ && !summary_.is_released ? reconfiguration_->get_next_deadline() : kNever});
}

bool Formation::is_released() const {
  if (is_excluded_) return true;
  if (announcer_) return announcer_->is_complete() && record_.is_flushed();
  return summary_.is_released || (is_spare() && !state_.result);
}

std::optional<JobOutcome> Formation::get_outcome() const {
  if (!announcer_) return std::nullopt;
  const EndedJob& job = announcer_->get_job();
  const bool has_taken_part = record_.get_state().was_launcher_listed ||
                              std::ranges::count(job.unlisted_incarnations, options_.self.incarnation) > 0;
  return has_taken_part ? job.outcome : std::nullopt;
}

JobPhase Formation::get_phase() const {
  if (summary_.declared_outcome) {
    return summary_.declared_outcome->is_complete() ? JobPhase::kCompleting : JobPhase::kAborting;
  }
  if (summary_.has_failed() || summary_.directive.action == JobAction::kStop) return JobPhase::kAborting;
  return summary_.termination ? JobPhase::kCompleting : JobPhase::kRunning;
}

std::string Formation::describe_missing_hosts() const {
  std::string description = describe_awaited_hosts();
  if (!membership_ && record_.get_state().membership && inquiries_.empty()) {
    description +=
        "; an earlier job of this host may still be running, so a new job also needs a majority of its hosts, "
        "or --force-new-job";
  }
  return description;
}

std::string Formation::describe_awaited_hosts() const {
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
