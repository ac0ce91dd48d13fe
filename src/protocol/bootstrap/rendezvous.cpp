#include "protocol/bootstrap/rendezvous.hpp"

#include <fmt/format.h>

#include <set>

#include "base/index_ranges.hpp"
#include "protocol/membership/membership_builder.hpp"
#include "protocol/membership/rank_assignment.hpp"

namespace rankscan::protocol {
namespace {

// An agent that still sends this long after another has taken its identifier is no dead predecessor.
constexpr Nanoseconds kDuplicateTimeoutNs = 3'000'000'000;
constexpr std::uint32_t kProvisionalPayloadBytes = 1232;

bool has_requested_ranks(const ResponseList& responses) {
  return std::ranges::any_of(responses,
                             [](const auto* response) { return response->capacity.requested_rank_count != 0; });
}

// A majority contains a voter of each earlier job. That proves nothing if the voter has overwritten its votes.
bool is_history_complete(const Join& join) {
  return !join.history || !join.history->has_abandoned_job || join.history->force_new_job;
}

}  // namespace

void Rendezvous::on_join(Nanoseconds now, const Join& join) {
  const Peer& sender = join.response.peer;
  if (options_.host_count > 0 && sender.host_id >= kFirstSpareHostId) {
    spares_[sender.host_id] = join;
    has_new_response_ |= join.history.has_value();
    send_progress(join);
    return;
  }
  JoinedHost& host = hosts_[sender.host_id];
  const HostResponse& known = host.join.response;
  if (known.peer.incarnation == sender.incarnation && join.response.sequence < known.sequence) return;
  if (known.peer.incarnation != sender.incarnation && known.peer.incarnation != 0) detect_duplicate(now, host, sender);
  has_new_response_ = true;
  const bool is_self = sender.incarnation == options_.self.incarnation;
  if (known.peer.incarnation == options_.self.incarnation && !is_self) return;
  host.join = join;
  host.arrival_time = now;
  unanswered_host_ids_.push_back(sender.host_id);
}

void Rendezvous::detect_duplicate(Nanoseconds now, JoinedHost& host, const Peer& sender) {
  // Node 0 may be starting the job behind a partition, and this failure would end it.
  if (!options_.is_rendezvous_host) return;
  const Peer& known = host.join.response.peer;
  const bool has_returned = sender == host.displaced_peer && now - host.displacement_time >= kDuplicateTimeoutNs;
  if (has_returned || sender.host_id == options_.self.host_id) {
    terminate({fmt::format("two hosts have --node-rank {}", sender.host_id), EXIT_FAILURE});
    for (const Peer& peer : {known, sender}) outbox_.emplace_back(peer, Progress{.summary = summary_});
  } else if (host.displacement_time == kNever && sender.address != known.address) {
    host.displaced_peer = known;
    host.displacement_time = now;
  }
}

void Rendezvous::on_pong(Nanoseconds now, std::uint32_t round) {
  if (calibrator_) calibrator_->on_pong(now, round);
}

void Rendezvous::terminate(const TerminationReason& reason) {
  should_notify_all_ |= merge_termination(summary_.termination, reason);
}

std::optional<Membership> Rendezvous::on_tick(Nanoseconds now, const std::vector<std::uint64_t>& witnesses) {
  if (calibrator_) calibrator_->on_tick(now);
  // Answers would delay the pongs, and the job would keep that delay as its latency.
  if (calibrator_ ? !calibrator_->is_complete() : !has_new_response_) return std::nullopt;
  has_new_response_ = false;
  if (options_.missing_host_timeout_ns != kNever) {
    std::erase_if(hosts_,
                  [&](const auto& entry) { return now - entry.second.arrival_time > options_.get_join_timeout(); });
  }
  std::erase_if(unanswered_host_ids_, [this](int host_id) { return !hosts_.contains(host_id); });
  ResponseList responses;
  for (const auto& [host_id, host] : hosts_) responses.push_back(&host.join.response);
  update_progress(now, responses);
  is_started_by_vote_ = should_start_by_vote();
  const bool are_hosts_ready = is_complete(responses) && select_witnesses(witnesses);
  if (are_hosts_ready) check_earlier_jobs(now);
  describe_earlier_jobs();
  if (are_hosts_ready && check_result_.inquiries.empty()) {
    if (!options_.costs && !calibrator_ && hosts_.size() > 1 && !summary_.termination) {
      std::vector<Peer> peers;
      for (const HostResponse* response : responses) {
        if (response->peer.host_id != options_.self.host_id) peers.push_back(response->peer);
      }
      calibrator_.emplace(now, std::move(peers), outbox_);
      return std::nullopt;
    }
    if (std::optional<Membership> membership = build_membership(responses)) return membership;
  }
  // This host may exit before it could retransmit a release, so it sends two copies.
  for (int copy = std::exchange(should_notify_all_, false) ? 2 : 0; copy > 0; --copy) {
    for (const auto& [host_id, host] : hosts_) send_progress(host.join);
    for (const auto& [host_id, spare] : spares_) send_progress(spare);
  }
  for (const int host_id : std::exchange(unanswered_host_ids_, {})) send_progress(hosts_.at(host_id).join);
  return std::nullopt;
}

// The Formation has compared the parameters of each host that has joined. An unknown value would admit any later host.
JobIdentity Rendezvous::make_job_identity() const {
  std::set<std::string> names;
  const JobIdentity* selected = &options_.identity;
  const auto add_identity = [&](const JobIdentity& identity) {
    names.insert(identity.rendezvous_names.begin(), identity.rendezvous_names.end());
    if (has_unknown_value(*selected) && !has_unknown_value(identity)) selected = &identity;
  };
  for (const auto& [host_id, host] : hosts_) add_identity(host.join.identity);
  for (const auto& [host_id, spare] : spares_) add_identity(spare.identity);
  return {.parameters = selected->parameters, .rendezvous_names = {names.begin(), names.end()}};
}

void Rendezvous::send_progress(const Join& join) {
  if (join.response.peer.host_id == options_.self.host_id) return;
  outbox_.emplace_back(join.response.peer, Progress{join.response.sequence, summary_, check_result_.inquiries});
}

void Rendezvous::update_progress(Nanoseconds now, const ResponseList& responses) {
  std::vector<int> silent_host_ids;
  const Nanoseconds timeout_ns = options_.get_join_timeout();
  for (int host_id = 0; host_id < options_.host_count; ++host_id) {
    const auto host = hosts_.find(host_id);
    if (host == hosts_.end() || now - host->second.arrival_time > timeout_ns) silent_host_ids.push_back(host_id);
  }
  const ResponseSummary previous = summary_;
  update_summary(summary_, responses, silent_host_ids);
  // A job that fails before its first membership has no voters.
  summary_.is_released |= summary_.has_failed() && have_all_results(summary_, responses);
  // Under a foreign launcher on several machines, further hosts may still arrive and need the reason.
  summary_.is_released &= options_.host_count > 0 || options_.costs;
  should_notify_all_ |= summary_.termination != previous.termination || summary_.is_released != previous.is_released;
}

// Returns false unless the first membership would list enough witnesses.
bool Rendezvous::select_witnesses(const std::vector<std::uint64_t>& witnesses) {
  witness_ids_.clear();
  const auto is_forced = [](const auto& entry) {
    return entry.second.join.history && entry.second.join.history->force_new_job;
  };
  // If all other hosts have found this one at the only address, it need not be able to reach itself there.
  const bool is_only_witness = options_.rendezvous_addresses.size() == 1 && summary_.have_all_responded &&
                               !options_.apply_local_settings({}).needs_node_majority;
  if (is_only_witness) return true;
  // This host stores its first membership before any other learns it, which is as good as its vote.
  if (options_.missing_host_timeout_ns == kNever || std::ranges::any_of(hosts_, is_forced) ||
      2 * std::ranges::count(witnesses, options_.self.incarnation) > std::ssize(witnesses)) {
    return true;
  }
  const std::vector<Peer> peers = list_peers();
  for (const std::uint64_t incarnation : witnesses) {
    const auto peer = std::ranges::find(peers, incarnation, &Peer::incarnation);
    witness_ids_.push_back(incarnation != 0 && peer != peers.end() ? peer->host_id : -1);
  }
  if (2 * std::ranges::count(witness_ids_, -1) < std::ssize(witness_ids_)) return true;
  summary_.have_all_responded = false;
  summary_.missing_hosts = fmt::format(
      "{} of --rendezvous, without which --start-timeout could start the job twice; pass --force-new-job if no other "
      "copy can run",
      witnesses.size() == 1 ? "a host at the first address"
                            : fmt::format("hosts at a majority of the first {} addresses", witnesses.size()));
  return false;
}

void Rendezvous::check_earlier_jobs(Nanoseconds now) {
  std::vector<const Join*> joins;
  joins.reserve(hosts_.size() + spares_.size());
  for (const auto& [host_id, host] : hosts_) joins.push_back(&host.join);
  for (const auto& [host_id, spare] : spares_) joins.push_back(&spare);
  using Rule = EarlierJobs::RetirementRule;
  const Rule rule = now < retirement_time_ ? Rule::kIfAllVotersHaveJoined : Rule::kAlways;
  EarlierJobs::CheckResult check_result =
      earlier_jobs_.examine_joins(joins, summary_.have_all_responded || is_started_by_vote_ ? rule : Rule::kNever);
  should_notify_all_ |= !check_result.inquiries.empty() && check_result.inquiries != check_result_.inquiries;
  check_result_ = std::move(check_result);
  query_absent_voters(now);
}

// One that answers makes this host join its job, through which the other hosts then join it too.
void Rendezvous::query_absent_voters(Nanoseconds now) {
  if (check_result_.absent_voters.empty() || now < next_query_time_ || now >= retirement_time_) return;
  retirement_time_ = std::min(retirement_time_, now + options_.get_silence_timeout());
  next_query_time_ = now + options_.get_poll_interval();
  for (const Peer& voter : check_result_.absent_voters) outbox_.emplace_back(voter, Query{});
}

// It remains the cause after some ranks have timed out and withdrawn their offers.
void Rendezvous::describe_earlier_jobs() {
  if (check_result_.inquiries.empty() || !(std::exchange(summary_.have_all_responded, false) || is_started_by_vote_))
    return;
  summary_.missing_hosts = fmt::format(
      "{} of an earlier job, which may still be running; start a majority of its hosts with their state directories, "
      "or pass --force-new-job if it has ended",
      check_result_.missing_host_ids.empty()
          ? "the hosts"
          : format_index_list("host", normalize_indices(check_result_.missing_host_ids)));
}

// A finished rank prevents any epoch, so the ranks of missing hosts could not run.
bool Rendezvous::should_start_by_vote() const {
  return !summary_.termination && !(options_.is_rendezvous_host && summary_.have_all_responded) && has_start_votes();
}

bool Rendezvous::has_start_votes() const {
  const auto has_voted = [this](const auto& entry) {
    return entry.first < options_.host_count && entry.second.join.is_start_vote &&
           is_history_complete(entry.second.join);
  };
  const auto self = hosts_.find(options_.self.host_id);
  return options_.missing_host_timeout_ns != kNever && self != hosts_.end() && is_history_complete(self->second.join) &&
         is_majority(std::ranges::count_if(hosts_, has_voted), options_.host_count,
                     hosts_.contains(0) && has_voted(*hosts_.find(0)));
}

// Hosts that wait for their ranks need a placement. Once a rank has exited without connect(), the hosts need one to
// agree on the outcome, even if this host is lost before the other ranks exit.
bool Rendezvous::is_placement_first(const ResponseList& responses) const {
  return options_.host_count > 0 && (summary_.termination || has_requested_ranks(responses));
}

bool Rendezvous::is_complete(const ResponseList& responses) const {
  if (!hosts_.contains(options_.self.host_id) || summary_.has_failed()) return false;
  if (is_started_by_vote_ || !options_.is_rendezvous_host) return is_started_by_vote_;
  if (is_placement_first(responses)) return std::ssize(responses) >= options_.host_count;
  if (summary_.termination) return false;
  std::int64_t rank_count = 0;
  for (const HostResponse* response : responses) {
    if (!response->state.offer) return false;
    for (const plan::EndpointLayout& endpoint : response->state.offer->endpoints) rank_count += endpoint.rank_count;
  }
  return rank_count >= options_.rank_count;
}

// A host's address is the source of its Join, and this host's is their destination, so neither depends on what a host
// name resolves to locally. Hosts on this machine take this host's address if the job has other machines.
std::vector<Peer> Rendezvous::list_peers() const {
  Address own_address = options_.self.address;
  for (const auto& [host_id, host] : hosts_) {
    if (host_id == options_.self.host_id) continue;
    own_address = host.join.destination;
    if (!is_loopback(own_address)) break;
  }
  std::vector<Peer> peers;
  for (const auto& [host_id, host] : hosts_) {
    Peer& peer = peers.emplace_back(host.join.response.peer);
    peer.address = host_id == options_.self.host_id ? own_address : make_routable(peer.address, own_address);
  }
  if (!is_started_by_vote_) return peers;
  std::vector<Peer> all_peers(options_.host_count);
  for (int host_id = 0; host_id < options_.host_count; ++host_id) all_peers[host_id].host_id = host_id;
  for (const Peer& peer : peers) {
    const bool has_node_rank = peer.host_id >= 0 && peer.host_id < options_.host_count;
    if (has_node_rank && is_history_complete(hosts_.at(peer.host_id).join)) all_peers[peer.host_id] = peer;
  }
  return all_peers;
}

std::optional<Membership> Rendezvous::build_membership(const ResponseList& responses) {
  Membership membership{
      .job_id = options_.generate_random_id() | 1U,
      .identity = make_job_identity(),
      .settings = {.rank_count = options_.rank_count, .host_count = options_.host_count},
      .costs = calibrator_ ? calibrator_->get_costs() : options_.costs.value_or(plan::CostParameters{}),
      .max_payload_bytes = kProvisionalPayloadBytes,
      .hosts = list_peers(),
      .superseded_job_ids = check_result_.superseded_job_ids};
  membership.settings =
      inherit_placement_settings(membership.settings, options_.apply_local_settings(membership.settings));
  advance_version(options_, membership);
  membership.witness_ids = witness_ids_;
  for (const auto& [host_id, spare] : spares_) {
    Peer& peer = membership.idle_hosts.emplace_back(IdleHost{spare.response.peer}).peer;
    peer.address = make_routable(peer.address, membership.hosts[membership.proposer].address);
  }
  if (options_.host_count > 0) {
    std::vector<int> requested_counts;
    requested_counts.reserve(membership.hosts.size());
    for (const Peer& peer : membership.hosts) {
      requested_counts.push_back(
          peer.is_missing() ? 0 : hosts_.at(peer.host_id).join.response.capacity.requested_rank_count);
    }
    auto counts = divide_ranks(options_.rank_count, std::move(requested_counts));
    if (const auto* const reason = std::get_if<TerminationReason>(&counts)) {
      terminate(*reason);
      return std::nullopt;
    }
    membership.initial_rank_counts = std::get<std::vector<int>>(std::move(counts));
  }
  if (is_started_by_vote_ || !witness_ids_.empty() || is_placement_first(responses)) {
    std::vector<int> rank_hosts;
    for (std::size_t host = 0; host < membership.hosts.size(); ++host) {
      rank_hosts.insert(rank_hosts.end(), membership.initial_rank_counts[host], membership.hosts[host].host_id);
    }
    set_placement(membership, rank_hosts);
  } else if (!add_epoch(options_, responses, membership)) {
    terminate({"the hosts do not provide each rank of the communicator exactly once", EXIT_FAILURE});
    return std::nullopt;
  }
  return membership;
}

}  // namespace rankscan::protocol
