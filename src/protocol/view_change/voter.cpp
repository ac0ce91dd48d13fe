#include "protocol/view_change/voter.hpp"

#include "base/assert.hpp"
#include "protocol/view_change/timing.hpp"

namespace rankscan::protocol {
namespace {

// After this, silent peers get the whole state: a one-way link may be the only route to the majority.
constexpr Nanoseconds kQueryOnlyIntervalCount = 8;
// A stalled voter retransmits to so many peers at a time, in turn. With many peers, their redundancy covers losses.
constexpr std::size_t kRetransmissionPeerCount = 6;

}  // namespace

Voter::Voter(int own_host, Nanoseconds interval_ns, std::span<const int> peers)
    : own_host_(own_host),
      interval_ns_(interval_ns),
      peers_(peers),
      retransmission_timer_(interval_ns / 2, interval_ns) {
  RANKSCAN_ASSERT(interval_ns > 0 && peers_.find_entry(own_host) == nullptr);
}

void Voter::query_host(int host) {
  if (host != own_host_ && peers_.find_entry(host) == nullptr) queried_hosts_.push_back(host);
}

void Voter::update_state(Nanoseconds now, const ConsensusState& change) {
  if (state_.is_decided) return;
  const ConsensusState previous = state_;
  merge_and_vote(state_, change, own_host_);
  RANKSCAN_ASSERT(state_.is_well_formed());
  // An acceptor takes back neither a promise nor an accepted proposal.
  RANKSCAN_ASSERT(state_.is_decided || (state_.ballot >= previous.ballot && state_.voters.contains(own_host_)));
  RANKSCAN_ASSERT(state_.is_decided || !previous.proposal ||
                  (state_.proposal && state_.proposal_ballot >= previous.proposal_ballot));
  if (state_ == previous) return;
  if (version_++ == 0) start_time_ = now;
  retransmission_count_ = 0;
  retransmission_timer_.restart_after_interval(now);
  // A peer that misses the decision retransmits, and gets it in reply.
  if (state_.is_decided) retransmission_timer_.stop();
}

void Voter::on_state(Nanoseconds now, int sender, const ConsensusState& state) {
  RANKSCAN_ASSERT(sender != own_host_);
  update_state(now, state);
  Peer& peer = peers_.find_or_add_entry(sender);
  if (state == state_) {
    peer.version = version_;
  } else if (now - peer.send_time > interval_ns_ / 2) {
    peer.version = 0;  // The last message to it has been lost.
  }
}

void Voter::on_tick(Nanoseconds now) {
  if (!retransmission_timer_.consume_expiry(now)) return;
  const std::span<Peer> peers = peers_.get_entries();
  for (std::size_t count = std::min(peers.size(), kRetransmissionPeerCount); count > 0; --count) {
    peers[retransmission_cursor_++ % peers.size()].version = 0;
  }
  if (++retransmission_count_ == kIntervalsPerViewChange) retransmission_timer_.stop();
}

void Voter::on_heartbeat_due(int host) {
  if (version_ != 0 && !state_.is_decided && get_next_deadline() == kNever) resend_state(host);
}

bool Voter::has_receivers() const {
  return !queried_hosts_.empty() ||
         std::ranges::any_of(peers_.get_entries(), [this](const Peer& peer) { return peer.version != version_; });
}

std::vector<int> Voter::list_receivers() const {
  std::vector<int> hosts;
  for (const Peer& peer : peers_.get_entries()) {
    if (peer.version != version_) hosts.push_back(peer.host);
  }
  hosts.insert(hosts.end(), queried_hosts_.begin(), queried_hosts_.end());
  return hosts;
}

const ConsensusState* Voter::take_state(Nanoseconds now, int host, bool is_silent) {
  static const ConsensusState kEmptyState;
  const bool is_queried = std::erase(queried_hosts_, host) != 0;
  Peer* const peer = peers_.find_entry(host);
  if (peer == nullptr) return is_queried ? &kEmptyState : nullptr;
  if (peer->version == version_) return nullptr;
  *peer = {host, version_, now};
  // An empty state freezes its receiver, which a fenced one must not.
  const bool is_query = is_silent && !state_.is_decided && !state_.is_fenced() &&
                        now - start_time_ < kQueryOnlyIntervalCount * interval_ns_;
  return is_query ? &kEmptyState : &state_;
}

}  // namespace rankscan::protocol
