#include "protocol/membership/agent_core.hpp"

#include <fmt/format.h>

#include "base/index_ranges.hpp"
#include "protocol/membership/rank_assignment.hpp"
#include "protocol/policy/move_rules.hpp"
#include "protocol/policy/policy_events.hpp"
#include "protocol/view_change/overlay.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kSplitChecksPerTimeout = 32;
// A minute. Without any timeout, nothing else would end the wait for a host whose agent is lost.
constexpr int kSplitChecksWithoutTimeout = 600;
constexpr int kQuietCheckCount = 4;                 // After a host's message, so many checks send it no ping.
constexpr std::size_t kMaxDepartureQueryCount = 8;  // For each subgroup in each check.

using CommunicatorMap = std::map<std::uint64_t, std::unique_ptr<HostedCommunicator>>;

// Members wait for the first epoch of a sub-communicator.
bool is_forming(const HostedCommunicator& communicator) {
  return communicator.is_waiting() && !communicator.get_formation().has_had_epoch();
}

// The silence of a member's host after which a subgroup's recovery fails, so that its ranks recover the job, and the
// host is replaced. It is kNever if the job could not replace that host.
Nanoseconds get_recovery_silence_limit(const Membership& job, Relocation relocation) {
  constexpr Nanoseconds kMinSilenceNs = 1'000'000'000;
  return job.idle_hosts.empty() ? std::max(job.settings.get_takeover_delay(relocation), kMinSilenceNs) : kMinSilenceNs;
}

std::vector<Peer> list_neighbor_peers(const Formation& formation) {
  std::vector<Peer> peers;
  if (!formation.is_member()) return peers;
  const Membership& membership = *formation.get_membership();
  const int own_host = membership.find_member(formation.get_self()).value();
  for (const int host : list_neighbors(own_host, static_cast<int>(membership.hosts.size()))) {
    peers.push_back(membership.hosts[host]);
  }
  return peers;
}

bool has_possible_parent_subgroup(const CommunicatorMap& communicators, const HostedCommunicator& child) {
  const std::set<int> child_ranks(child.get_job_ranks().begin(), child.get_job_ranks().end());
  return std::ranges::any_of(communicators, [&](const auto& entry) {
    const HostedCommunicator& parent = *entry.second;
    const auto is_child_rank = [&](int job_rank) { return child_ranks.contains(job_rank); };
    return parent.get_epoch() != nullptr && parent.has_open_members() &&
           std::ranges::count_if(parent.get_job_ranks(), is_child_rank) == std::ssize(child_ranks);
  });
}

// The ranks outside `child` may close the job's communicator, and so may its members if they split a subgroup.
bool ends_formation(const Decision& job_decision, const CommunicatorMap& communicators,
                    const HostedCommunicator& child) {
  if (!Status(job_decision.code, "").is_transient() || child.get_epoch() != nullptr) return false;
  if (job_decision.failure_cause != FailureCause::kCommunicatorClosed) return true;
  const auto has_closed = [&](int job_rank) { return std::ranges::binary_search(job_decision.failed_ranks, job_rank); };
  return std::ranges::any_of(child.get_job_ranks(), has_closed) && !has_possible_parent_subgroup(communicators, child);
}

Status make_recover_status() {
  return {StatusCode::kRankFailed, FailureCause::kRecoverCalled, "a rank of the job called recover()"};
}

// After the disposal of `child`, a late member would create it again, and wait alone until the job's epoch fails.
bool must_refuse_late_members(const HostedCommunicator& job, const HostedCommunicator& child) {
  const std::optional<TerminationReason> reason = child.get_termination();
  const EpochDriver* const job_epoch = job.get_epoch();
  return reason && reason->exit_status != 0 && !job.get_termination() && job_epoch != nullptr &&
         !job_epoch->is_frozen();
}

// Successive values of `check_index` cover all hosts of `child`, including this one.
Outbox make_departure_queries(const HostedCommunicator& child, std::size_t check_index) {
  const Membership& membership = *child.get_formation().get_membership();
  Outbox queries;
  for (std::size_t count = 0; count < std::min(kMaxDepartureQueryCount, membership.hosts.size()); ++count) {
    const Peer& peer = membership.hosts[(check_index * kMaxDepartureQueryCount + count) % membership.hosts.size()];
    DepartureQuery query;
    for (const int rank : membership.list_ranks(peer.host_id)) query.job_ranks.push_back(child.get_job_ranks()[rank]);
    queries.emplace_back(peer, std::move(query));
  }
  return queries;
}

// A membership does not list launchers, so this misses a host that has been replaced. OutputAudit does not.
// All virtual nodes have the launcher `own_launcher_id`.
std::optional<LostOutput> find_removed_output(const Membership& membership, std::uint64_t own_launcher_id) {
  return membership.outputs.find_irreplaceable_output([&](const CopySet& copy_set) {
    return std::ranges::none_of(copy_set, [&](const StorageHost& host) {
      return host.launcher_id == own_launcher_id || membership.find_listed_peer(host.host_id) != nullptr;
    });
  });
}

bool is_listed_as_idle(const Membership& membership, const Peer& agent) {
  const IdleHost* const entry = membership.find_idle_host(agent.host_id);
  return entry != nullptr && entry->peer.incarnation == agent.incarnation;
}

Nanoseconds get_split_check_interval(const JobSettings& settings) {
  constexpr Nanoseconds kIntervalWithoutTimeoutNs = 100'000'000;
  return settings.timeout_ns == kNever ? kIntervalWithoutTimeoutNs : settings.timeout_ns / kSplitChecksPerTimeout;
}

}  // namespace

AgentCore::AgentCore(AgentCoreOptions options, AgentPlatform& platform)
    : job_options_(std::move(options.formation)),
      relocatable_start_timeout_ns_(options.relocatable_start_timeout_ns),
      context_{platform, options.recover_timeout_ns} {
  job_options_.start_timeout_ns = std::min(job_options_.start_timeout_ns, options.recover_timeout_ns / 2);
  context_.has_foreign_launcher = job_options_.host_count == 0;
  job_options_.result_timeout_ns = options.recover_timeout_ns;
  communicators_[0] = std::make_unique<HostedCommunicator>(context_, job_options_, options.local_rank_count);
}

void AgentCore::add_rank(int job_rank) {
  if (get_job().has_member(job_rank)) return;
  get_job().add_member(job_rank, job_rank);
  local_ranks_.insert(std::ranges::upper_bound(local_ranks_, job_rank), job_rank);
}

void AgentCore::on_rank_connected(int job_rank, const JobSettings& settings, std::string program) {
  context_.programs[job_rank] = std::move(program);
  get_job().on_connect(job_rank);
  if (!context_.settings) context_.settings = settings;
  if (const auto difference =
          describe_difference(*context_.settings, "an earlier rank", settings, fmt::format("rank {}", job_rank))) {
    get_job().record_termination({*difference, EXIT_FAILURE});
  }
}

void AgentCore::on_attach(Nanoseconds now, int job_rank, std::uint64_t request_id, std::uint64_t communicator_id,
                          const std::vector<int>& job_ranks) {
  if (!get_job().has_member(job_rank)) return;  // The rank has moved to another host, and is about to be killed.
  HostedCommunicator* communicator = find_communicator(communicator_id);
  if (communicator == nullptr && (job_ranks.empty() || disposed_generations_.contains(communicator_id))) {
    context_.platform.refuse_attachment(
        job_rank, request_id,
        job_ranks.empty()
            ? Status(StatusCode::kUnavailable, FailureCause::kCommunicatorClosed,
                     "cannot assemble all ranks: a member has closed the communicator, or has exited")
            : Status(StatusCode::kUnavailable, "cannot assemble all ranks: an earlier subgroup had the same tag"));
    return;
  }
  if (communicator == nullptr && std::ranges::count(job_ranks, job_rank) > 0) {
    communicator = create_sub_communicator(now, communicator_id, job_ranks);
  }
  if (communicator == nullptr || !communicator->has_member(job_rank)) {
    context_.platform.refuse_attachment(
        job_rank, request_id,
        {StatusCode::kInvalidArgument, fmt::format("rank {} is not a member of the communicator", job_rank)});
    return;
  }
  if (communicator_id != 0 && !job_ranks.empty() && job_ranks != communicator->get_job_ranks()) {
    communicator->record_termination(
        {describe_order_conflict(fmt::format("rank {} of the job", job_rank), "another member"), EXIT_FAILURE});
  }
  context_.failed_subgroup_ranks.erase(job_rank);
  communicator->on_attach(now, job_rank, request_id);
}

HostedCommunicator* AgentCore::create_sub_communicator(Nanoseconds now, std::uint64_t communicator_id,
                                                       const std::vector<int>& job_ranks) {
  const std::shared_ptr<const Membership>& job = get_job().get_formation().get_membership();
  const auto [least_rank, greatest_rank] = std::ranges::minmax(job_ranks);
  if (!job || least_rank < 0 || greatest_rank >= job_options_.rank_count) return nullptr;
  FormationOptions options = job_options_;
  options.communicator_id = communicator_id;
  options.self = get_job().get_formation().get_self();
  options.rank_count = static_cast<int>(job_ranks.size());
  options.host_count = 0;
  options.estimated_host_count = static_cast<int>(std::min(job_ranks.size(), job->hosts.size()));
  options.is_rendezvous_host = false;
  options.contacts.clear();
  auto& communicator = communicators_[communicator_id];
  communicator = std::make_unique<HostedCommunicator>(context_, std::move(options), 0, job_ranks);
  communicator->follow_job(now, *job);
  return communicator.get();
}

void AgentCore::on_cancel(Nanoseconds now, int job_rank, std::uint64_t communicator_id, StatusCode code,
                          const std::string& description) {
  if (HostedCommunicator* const communicator = find_communicator(communicator_id)) {
    communicator->on_member_lost(now, job_rank, code, description);
  }
}

// A rank may connect again, so closing the job's communicator does not terminate it; only the exit does.
void AgentCore::on_close(Nanoseconds now, int job_rank, std::uint64_t communicator_id) {
  HostedCommunicator* const communicator = find_communicator(communicator_id);
  if (communicator == nullptr || !communicator->has_member(job_rank)) return;
  communicator->on_close(now, job_rank);
  if (communicator_id == 0) return;
  record_subgroup_departure(job_rank, *communicator);
  communicator->record_termination({.message = fmt::format("rank {} of the job has closed the communicator", job_rank),
                                    .failure_cause = FailureCause::kCommunicatorClosed});
}

void AgentCore::on_rank_lost(Nanoseconds now, int job_rank, const std::string& description) {
  for (const auto& [id, communicator] : communicators_) {
    communicator->on_member_lost(now, job_rank, StatusCode::kRankFailed, description);
    // A new process joins only the job's communicator, so no recovery can complete. See abort_first_formation for
    // split().
    if (id != 0 && communicator->get_epoch() != nullptr && communicator->has_member(job_rank) &&
        !communicator->has_closed(job_rank)) {
      record_subgroup_departure(job_rank, *communicator);
      communicator->record_lost_member(fmt::format("rank {} of the job {}", job_rank, description));
    }
  }
}

void AgentCore::record_crash(Nanoseconds now, int job_rank) {
  const Formation& job = get_job().get_formation();
  if (!job.get_membership() || should_count_crash(*job.get_membership(), job.get_self().host_id, job_rank))
    tracker_.record_crash(now, job_rank);
}

void AgentCore::record_relocation(Nanoseconds now, Relocation relocation) {
  Formation& job = get_job().get_formation();
  tracker_.record_relocation(now, relocation, job);
  if (get_condition().relocation == Relocation::kAllowed && relocatable_start_timeout_ns_ != kNever) {
    job.set_missing_host_timeout(relocatable_start_timeout_ns_);
  }
}

void AgentCore::record_subgroup_departure(int job_rank, const HostedCommunicator& subgroup) {
  if (!subgroup.has_left_running_epoch(job_rank)) context_.failed_subgroup_ranks.insert(job_rank);
}

bool AgentCore::is_blocking_subgroup(int job_rank) const {
  return std::ranges::any_of(communicators_, [job_rank](const auto& entry) {
    const HostedCommunicator& communicator = *entry.second;
    return entry.first != 0 && communicator.is_attached(job_rank) && !communicator.get_termination() &&
           communicator.get_formation().is_any_host_waiting();
  });
}

void AgentCore::on_message(Nanoseconds now, const Address& source, const FormationMessage& message) {
  HostedCommunicator* const receiver = find_communicator(message.communicator_id);
  const Peer sender{message.sender_host_id, message.sender_incarnation, source};
  const bool is_addressed = message.receiver_incarnation == job_options_.self.incarnation;
  if (is_addressed) silent_check_counts_.erase(sender.incarnation);
  if (const auto* const query = std::get_if<DepartureQuery>(&message.body)) {
    if (is_addressed) on_departure_query(now, message.communicator_id, sender, *query);
    return;
  }
  if (receiver == nullptr) {
    // The sender has missed the release of the sub-communicator, and would wait for this host forever.
    if (is_addressed && message.view && message.view->phase != JobPhase::kRunning) {
      context_.platform.send_message(make_message(message.communicator_id, sender, Refusal{}));
    }
    // The sender waits for this agent's predecessor, and the job's messages may never connect the two hosts. It answers
    // a challenge with a query on the job's communicator, whose reply reveals the replacement.
    const Membership* const job = get_job().get_formation().get_membership().get();
    if (!is_addressed && job != nullptr && message.view && message.view->job_id == job->job_id) {
      context_.platform.send_message(make_message(0, sender, Challenge{}));
    }
    return;
  }
  if (message.communicator_id != 0 && std::holds_alternative<Refusal>(message.body)) {
    if (is_addressed) receiver->stop_awaiting_release(now);
    return;
  }
  Formation& formation = receiver->get_formation();
  const MembershipVersion previous_version = formation.get_version();
  formation.on_message(now, source, message);
  if (message.communicator_id == 0) tracker_.record_message(message, formation);
  // The epoch must exist before the next datagram, which may belong to it.
  if (formation.get_version() != previous_version) {
    apply_policy(now);
    receiver->on_tick(now);
  }
  for (const int host_id : formation.take_replaced_hosts()) {
    for (const auto& [id, communicator] : communicators_) {
      if (message.communicator_id != 0 && communicator.get() != receiver) continue;
      const auto is_replaced = [host_id](const Peer& peer) { return peer.host_id == host_id; };
      communicator->on_hosts_lost(now, is_replaced);
      if (EpochDriver* const epoch = communicator->get_epoch()) epoch->record_lost_voters(is_replaced);
    }
  }
}

void AgentCore::on_departure_query(Nanoseconds now, std::uint64_t communicator_id, const Peer& sender,
                                   const DepartureQuery& query) {
  HostedCommunicator* const subgroup = find_communicator(communicator_id);
  // A member that has had the subgroup's epoch may leave before that reaches the sender.
  if (disposed_generations_.contains(communicator_id) ||
      (subgroup != nullptr && subgroup->get_formation().has_had_epoch())) {
    return;
  }
  if (query.is_reply) {
    if (subgroup == nullptr || communicator_id == 0) return;
    if (query.job_ranks.empty()) return subgroup->abort_first_formation(now, make_recover_status());
    departed_ranks_.emplace(communicator_id, query.job_ranks.front());
    subgroup->abort_first_formation(
        now, {StatusCode::kRankFailed, FailureCause::kCommunicatorClosed,
              format_index_list("rank", query.job_ranks) + " of the job closed its communicator before this call"});
    return;
  }
  const auto departed_rank = std::ranges::find_if(query.job_ranks, [this](int job_rank) {
    return std::ranges::none_of(communicators_,
                                [job_rank](const auto& entry) { return entry.second->is_open(job_rank); });
  });
  if (departed_rank == query.job_ranks.end()) {
    if (std::ranges::any_of(query.job_ranks, [this](int job_rank) { return get_job().is_member_waiting(job_rank); }))
      context_.platform.send_message(make_message(communicator_id, sender, DepartureQuery{{}, true}));
    return;
  }
  // The local rank may have made the call, and have left because another rank's departure failed it.
  const auto cause = departed_ranks_.find(communicator_id);
  const int job_rank = cause == departed_ranks_.end() ? *departed_rank : cause->second;
  context_.platform.send_message(make_message(communicator_id, sender, DepartureQuery{{job_rank}, true}));
}

void AgentCore::on_tick(Nanoseconds now) {
  if (now >= split_check_time_) detect_loss_during_split(now);
  apply_policy(now);
  bool is_split_pending = false;
  for (const auto& [id, communicator] : communicators_) {
    if (id != 0) update_sub_communicator(now, *communicator);
    communicator->on_tick(now);
    is_split_pending |= id != 0 && communicator->is_waiting();
  }
  if (!is_split_pending) {
    split_check_time_ = kNever;
    silent_check_counts_.clear();
  } else if (split_check_time_ == kNever) {
    split_check_time_ = now + get_split_check_interval(context_.settings.value());
  }
  dispose_sub_communicators(now);
  apply_policy(now);
  observe_job_membership();
}

void AgentCore::apply_policy(Nanoseconds now) {
  tracker_.forget_subgroups();
  for (const auto& [id, communicator] : communicators_) {
    if (id != 0) tracker_.observe_communicator(id, *communicator);
  }
  tracker_.on_tick(now, get_job());
  if (!tracker_.should_fail_epochs()) return;
  JobDirective directive = get_job().get_formation().get_directive();
  if (is_stopping_alone()) directive.draining_host_ids = {get_job().get_formation().get_self().host_id};
  const bool is_eviction = directive.draining_host_ids.empty();
  const std::vector<int>& host_ids = is_eviction ? directive.evicted_host_ids : directive.draining_host_ids;
  const Cause cause{StatusCode::kRankFailed,
                    fmt::format("{} {} {}", format_index_list("host", host_ids), host_ids.size() == 1 ? "is" : "are",
                                is_eviction ? "being evicted" : "draining")};
  for (const auto& [id, communicator] : communicators_) {
    const EpochDriver* const epoch = communicator->get_epoch();
    if (epoch != nullptr && !epoch->is_frozen()) communicator->start_view_change(now, cause);
  }
}

void AgentCore::update_sub_communicator(Nanoseconds now, HostedCommunicator& communicator) const {
  const HostedCommunicator& job = get_job();
  communicator.follow_job(now, *job.get_formation().get_membership());
  // A restarted member knows nothing of a split in progress; it waits in connect() for the others to recover the job.
  if (const EpochDriver* const epoch = job.get_epoch()) {
    const std::optional<Decision>& decision = epoch->get_decision();
    if (decision && ends_formation(*decision, communicators_, communicator)) {
      communicator.abort_first_formation(now, {decision->code, decision->failure_cause, decision->message});
    } else if ((!epoch->is_frozen() || (decision && Status(decision->code, "").is_transient())) &&
               job.get_formation().is_any_host_waiting() && communicator.get_epoch() == nullptr &&
               !has_possible_parent_subgroup(communicators_, communicator)) {
      // This host missed the view change, or a closure preceded the failure. Its ranks may all be in split(), where no
      // call times out. The split of a subgroup ends only if a departure query finds that a member is the waiting rank.
      communicator.abort_first_formation(now, make_recover_status());
    }
  }
  const std::optional<TerminationReason> reason = job.get_termination();
  if (reason && reason->exit_status != 0) communicator.record_termination(*reason);
  const bool must_refuse = must_refuse_late_members(job, communicator);
  communicator.set_awaits_late_hosts(must_refuse && !communicator.get_formation().has_had_epoch());
  if (communicator.get_termination() && !communicator.has_open_members() &&
      !(must_refuse && communicator.has_late_members())) {
    communicator.finish(now);
  }
}

void AgentCore::dispose_sub_communicators(Nanoseconds now) {
  std::erase_if(communicators_, [&](const auto& entry) {
    const auto& [id, communicator] = entry;
    if (id == 0 || !communicator->is_disposable(now)) return false;
    const Formation& formation = communicator->get_formation();
    if (formation.has_had_epoch()) disposed_generations_[id] = formation.get_job_generation();
    return true;
  });
}

// No call times out while all ranks wait in split() or in a subgroup's recover(), so a lost host would not be taken
// over. The job's agent answers a ping even if the host's ranks are late. Checks are counted instead of time, so a
// pause of this agent loses no host.
void AgentCore::detect_loss_during_split(Nanoseconds now) {
  split_check_time_ = kNever;
  const JobSettings& settings = context_.settings.value();
  const int max_silent_check_count =
      settings.timeout_ns == kNever ? kSplitChecksWithoutTimeout : kSplitChecksPerTimeout;
  const std::map<std::uint64_t, int> earlier_counts = std::exchange(silent_check_counts_, {});
  for (const auto& [id, communicator] : communicators_) {
    if (id == 0 || !communicator->is_waiting()) continue;
    const bool is_recovery = !is_forming(*communicator);
    const Nanoseconds silence_limit_ns =
        get_recovery_silence_limit(*get_job().get_formation().get_membership(), get_condition().relocation);
    if (is_recovery && silence_limit_ns == kNever) continue;
    // The job's decision names only the first rank that has left.
    if (const EpochDriver* const epoch = get_job().get_epoch();
        !is_recovery && epoch != nullptr &&
        (epoch->get_decision() || get_job().get_formation().is_any_host_waiting())) {
      for (auto& [peer, query] : make_departure_queries(*communicator, now / get_split_check_interval(settings))) {
        context_.platform.send_message(make_message(id, peer, std::move(query)));
      }
    }
    if (settings.timeout_ns == kNever && context_.get_split_timeout() != kNever) continue;
    for (const Peer& peer : list_neighbor_peers(communicator->get_formation())) {
      const int count = 1 + (earlier_counts.contains(peer.incarnation) ? earlier_counts.at(peer.incarnation) : 0);
      if (silent_check_counts_.emplace(peer.incarnation, count).second && count > kQuietCheckCount) {
        context_.platform.send_message(make_message(0, peer, Ping{}));
      }
      if (count <= kQuietCheckCount + max_silent_check_count) continue;
      if (is_recovery) {
        if ((count - kQuietCheckCount) * get_split_check_interval(settings) >= silence_limit_ns)
          communicator->record_lost_member(fmt::format("host {} is silent", peer.host_id));
        continue;
      }
      tracker_.record_timeout();
      // The failure of the job's epoch ends the split, unless a closure has ended that epoch already.
      get_job().on_hosts_lost(now, [&peer](const Peer& host) { return host.incarnation == peer.incarnation; });
      EpochDriver* const epoch = get_job().get_epoch();
      if (epoch == nullptr) continue;
      epoch->enable_view_change_timeout(now);  // The split has waited for a whole timeout.
      if (epoch->get_decision()) {
        communicator->abort_first_formation(now,
                                            {StatusCode::kRankFailed, fmt::format("host {} was lost", peer.host_id)});
      }
    }
  }
}

AddressedMessage AgentCore::make_message(std::uint64_t communicator_id, const Peer& receiver,
                                         FormationBody body) const {
  const Peer& self = get_job().get_formation().get_self();
  return {receiver.address,
          {communicator_id, self.host_id, self.incarnation, receiver.incarnation, std::nullopt, std::move(body)}};
}

void AgentCore::observe_job_membership() {
  const Formation& formation = get_job().get_formation();
  if (observed_membership_ == formation.get_membership()) return;
  const auto previous = std::exchange(observed_membership_, formation.get_membership());
  const std::uint64_t generation = observed_membership_->get_placement_version().generation;
  departed_ranks_.clear();
  std::erase_if(disposed_generations_, [generation](const auto& entry) { return entry.second < generation; });
  if (const auto description = previous ? describe_membership_change(*previous, *observed_membership_) : std::nullopt) {
    context_.platform.report_event(observed_membership_->version.id, *description);
  }
  if (const auto lost = find_removed_output(*observed_membership_, job_options_.launcher_id);
      lost && previous && !find_removed_output(*previous, job_options_.launcher_id)) {
    context_.platform.report_event(
        ~observed_membership_->version.id,
        "warning: the job will fail at its end unless the loop runs again or a host returns: " + lost->describe_loss());
  }
  std::vector<int> ranks = get_job().list_job_ranks();
  if (!formation.is_member() && job_options_.get_max_rank_count) {
    // The coordinator moves the excess before the next epoch. The ranks that already run come first.
    const int max_count =
        count_inheritable_ranks(*observed_membership_, formation.get_self().host_id, job_options_.get_max_rank_count());
    std::stable_partition(ranks.begin(), ranks.end(),
                          [this](int rank) { return std::ranges::binary_search(local_ranks_, rank); });
    ranks.resize(std::min<std::size_t>(ranks.size(), max_count));
    std::ranges::sort(ranks);
  }
  // Only a listed host can count on the job's outcome, so the message follows the listing and not the first contact.
  const Peer& self = formation.get_self();
  if (!formation.is_excluded() && is_listed_as_idle(*observed_membership_, self) &&
      !(previous && is_listed_as_idle(*previous, self))) {
    context_.platform.report_event(observed_membership_->version.id + self.incarnation,
                                   fmt::format("the job runs without host {}, which waits as a spare", self.host_id));
  }
  has_rank_change_ |= ranks != local_ranks_;
  local_ranks_ = std::move(ranks);
}

std::optional<std::vector<int>> AgentCore::take_rank_change() {
  return std::exchange(has_rank_change_, false) ? std::optional(local_ranks_) : std::nullopt;
}

Nanoseconds AgentCore::get_next_deadline() const {
  Nanoseconds deadline = std::min(split_check_time_, tracker_.get_next_deadline());
  for (const auto& [id, communicator] : communicators_)
    deadline = std::min(deadline, communicator->get_next_deadline());
  return deadline;
}

HostedCommunicator* AgentCore::find_communicator(std::uint64_t communicator_id) const {
  const auto entry = communicators_.find(communicator_id);
  return entry == communicators_.end() ? nullptr : entry->second.get();
}

EpochDriver* AgentCore::find_epoch(std::uint64_t epoch_id) const {
  for (const auto& [id, communicator] : communicators_) {
    const Membership* const membership = communicator->get_epoch_membership();
    if (membership != nullptr && membership->version.id == epoch_id) return communicator->get_epoch();
  }
  return nullptr;
}

}  // namespace rankscan::protocol
