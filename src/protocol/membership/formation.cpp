#include "protocol/membership/formation.hpp"

#include <fmt/format.h>

#include "base/assert.hpp"
#include "protocol/membership/rank_assignment.hpp"

namespace rankscan::protocol {
namespace {

// A sub-communicator's generation has the job's in its high bits.
constexpr unsigned kJobGenerationShift = 32;
// In silence timeouts. It covers the election of another coordinator.
constexpr int kMaxPollGapFactor = 3;
constexpr std::uint64_t kSpareHostIdCount = 1'000'000'000;

// The list of missing ranks is left out: it changes with each attachment, and travels with the next response.
auto get_reported_fields(const HostState& state) {
  return std::tuple(state.settings, state.is_waiting, state.offer.has_value(), state.termination, state.is_finished,
                    state.result, state.declared_outcome, state.condition, state.output_reports);
}

}  // namespace

Formation::Formation(FormationOptions options) : options_(std::move(options)), join_client_(options_, outbox_) {
  if (options_.is_rendezvous_host) rendezvous_.emplace(options_, outbox_);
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

std::uint64_t Formation::get_job_generation() const { return get_version().generation >> kJobGenerationShift; }

void Formation::set_state(Nanoseconds now, HostState state) {
  if (get_reported_fields(state) != get_reported_fields(state_)) {
    join_client_.restart(now, sequence_ + 1);
    if (reconfiguration_) reconfiguration_->on_state_changed(now, state);
  }
  if (options_.host_count > 0) join_client_.start_timer(now);
  state_ = std::move(state);
  add_declaration(state_.declared_outcome);
  merge_termination(summary_.termination, state_.termination);
  check_settings();
}

HostResponse Formation::make_response() {
  HostResponse response{options_.self, ++sequence_, epoch_count_, false, HostRole::kSpare, options_.capacity, state_};
  if (options_.get_max_rank_count) response.capacity.max_rank_count = options_.get_max_rank_count();
  if (options_.self.host_id < kFirstSpareHostId || store_.get_state().was_voter) {
    response.role = is_spare() && store_.has_kept_state(membership_->job_id) ? HostRole::kReturned : HostRole::kLearner;
  }
  if (is_voter()) response.role = store_.is_promise_stored() ? HostRole::kVoter : HostRole::kStoring;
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

bool Formation::has_had_quorum(Nanoseconds now, Nanoseconds duration_ns) const {
  return quorum_start_time_ <= now - duration_ns && now <= quorum_end_time_;
}

void Formation::merge_summary(const ResponseSummary& summary) {
  summary_.is_waiting = summary.is_waiting;
  summary_.missing_hosts = summary.missing_hosts;
  summary_.directive = summary.directive;
  summary_.is_declaration_replicated |= summary.is_declaration_replicated;
  summary_.is_released |= summary.is_released && state_.is_finished;
  merge_termination(summary_.termination, summary.termination);
  add_declaration(summary.declared_outcome);
}

// A restarted host is the same voter, so its vote must not outlive the declaration that it has reported.
void Formation::add_declaration(const std::optional<JobOutcome>& outcome) {
  merge_declaration(summary_.declared_outcome, outcome);
  if (membership_) store_.add_declaration(summary_.declared_outcome);
}

void Formation::apply_update(Nanoseconds now, const Peer& sender, const MembershipUpdate& update) {
  if (std::optional<Membership> membership = apply_membership_update(*membership_, update);
      membership && membership->job_id == membership_->job_id) {
    adopt_membership(now, sender, std::move(*membership), &update);
  }
}

void Formation::adopt_membership(Nanoseconds now, const Peer& sender, Membership membership,
                                 const MembershipUpdate* update) {
  stamp_messages();
  if (store_.find_membership(membership.job_id) != nullptr) options_.self.host_id = store_.get_state().host_id;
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
  if (!store_.is_displaced(membership)) return true;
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
  stamp_messages();
  const bool is_amendment = membership.version.id == get_version().id && reconfiguration_;
  HostBitmap completed_hosts = is_amendment ? reconfiguration_->get_completed_hosts() : HostBitmap();
  rendezvous_.reset();
  tree_.reset();
  reconfiguration_.reset();
  membership_ = options_.store_membership(std::move(membership));
  epoch_count_ = std::max(epoch_count_, membership_->epoch_count);
  store_.set_membership(*membership_);
  add_declaration(store_.get_state().declared_outcome);
  if (!placement_ || placement_->get_placement_version() != membership_->get_placement_version()) {
    placement_ = membership_;
    warm_hosts_.clear();
  }
  request_time_ = kNever;
  replaced_hosts_.clear();
  const bool begins_epoch = membership_->has_epoch() && !is_amendment;
  summary_ = {.is_waiting = summary_.is_waiting && !begins_epoch,
              .termination = summary_.termination,
              .declared_outcome = summary_.declared_outcome};
  if (is_member() && begins_epoch) {
    state_.offer.reset();
    state_.is_waiting = false;
  }
  std::erase_if(state_.output_reports, [this](const OutputReport& report) { return !is_output_pending(report); });
  reconfiguration_.emplace(now, options_, *membership_, store_, outbox_, [this] { return make_response(); });
  reconfiguration_->inherit_completed_hosts(std::move(completed_hosts));
  reconfiguration_->on_state_changed(now, state_);
  check_settings();
}

bool Formation::is_output_pending(const OutputReport& report) const {
  return is_member() && !membership_->outputs.contains(report) &&
         membership_->outputs.has_room_for(report, options_.host_count);
}

void Formation::prepare_paths(const std::vector<Peer>& peers) {
  for (const Peer& peer : peers) {
    if (tree_ && !warm_paths_.responded_incarnations.contains(peer.incarnation)) outbox_.emplace_back(peer, Ping{});
  }
}

void Formation::start_epoch(Nanoseconds now) {
  if (tree_) tree_->start(now);
}

void Formation::run_reconfiguration(Nanoseconds now) {
  // The last quarter of the linger time is for the agreement.
  const Nanoseconds outcome_time = add_duration(conclusion_time_, get_linger_time(membership_->settings) / 4 * 3);
  Reconfiguration& reconfiguration = reconfiguration_.value();
  const std::optional<MembershipUpdate> update = reconfiguration.on_tick(now, {outcome_time, is_started()});
  const std::optional<Poll>& poll = reconfiguration.get_poll();
  if (poll) merge_summary(poll->summary);
  response_time_ = std::max(response_time_, reconfiguration.get_response_time());
  // The failure of ranks that ran a second time does not end the job, which may still need this host's vote.
  // Like its predecessor, the host waits for a silent host, unless a rank has declared the outcome.
  if (reconfiguration.has_complete_predecessor() && poll && !poll->summary.has_failed()) {
    const Nanoseconds wait_ns = summary_.declared_outcome ? 0 : options_.result_timeout_ns;
    conclusion_time_ = std::max(conclusion_time_, std::min(now, add_duration(response_time_, wait_ns)));
  }
  if (const std::optional<Nanoseconds>& quorum_time = reconfiguration.get_quorum_time()) {
    if (quorum_start_time_ == kNever || *quorum_time > quorum_end_time_) quorum_start_time_ = *quorum_time;
    quorum_end_time_ = *quorum_time + kMaxPollGapFactor * options_.get_silence_timeout();
  }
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
  if (!is_excluded_) check_next_job_deadline(now);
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
  store_.store_state(now);
  if (first_membership_ && store_.is_flushed()) adopt_first_membership(now);
  if (summary_.has_failed() || summary_.declared_outcome) conclusion_time_ = std::min(conclusion_time_, now);
  if (announcer_) {
    announcer_->on_tick(now);
  } else if (summary_.termination && is_member() && !std::exchange(has_notified_spares_, true)) {
    notify_spares();
  }
  stamp_messages();
}

// A message must carry the membership and the ballot under which it was produced.
void Formation::stamp_messages() {
  std::optional<SenderView> view;
  if (membership_) view = {membership_->job_id, membership_->version, store_.get_state().promise, get_phase()};
  for (auto& [receiver, body] : outbox_) {
    if (receiver.is_missing()) continue;
    messages_.push_back({receiver.address,
                         {options_.communicator_id, options_.self.host_id, options_.self.incarnation,
                          receiver.incarnation, view, std::move(body)}});
  }
  outbox_.clear();
}

std::vector<AddressedMessage> Formation::take_messages() {
  stamp_messages();
  return std::exchange(messages_, {});
}

Nanoseconds Formation::get_next_deadline() const {
  if (is_excluded_) return kNever;
  if (first_membership_) return store_.get_next_deadline();
  if (announcer_) return std::min(announcer_->get_next_deadline(), store_.get_next_deadline());
  return std::min({store_.get_next_deadline(), request_time_, tree_ ? tree_->get_next_deadline() : kNever,
                   membership_ ? kNever : std::min(join_client_.get_next_deadline(), next_job_deadline_),
                   rendezvous_ ? rendezvous_->get_next_deadline() : kNever,
                   reconfiguration_ && !summary_.is_released ? reconfiguration_->get_next_deadline() : kNever});
}

}  // namespace rankscan::protocol
