// When a host proposes, coordinates or begins a round. None of these rules affects safety.
//
// If all hosts report, each proposes the same value without a coordinator. Otherwise every host that has stopped
// waiting for reports begins a ballot of its own, unless it has seen one. The highest replaces the others wherever they
// meet, so competing coordinators cost no additional message.
//
// A host may begin a ballot, or the next round, only after it has seen that a quorum is in its round. So hosts that
// send but do not receive can disturb the majority at most once.
//
// When the job's voters change, the agreement moves to their overlay as in Vertical Paxos: the promises of
// kFencingBallot show which proposal may have been decided on the earlier one. A fence ends the voting for every host
// that receives it, so no host fences before it knows that the others can follow. must_fence_at_adoption has the one
// exception.
#include "protocol/view_change/view_change.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/assert.hpp"
#include "protocol/view_change/overlay.hpp"
#include "protocol/view_change/timing.hpp"

namespace rankscan::protocol {
namespace {

// A longer gap between two calls means that the agent was paused, and does not count.
constexpr Nanoseconds kMaxCreditedIntervalCount = 2;
// How long after the freeze a host waits for the report of one that no neighbor suspects.
constexpr Nanoseconds kCollectionIntervalCount = 6;
// The state has stalled after so many intervals without a change.
constexpr Nanoseconds kStallIntervalCount = 2;
// A hop may be much slower than the interval assumes. So a stalled ballot gets as long as the reports took, and an
// interval more in each round, up to this many.
constexpr Nanoseconds kMaxRoundIntervalCount = 10;
// For each interval without a quorum. These paths may be idle, and setting one up costs both hosts milliseconds.
constexpr int kDirectQueryCount = 2;

std::vector<int> list_peers(const EpochHosts& epoch) {
  std::vector<int> peers = list_neighbors(epoch.settings.host, epoch.settings.host_count);
  for (int& host : peers) host = epoch.get_job_host(host);
  std::erase(peers, kAbsentHost);
  return peers;
}

// All `members` must pass through the first overlay. Any voter may be needed on the one where they stay.
bool poll_successors(Nanoseconds now, std::span<OverlayNode* const> successors, const IndexSet& members) {
  for (OverlayNode* const overlay : successors) {
    overlay->poll_adoption(now);
    if (overlay->is_adopted_by_all()) return successors.front()->is_adopted_by(members);
  }
  return false;
}

// The tie-breaker of two voters is in each of their majorities, so without its fence the other hosts could not move,
// although they are a majority of `successor`. Its fence ends no voting that could continue without it, and while it
// runs it retransmits the membership to the hosts that lack it.
bool must_fence_at_adoption(const OverlayNode& overlay, const OverlayNode& successor) {
  const EpochSettings& settings = overlay.get_settings();
  return overlay.get_voter_count() == 2 && settings.host == settings.tie_breaker && successor.get_voter_count() > 2;
}

}  // namespace

ViewChange::ViewChange(const EpochHosts& epoch, OverlayNode& overlay, HostCallbacks host)
    : epoch_(epoch),
      overlay_(&overlay),
      host_(std::move(host)),
      interval_ns_(compute_timer_interval(epoch.settings)),
      random_(static_cast<std::uint32_t>(epoch.settings.epoch_id + epoch.settings.host + 1)) {
  attach_to_overlay();
}

void ViewChange::attach_to_overlay() {
  RANKSCAN_ASSERT(epoch_.get_job_host(epoch_.settings.host) == overlay_->get_settings().host);
  voter_ = &overlay_->attach_voter(epoch_.settings.epoch_id, list_peers(epoch_));
  observed_version_ = 0;
  member_hosts_ = {};
  for (int host = 0; host < epoch_.settings.host_count; ++host) {
    if (epoch_.get_job_host(host) != kAbsentHost) member_hosts_.insert(epoch_.get_job_host(host));
  }
}

bool ViewChange::try_change_overlay(Nanoseconds now, std::span<OverlayNode* const> successors,
                                    std::span<const int> job_hosts) {
  if (decision_) return false;
  const bool needs_poll = !get_state().is_fenced() && !must_fence_at_adoption(*overlay_, *successors.front());
  if (needs_poll && !poll_successors(now, successors, IndexSet(job_hosts))) return false;
  advance_clock(now);
  if (has_begun()) freeze();
  if (!get_state().is_fenced()) update_state({.ballot = kFencingBallot});
  const ConsensusState fenced = get_state();
  if (!fenced.is_fenced() || !is_quorum(fenced.voters)) return false;
  if (fenced.proposal) inherited_proposal_ = fenced.proposal;
  overlay_->detach_voter(epoch_.settings.epoch_id);
  overlay_ = successors.front();
  job_hosts_.assign(job_hosts.begin(), job_hosts.end());
  epoch_.job_hosts = job_hosts_;
  attach_to_overlay();
  if (is_frozen()) update_state({.reports = fenced.reports, .confirmed_execution = fenced.confirmed_execution});
  if (submitted_report_) update_state({.reports = submitted_report_});
  return true;
}

// Whether this host knows that a host has frozen. Fencing alone fails no call.
bool ViewChange::has_begun() const {
  const ConsensusState& state = get_state();
  return is_frozen() || (state.is_fenced() ? state.reports || state.proposal : voter_->get_version() != 0);
}

void ViewChange::start(Nanoseconds now, const Cause& cause) {
  advance_clock(now);
  merge_cause(freeze().cause, cause);
}

void ViewChange::on_tick(Nanoseconds now) {
  if (decision_ || !has_begun()) return;
  advance_clock(now);
  const HostReport& report = freeze();
  if (!host_.has_call_timed_out()) timeout_start_time_ = clock_;
  timeout_extension_ns_ = std::max(timeout_extension_ns_, overlay_->get_timeout_extension());
  if (!submitted_report_) {
    submitted_report_ = summarize_report(epoch_.settings.host, report);
    update_state({.reports = submitted_report_});
  }
  observe_state();
  if (clock_ >= periodic_time_) run_periodic_tasks();
  const ConsensusState& state = get_state();
  while (!state.is_decided && advance_consensus()) continue;
  if (state.is_decided) {
    decision_ = expand_proposal(epoch_, state.proposal.value());
  } else if (clock_ >= get_expiry_time()) {
    decision_ = compose_no_quorum(epoch_, overlay_->get_voter_count(), report.cause,
                                  std::max(state.confirmed_execution, host_.find_confirmed_execution()));
  }
}

Nanoseconds ViewChange::get_next_deadline() const {
  if (decision_ || !has_begun()) return kNever;
  if (!is_frozen() || voter_->get_version() != observed_version_) return 0;
  const Nanoseconds next_time = std::min({periodic_time_, get_ballot_time(), get_expiry_time()});
  const auto remaining_ns = static_cast<double>(std::max<Nanoseconds>(next_time - clock_, 0));
  return last_now_ + static_cast<Nanoseconds>(std::ceil(remaining_ns * get_clock_slowdown()));
}

// Other view changes lengthen each hop. If only the timeout grew, every ballot would be replaced before its answers.
double ViewChange::get_clock_slowdown() const {
  const auto timeout_ns = static_cast<double>(std::max<Nanoseconds>(epoch_.settings.view_change_timeout_ns, 1));
  return 1 + static_cast<double>(timeout_extension_ns_) / timeout_ns;
}

void ViewChange::advance_clock(Nanoseconds now) {
  const Nanoseconds elapsed_ns = std::llround(static_cast<double>(now - last_now_) / get_clock_slowdown());
  if (is_frozen()) clock_ += std::clamp<Nanoseconds>(elapsed_ns, 0, kMaxCreditedIntervalCount * interval_ns_);
  last_now_ = now;
}

HostReport& ViewChange::freeze() { return report_ ? *report_ : report_.emplace(host_.freeze()); }

void ViewChange::update_state(const ConsensusState& change) {
  voter_->update_state(last_now_, change);
  observe_state();
}

void ViewChange::observe_state() {
  if (std::exchange(observed_version_, voter_->get_version()) == voter_->get_version()) return;
  change_time_ = clock_;
  const std::optional<ReportSummary>& reports = get_state().reports;
  const int report_count = reports ? reports->hosts.count_below(epoch_.settings.host_count) : 0;
  if (std::exchange(report_count_, report_count) != report_count) report_time_ = clock_;
}

void ViewChange::run_periodic_tasks() {
  periodic_time_ = clock_ + interval_ns_;
  const bool is_stalled = clock_ >= change_time_ + kStallIntervalCount * interval_ns_;
  update_state({.suspected_hosts = overlay_->get_detector().find_unreachable_hosts(last_now_),
                .confirmed_execution = host_.find_confirmed_execution()});
  if (!is_stalled) return;
  // A subgroup involves the job's other hosts only if its own do not all answer.
  voter_->add_peers(overlay_->get_neighbors());
  for (int host = overlay_->get_settings().host_count; host < overlay_->get_voter_count(); ++host) {
    if (host != overlay_->get_settings().host) voter_->add_peers(std::span(&host, 1));
  }
  // Idle voters get no heartbeats, which carry the state to other peers once the retransmissions have ended.
  if (const int idle_count = overlay_->get_voter_count() - overlay_->get_settings().host_count; idle_count > 0) {
    const int host = overlay_->get_settings().host_count + static_cast<int>(random_() % idle_count);
    if (host != overlay_->get_settings().host) voter_->on_heartbeat_due(host);
  }
  // The overlay may be disconnected although a majority is reachable.
  for (int count = 0; count < kDirectQueryCount && !has_round_quorum(); ++count) {
    voter_->query_host(static_cast<int>(random_() % overlay_->get_settings().host_count));
  }
}

// Returns true if it has changed the state.
bool ViewChange::advance_consensus() {
  RANKSCAN_ASSERT(is_frozen() && submitted_report_ && !decision_);
  const ConsensusState& state = get_state();
  const Ballot ballot = state.ballot;
  const int own_host = overlay_->get_settings().host;
  if (state.is_accepting() && is_quorum(state.voters)) {
    update_state({.proposal = state.proposal, .is_decided = true});
  } else if (!state.is_accepting() && ballot.coordinator == own_host && is_quorum(state.voters)) {
    propose(ballot);
  } else if (!inherited_proposal_ && ballot == Ballot{} && report_count_ == epoch_.settings.host_count) {
    propose({0, Ballot::kAnyCoordinator});
  } else if (clock_ < get_ballot_time()) {
    return false;
  } else if (ballot.coordinator == Ballot::kNoCoordinator) {
    update_state({.ballot = {ballot.round, own_host}});
  } else {
    update_state({.ballot = {ballot.round + 1}});
  }
  return true;
}

void ViewChange::propose(Ballot ballot) {
  const ConsensusState& state = get_state();
  // A ballot has one proposal, which needs a quorum's promises unless it is composed from the reports of all hosts.
  RANKSCAN_ASSERT(ballot.coordinator == Ballot::kAnyCoordinator
                      ? state.ballot < ballot && report_count_ == epoch_.settings.host_count
                      : state.ballot == ballot && !state.is_accepting() && is_quorum(state.voters));
  const std::optional<Proposal> earlier = state.proposal ? *state.proposal : inherited_proposal_;
  update_state({.ballot = ballot,
                .proposal_ballot = ballot,
                .proposal = earlier ? *earlier : compose_proposal(epoch_, state.reports.value())});
}

// All hosts of the epoch are a quorum too: they intersect every majority, because `voters` always contains the host
// that counts them, which is in the epoch.
bool ViewChange::is_quorum(const IndexSet& voters) const {
  const int voter_count = overlay_->get_voter_count();
  const bool has_tie_breaker = voters.contains(overlay_->get_settings().tie_breaker);
  return is_majority(voters.count_below(voter_count), voter_count, has_tie_breaker) || voters.includes(member_hosts_);
}

// A coordinator has seen a quorum in its round, and this host has received its ballot.
bool ViewChange::has_round_quorum() const {
  return get_state().ballot.coordinator != Ballot::kNoCoordinator || is_quorum(get_state().voters);
}

bool ViewChange::are_missing_hosts_suspected() const {
  const ConsensusState& state = get_state();
  for (int host = 0; state.reports && host < epoch_.settings.host_count; ++host) {
    const int job_host = epoch_.get_job_host(host);
    if (!state.reports->hosts.contains(host) && job_host != kAbsentHost && !state.suspected_hosts.contains(job_host))
      return false;
  }
  return true;
}

// When this host raises the ballot: to its own if the round has no coordinator, and otherwise to the next round.
Nanoseconds ViewChange::get_ballot_time() const {
  const ConsensusState& state = get_state();
  if (!has_round_quorum() || state.ballot.round == kFencingBallot.round) return kNever;
  if (state.ballot.coordinator != Ballot::kNoCoordinator) {
    const Nanoseconds timeout_ns =
        std::max((kStallIntervalCount + 1 + state.ballot.round) * interval_ns_, report_time_);
    return change_time_ + std::min(timeout_ns, kMaxRoundIntervalCount * interval_ns_);
  }
  if (state.proposal || inherited_proposal_ || report_count_ == epoch_.settings.host_count) return 0;
  // When a partition heals, further reports are only just behind the first quorum.
  if (are_missing_hosts_suspected()) return report_time_ + interval_ns_;
  return std::max({report_time_ + kStallIntervalCount * interval_ns_, compute_min_report_wait(epoch_.settings),
                   std::min(kCollectionIntervalCount * interval_ns_, epoch_.settings.view_change_timeout_ns / 3)});
}

// Early enough that the ranks see the agent's kNoQuorum, which names the cause, before their own timers expire.
Nanoseconds ViewChange::get_expiry_time() const {
  return timeout_start_time_ + epoch_.settings.view_change_timeout_ns - epoch_.settings.view_change_timeout_ns / 16;
}

}  // namespace rankscan::protocol
