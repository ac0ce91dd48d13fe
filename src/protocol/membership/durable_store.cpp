#include "protocol/membership/durable_store.hpp"

#include "base/assert.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::size_t kMaxEntryCount = 64;
constexpr Nanoseconds kRetryIntervalNs = 1'000'000'000;
constexpr Nanoseconds kResultPollIntervalNs = 1'000'000;

template <typename Entry>
void append_bounded(std::vector<Entry>& entries, Entry entry) {
  if (entries.size() >= kMaxEntryCount) entries.erase(entries.begin());
  entries.push_back(std::move(entry));
}

}  // namespace

DurableStore::DurableStore(const FormationOptions& options)
    : options_(options), state_(options.communicator_id == 0 ? options.durable_state : DurableState{}) {
  if (state_.membership && !state_.membership->is_well_formed()) {
    state_.membership.reset();
    state_.revoke_votes();
  }
  // The first entry stays, because it is the one that the stored membership lists.
  if (state_.incarnations.size() >= kMaxEntryCount) state_.incarnations.erase(state_.incarnations.begin() + 1);
  state_.incarnations.push_back({options.self.incarnation});
}

void DurableStore::set_membership(const Membership& membership) {
  const Membership* const previous = find_membership(membership.job_id);
  RANKSCAN_ASSERT(previous == nullptr || previous->version <= membership.version);
  state_.has_abandoned_job |= previous == nullptr && state_.membership && state_.was_voter &&
                              std::ranges::count(membership.superseded_job_ids, state_.job_id) == 0;
  if (previous == nullptr || previous->version != membership.version) {
    state_.promise = {};
    state_.accepted.reset();
  }
  if (previous == nullptr) state_.declared_outcome.reset();
  state_.was_voter &= previous != nullptr;
  state_.was_launcher_listed &= previous != nullptr && state_.launcher_id == options_.launcher_id;
  state_.job_id = membership.job_id;
  state_.host_id = options_.self.host_id;
  state_.launcher_id = options_.launcher_id;
  state_.membership = membership;
  for (const std::uint64_t job_id : membership.superseded_job_ids) {
    if (job_id != membership.job_id) add_ended_job({job_id});
  }
  update_incarnations(membership);
  has_changed_ = true;
}

void DurableStore::update_incarnations(const Membership& membership) {
  std::vector<StoredIncarnation>& entries = state_.incarnations;
  // The state no longer has their votes.
  remove_incarnations([&](const auto& entry) { return entry.job_id != 0 && entry.job_id != membership.job_id; });
  for (StoredIncarnation& entry : entries) entry.job_id = membership.job_id;
  const Peer* const listed = membership.find_listed_peer(options_.self.host_id);
  has_vote_ = false;
  if (listed == nullptr || !is_own_agent(*listed)) return;
  // An agent that had died before the listed one started reports for no later membership.
  bool is_earlier = true;
  remove_incarnations([&](const auto& entry) { return is_earlier &= entry.incarnation != listed->incarnation; });
  state_.has_abandoned_job = false;
  entries.front().was_listed = true;
  has_vote_ = membership.is_voter(listed->host_id);
  state_.was_voter |= has_vote_;
  state_.was_launcher_listed |= listed->incarnation == options_.self.incarnation;
}

void DurableStore::remove_incarnations(const std::function<bool(const StoredIncarnation&)>& should_remove) {
  for (const StoredIncarnation& entry : std::exchange(state_.incarnations, {})) {
    append_bounded(should_remove(entry) ? state_.former_incarnations : state_.incarnations, entry);
  }
}

void DurableStore::set_promise(const Ballot& ballot) {
  RANKSCAN_ASSERT(state_.promise < ballot);
  state_.promise = ballot;
  has_changed_ = true;
}

void DurableStore::accept_proposal(const MembershipUpdate& proposal) {
  if (state_.accepted && state_.accepted->ballot == state_.promise) return;
  state_.accepted = {state_.promise, proposal};
  has_changed_ = true;
}

void DurableStore::add_declaration(const std::optional<JobOutcome>& outcome) {
  has_changed_ |= state_.membership && merge_declaration(state_.declared_outcome, outcome);
}

void DurableStore::add_ended_job(const EndedJob& job) {
  if (state_.find_ended_job(job.job_id) != nullptr) return;
  append_bounded(state_.ended_jobs, job);
  std::erase_if(state_.retirements, [&](const Retirement& entry) { return entry.job_id == job.job_id; });
  has_changed_ = true;
  if (find_membership(job.job_id) == nullptr) return;
  remove_incarnations([&](const StoredIncarnation& entry) { return entry.job_id == job.job_id; });
  state_.membership.reset();
  state_.accepted.reset();
  state_.declared_outcome.reset();
  has_vote_ = false;
}

void DurableStore::add_retirement(const Retirement& retirement) {
  RANKSCAN_ASSERT(!has_vote_);
  if (has_retired(retirement.job_id, retirement.generation)) return;
  std::erase_if(state_.retirements, [&](const Retirement& entry) { return entry.job_id == retirement.job_id; });
  append_bounded(state_.retirements, retirement);
  has_changed_ = true;
}

void DurableStore::store_state(Nanoseconds now) {
  if (!has_begun_store_) flush_state();
  if (pending_votes_) {
    record_result(options_.finish_store(false));
    // The interval counts from the end of a store. Otherwise slow failures would keep is_flushed() false forever.
    retry_time_ = now + kRetryIntervalNs;
  }
  if (!is_stored_ && now >= retry_time_) {
    has_changed_ = true;
    retry_time_ = now + kRetryIntervalNs;
  }
  deadline_ = now + kResultPollIntervalNs;
  if (!has_changed_ || pending_votes_) return;
  change_time_ = std::min(change_time_, now);
  // After a move of ranks, the first poll for the epoch follows at once. Its promise then shares this store.
  const bool is_promise_expected = state_.membership && !state_.membership->has_epoch() &&
                                   !state_.membership->placement_version && state_.promise == Ballot{} &&
                                   stored_votes_.version != MembershipVersion{};
  if (!is_promise_expected || now >= change_time_ + options_.retransmission_interval_ns) begin_store();
}

void DurableStore::flush_state() {
  while (!is_flushed()) {
    if (pending_votes_) {
      record_result(options_.finish_store(true));
    } else {
      begin_store();
    }
  }
}

void DurableStore::begin_store() {
  has_changed_ = false;
  has_begun_store_ = true;
  change_time_ = kNever;
  pending_votes_ = get_votes();
  record_result(options_.communicator_id != 0 || !options_.store_state ? true : options_.store_state(state_));
}

void DurableStore::record_result(std::optional<bool> result) {
  if (!result.has_value()) return;
  is_stored_ = *result;
  if (is_stored_) stored_votes_ = pending_votes_.value();
  pending_votes_.reset();
}

Votes DurableStore::get_votes() const {
  if (!state_.membership) return {};
  return {state_.membership->version, state_.promise, state_.accepted ? state_.accepted->ballot : Ballot{},
          state_.declared_outcome ? std::optional(state_.declared_outcome->kind) : std::nullopt};
}

bool DurableStore::is_promise_stored() const {
  const Votes votes = get_votes();
  return stored_votes_.version == votes.version && stored_votes_.promise == votes.promise &&
         stored_votes_.declared_kind == votes.declared_kind;
}

bool DurableStore::is_own_agent(const Peer& peer) const {
  return std::ranges::count(state_.incarnations, peer.incarnation, &StoredIncarnation::incarnation) > 0;
}

bool DurableStore::can_vote_as(const Peer& peer, std::uint64_t job_id) const {
  return std::ranges::any_of(state_.incarnations, [&](const StoredIncarnation& entry) {
    return entry.incarnation == peer.incarnation && (entry.job_id == 0 || entry.job_id == job_id);
  });
}

// A host that was never listed is not displaced: the membership may list a predecessor that died after reporting.
bool DurableStore::is_displaced(const Membership& membership) const {
  const Peer* const listed = membership.find_listed_peer(options_.self.host_id);
  return listed != nullptr && !is_own_agent(*listed) && has_listed_agent(membership.job_id);
}

bool DurableStore::has_listed_agent(std::uint64_t job_id) const {
  return std::ranges::any_of(state_.incarnations,
                             [&](const auto& entry) { return entry.was_listed && entry.job_id == job_id; });
}

bool DurableStore::is_obsolete_first_membership(const Membership& membership) const {
  const Peer* const listed = membership.find_listed_peer(options_.self.host_id);
  if (listed == nullptr || membership.version.generation != 1 || membership.job_id == state_.job_id ||
      get_votes().version.generation < 2) {
    return false;
  }
  const auto is_listed = [&](const StoredIncarnation& entry) {
    return entry.incarnation == listed->incarnation && entry.job_id == state_.job_id;
  };
  return std::ranges::any_of(state_.incarnations, is_listed) ||
         std::ranges::any_of(state_.former_incarnations, is_listed);
}

bool DurableStore::has_forfeited_vote(const Membership& membership) const {
  const Peer* const listed = membership.find_listed_peer(options_.self.host_id);
  return listed != nullptr && membership.version.generation == 1 &&
         std::ranges::count(state_.former_incarnations, listed->incarnation, &StoredIncarnation::incarnation) > 0;
}

bool DurableStore::has_retired(std::uint64_t job_id, std::uint64_t generation) const {
  return std::ranges::any_of(state_.retirements, [&](const Retirement& entry) {
    return entry.job_id == job_id && entry.generation >= generation;
  });
}

const Membership* DurableStore::find_membership(std::uint64_t job_id) const {
  return state_.membership && state_.membership->job_id == job_id ? &*state_.membership : nullptr;
}

std::optional<HostHistory> DurableStore::make_history(const std::vector<JobInquiry>& inquiries) const {
  if (!state_.membership && inquiries.empty() && !options_.force_new_job && !state_.has_abandoned_job) {
    return std::nullopt;
  }
  HostHistory history{.force_new_job = options_.force_new_job, .has_abandoned_job = state_.has_abandoned_job};
  if (!inquiries.empty()) history.former_incarnations = state_.former_incarnations;
  for (const StoredIncarnation& entry : state_.incarnations) history.incarnations.push_back(entry.incarnation);
  if (is_stored_ && !has_changed_) history.retirements = state_.retirements;
  if (state_.membership) {
    history.position = {state_.membership->job_id, get_votes().version, get_votes().accepted_ballot};
  }
  for (const JobInquiry& inquiry : inquiries) {
    if (state_.find_ended_job(inquiry.job_id) != nullptr) history.ended_job_ids.push_back(inquiry.job_id);
    const Membership* const membership = find_membership(inquiry.job_id);
    if (membership == nullptr || inquiry.source_host_id != options_.self.host_id) continue;
    history.memberships = {*membership};
    if (auto next = state_.accepted ? apply_membership_update(*membership, state_.accepted->update) : std::nullopt) {
      history.memberships.push_back(std::move(*next));
    }
  }
  return history;
}

}  // namespace rankscan::protocol
