#include "protocol/view_change/overlay_node.hpp"

#include "base/assert.hpp"
#include "protocol/view_change/overlay.hpp"
#include "protocol/view_change/overlay_message.hpp"
#include "protocol/view_change/timing.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::size_t kSendBatchSize = 3;  // Datagrams for each wake-up of the agent.
// A subgroup's peers need not be neighbors. Its view change does not wait for them by these heartbeats.
constexpr Nanoseconds kKeepalivePeriodNs = 10'000'000'000;
// The poll of the adoption is a fenced state under this epoch identifier: its `voters` are the hosts that have received
// it. It is decided once those are all voters.
constexpr std::uint64_t kAdoptionPollId = UINT64_MAX;
constexpr int kAdoptionQueryCount = 4;  // In each heartbeat period.
constexpr int kRelayCountPerIdleVoter = 3;

std::vector<int> list_relay_peers(const EpochSettings& settings, int voter_count) {
  std::vector<int> peers = list_neighbors(settings.host, settings.host_count);
  for (int voter = settings.host_count; settings.host < settings.host_count && voter < voter_count; ++voter) {
    if ((voter - settings.host) % settings.host_count < kRelayCountPerIdleVoter) peers.push_back(voter);
  }
  return peers;
}

}  // namespace

OverlayNode::OverlayNode(Nanoseconds now, const EpochSettings& settings, int idle_voter_count)
    : settings_(settings),
      voter_count_(settings.host_count + idle_voter_count),
      neighbors_(list_neighbors(settings.host, settings.host_count)),
      relay_peers_(list_relay_peers(settings, voter_count_)),
      send_spacing_ns_(compute_send_spacing(settings, static_cast<int>(neighbors_.size()))),
      detector_(now, settings) {
  RANKSCAN_ASSERT(settings.host >= 0 && settings.host < voter_count_);
  RANKSCAN_ASSERT(settings.tie_breaker >= 0 && settings.tie_breaker < settings.host_count);
}

Voter& OverlayNode::find_or_add_voter(std::uint64_t epoch_id, const std::vector<int>& peers) {
  return voters_.try_emplace(epoch_id, settings_.host, compute_timer_interval(settings_), peers).first->second;
}

Voter& OverlayNode::attach_voter(std::uint64_t epoch_id, const std::vector<int>& peers) {
  for (const int host : peers) {
    if (std::ranges::count(neighbors_, host) == 0) extra_peers_[epoch_id].push_back(host);
  }
  attached_epoch_ids_.insert(epoch_id);
  Voter& voter = find_or_add_voter(epoch_id, {});
  voter.add_peers(peers);
  return voter;
}

void OverlayNode::detach_voter(std::uint64_t epoch_id) {
  extra_peers_.erase(epoch_id);
  attached_epoch_ids_.erase(epoch_id);
  const auto entry = voters_.find(epoch_id);
  if (entry != voters_.end() && entry->second.get_version() == 0) voters_.erase(entry);
}

void OverlayNode::poll_adoption(Nanoseconds now) {
  if (is_adopted_by_all() || (adoption_query_time_ != kNever && now < adoption_query_time_)) return;
  Voter& voter = find_or_add_voter(kAdoptionPollId, relay_peers_);
  voter.update_state(now, {.ballot = kFencingBallot});
  // A host may adopt the overlay after the retransmissions of its neighbors have ended, or may have lost them all.
  int query_count = adoption_query_time_ == kNever ? 0 : kAdoptionQueryCount;
  for (int count = 0; count < voter_count_ && query_count > 0; ++count) {
    adoption_query_host_ = (adoption_query_host_ + 1) % voter_count_;
    if (voter.get_state().voters.contains(adoption_query_host_)) continue;
    voter.resend_state(adoption_query_host_);
    --query_count;
  }
  adoption_query_time_ = now + compute_heartbeat_period(settings_, static_cast<int>(neighbors_.size()));
  complete_adoption_poll(now);
}

void OverlayNode::complete_adoption_poll(Nanoseconds now) {
  const auto entry = voters_.find(kAdoptionPollId);
  if (entry == voters_.end() || entry->second.get_state().voters.count_below(voter_count_) < voter_count_) return;
  entry->second.update_state(now, {.proposal = Proposal{}, .is_decided = true});
}

bool OverlayNode::is_adopted_by(const IndexSet& hosts) const {
  const auto entry = voters_.find(kAdoptionPollId);
  return is_adopted_by_all() || (entry != voters_.end() && entry->second.get_state().voters.includes(hosts));
}

bool OverlayNode::is_adopted_by_all() const { return is_decided(kAdoptionPollId); }

bool OverlayNode::is_decided(std::uint64_t epoch_id) const {
  const auto entry = voters_.find(epoch_id);
  return entry != voters_.end() && entry->second.get_state().is_decided;
}

bool OverlayNode::needs_heartbeats() const {
  return !detector_.is_stopped() || detector_.has_pending_replies() ||
         !std::ranges::all_of(attached_epoch_ids_, [this](std::uint64_t epoch_id) { return is_decided(epoch_id); });
}

bool OverlayNode::on_datagram(Nanoseconds now, Bytes datagram) {
  const std::optional<std::vector<std::byte>> bytes = reassembler_.add_fragment(datagram);
  const std::optional<OverlayMessage> message = bytes ? decode_overlay_message(*bytes) : std::nullopt;
  if (!message) return false;
  const OverlayHeader& header = message->header;
  if (header.sender < 0 || header.sender >= voter_count_ || header.sender == settings_.host) return false;
  detector_.record_message(now, header.sender, header.heartbeat);
  for (const auto& [epoch_id, state] : message->states) {
    find_or_add_voter(epoch_id, relay_peers_).on_state(now, header.sender, state);
  }
  complete_adoption_poll(now);
  // A host that was cut off throughout the view change learns the decision before its next call times out.
  for (const std::uint64_t epoch_id : header.undecided_epoch_ids) {
    if (is_decided(epoch_id)) voters_.at(epoch_id).on_state(now, header.sender, {});
  }
  return true;
}

std::vector<OutgoingDatagram> OverlayNode::on_tick(Nanoseconds now) {
  std::vector<OutgoingDatagram> datagrams;
  int view_change_count = 0;
  for (auto& [epoch_id, voter] : voters_) {
    voter.on_tick(now);
    if (voter.get_next_deadline() != kNever) ++view_change_count;
  }
  timeout_extension_ns_ = compute_timeout_extension(view_change_count, static_cast<int>(neighbors_.size()));
  if (now >= send_time_) send_queued_states(now, datagrams);
  for (const int host : take_heartbeat_receivers(now)) send_message(now, host, true, datagrams);
  return datagrams;
}

std::vector<int> OverlayNode::take_heartbeat_receivers(Nanoseconds now) {
  std::vector<int> hosts = needs_heartbeats() ? detector_.take_due_receivers(now) : std::vector<int>();
  if (extra_peers_.empty() || now < keepalive_time_) return hosts;
  keepalive_time_ = now + kKeepalivePeriodNs;
  IndexSet receivers(hosts);
  for (const auto& [epoch_id, peers] : extra_peers_) receivers.merge(IndexSet(peers));
  return receivers.list_below(voter_count_);
}

// First in, first out: a state that changes continuously reaches all peers in turn.
void OverlayNode::send_queued_states(Nanoseconds now, std::vector<OutgoingDatagram>& datagrams) {
  for (const auto& [epoch_id, voter] : voters_) {
    for (const int host : voter.list_receivers()) {
      if (std::ranges::count(send_queue_, host) == 0) send_queue_.push_back(host);
    }
  }
  // The states of many communicators fill many datagrams, which need not wait for a round trip each.
  const Nanoseconds datagram_spacing_ns = std::min(compute_datagram_spacing(settings_), send_spacing_ns_);
  send_time_ = now;
  for (; !send_queue_.empty() && datagrams.size() < kSendBatchSize; send_queue_.pop_front()) {
    const auto earlier_count = std::ssize(datagrams);
    send_message(now, send_queue_.front(), false, datagrams);
    const auto datagram_count = std::ssize(datagrams) - earlier_count;
    if (datagram_count > 0) send_time_ += std::max(send_spacing_ns_, datagram_count * datagram_spacing_ns);
  }
}

// Several states share a datagram if they fit, so the loss of a datagram loses no state that it does not hold.
void OverlayNode::send_message(Nanoseconds now, int host, bool is_heartbeat, std::vector<OutgoingDatagram>& datagrams) {
  RANKSCAN_ASSERT(host >= 0 && host < voter_count_ && host != settings_.host);
  OverlayHeader fields{settings_.host, detector_.make_heartbeat(now, host)};
  const bool is_silent = fields.heartbeat.is_receiver_silent;
  if (is_heartbeat) {
    std::ranges::copy_if(attached_epoch_ids_, std::back_inserter(fields.undecided_epoch_ids),
                         [this](std::uint64_t epoch_id) { return !is_decided(epoch_id); });
    for (auto& [epoch_id, voter] : voters_) voter.on_heartbeat_due(host);
  }
  // The list of a heartbeat can exceed a datagram, so only the first message has it.
  std::vector<std::vector<std::byte>> messages;
  if (is_heartbeat) messages.push_back(encode_fields(fields));
  const std::vector<std::byte> header = encode_fields(OverlayHeader{settings_.host, fields.heartbeat});
  for (auto& [epoch_id, voter] : voters_) {
    const ConsensusState* const state = voter.take_state(now, host, is_silent);
    if (state == nullptr) continue;
    const std::vector<std::byte> entry = encode_fields(EpochState{epoch_id, *state});
    if (messages.empty() || messages.back().size() + entry.size() + kFragmentHeaderBytes > kBaseDatagramBytes) {
      messages.push_back(header);
    }
    messages.back().insert(messages.back().end(), entry.begin(), entry.end());
  }
  for (const std::vector<std::byte>& message : messages) {
    for (std::vector<std::byte>& fragment : split_into_fragments(message, kBaseDatagramBytes)) {
      datagrams.push_back({host, std::move(fragment)});
    }
  }
}

Nanoseconds OverlayNode::get_next_deadline() const {
  Nanoseconds deadline = std::min(needs_heartbeats() ? detector_.get_next_deadline() : kNever,
                                  extra_peers_.empty() ? kNever : keepalive_time_);
  for (const auto& [epoch_id, voter] : voters_) {
    deadline = std::min({deadline, voter.get_next_deadline(), voter.has_receivers() ? send_time_ : kNever});
  }
  return deadline;
}

}  // namespace rankscan::protocol
