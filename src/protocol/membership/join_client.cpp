#include "protocol/membership/join_client.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kMaxUnansweredCount = 4;

constexpr auto kGetAddress = [](const auto& contact) { return contact.peer.address; };

}  // namespace

void JoinClient::restart(Nanoseconds now, std::uint32_t first_sequence) {
  first_sequence_ = first_sequence;
  timer_.restart(now);
}

void JoinClient::start_timer(Nanoseconds now) {
  if (timer_.get_deadline() == kNever) timer_.slow_down(now);
}

void JoinClient::on_challenge(Nanoseconds now, const Peer& sender, const Challenge& challenge) {
  if (std::ranges::count(options_.contacts, challenge.destination) == 0) return;
  auto contact = std::ranges::find(known_contacts_, challenge.destination, kGetAddress);
  if (contact == known_contacts_.end()) contact = known_contacts_.emplace(contact);
  // A delayed answer of a dead agent must not displace its successor.
  if (challenge.sequence <= contact->sequence) return;
  if (contact->peer.incarnation != sender.incarnation) timer_.restart(now);
  *contact = {{sender.host_id, sender.incarnation, challenge.destination}, challenge.sequence};
}

void JoinClient::on_progress(Nanoseconds now, std::uint32_t sequence) {
  unanswered_count_ = 0;
  // Joins continue at a low rate, in case the rendezvous host is restarted.
  if (sequence >= first_sequence_) timer_.slow_down(now);
}

void JoinClient::query_stored_host(Nanoseconds now, const Membership& membership) {
  query_time_ = std::min(query_time_, now + options_.get_silence_timeout());
  if (now < query_time_) return;
  const std::vector<Peer> voters = membership.list_voters();
  outbox_.emplace_back(voters[(options_.self.incarnation / 2 + query_count_++) % voters.size()], Query{});
}

void JoinClient::send_join(const HostResponse& response, const std::optional<HostHistory>& history) {
  if (options_.host_count == 0 && !response.state.needs_coordinator()) {
    timer_.stop();
    // A withdrawn offer is sent once. If that is lost, the first epoch fails at once and the ranks recover.
    if (known_contacts_.empty()) return;
  }
  ++unanswered_count_;
  for (const Address& address : options_.contacts) {
    const auto contact = std::ranges::find(known_contacts_, address, kGetAddress);
    outbox_.emplace_back(contact == known_contacts_.end() ? Peer{.address = address} : contact->peer,
                         Join{address, response, history});
  }
}

bool JoinClient::is_unanswered() const { return unanswered_count_ > kMaxUnansweredCount; }

bool JoinClient::is_contact(const Peer& peer) const {
  return std::ranges::any_of(known_contacts_,
                             [&](const Contact& contact) { return contact.peer.incarnation == peer.incarnation; });
}

bool JoinClient::is_superseded(const Peer& peer) const {
  return !is_contact(peer) && std::ranges::any_of(known_contacts_, [&](const Contact& contact) {
    return contact.peer.host_id == peer.host_id;
  });
}

}  // namespace rankscan::protocol
