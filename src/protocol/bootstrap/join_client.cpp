#include "protocol/bootstrap/join_client.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kMaxUnansweredCount = 4;
// Even with a shorter start timeout, a replacement must have time to find the running job.
constexpr Nanoseconds kMinVoteDelayNs = 1'000'000'000;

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
  if (contact->peer.incarnation != sender.incarnation) {
    timer_.restart(now);
    *contact = {{sender.host_id, sender.incarnation, challenge.destination}};
  }
  contact->sequence = challenge.sequence;
}

void JoinClient::on_join(const Address& destination) {
  is_contact_ = true;
  if (std::ranges::count(options_.contacts, destination) > std::ranges::count(own_addresses_, destination)) {
    own_addresses_.push_back(destination);
  }
}

std::vector<std::uint64_t> JoinClient::list_witnesses() const {
  std::vector<std::uint64_t> incarnations;
  for (const std::optional<Address>& address : options_.rendezvous_addresses) {
    std::uint64_t& incarnation = incarnations.emplace_back();
    if (!address) continue;
    const auto contact = std::ranges::find(known_contacts_, *address, kGetAddress);
    if (contact != known_contacts_.end()) incarnation = contact->peer.incarnation;
    if (std::ranges::count(own_addresses_, *address) > 0) incarnation = options_.self.incarnation;
  }
  if (!incarnations.empty() && incarnations.size() % 2 == 0) incarnations.pop_back();
  return incarnations;
}

void JoinClient::select_rendezvous_host(Nanoseconds now) {
  if (options_.is_rendezvous_host) return;
  const bool is_candidate =
      is_contact_ && options_.missing_host_timeout_ns != kNever && options_.self.host_id < options_.host_count;
  const Peer* selected = is_candidate ? &options_.self : nullptr;
  for (const auto& [peer, sequence, progress_time] : known_contacts_) {
    if (!progress_time || now - *progress_time > options_.get_join_timeout()) continue;
    if (selected == nullptr ||
        std::pair(peer.host_id, peer.incarnation) < std::pair(selected->host_id, selected->incarnation)) {
      selected = &peer;
    }
  }
  const std::uint64_t previous = std::exchange(selected_incarnation_, selected != nullptr ? selected->incarnation : 0);
  if (previous == 0 || previous == selected_incarnation_ || !std::exchange(is_voting_, false)) return;
  // The previous one may just have built a membership with this host's vote. Its answer must have time to arrive.
  vote_time_ = now + 2 * options_.get_max_join_interval();
  timer_.restart(now);
}

bool JoinClient::on_tick(Nanoseconds now) {
  if (vote_time_ == kNever) vote_time_ = add_duration(now, std::max(options_.missing_host_timeout_ns, kMinVoteDelayNs));
  select_rendezvous_host(now);
  if (now >= vote_time_ && !std::exchange(is_voting_, true)) timer_.restart(now);
  return timer_.consume_expiry(now);
}

// Only once, because this host may never be able to join that job.
void JoinClient::on_job_found(Nanoseconds now) {
  if (vote_time_ == kNever || std::exchange(has_found_job_, true)) return;
  vote_time_ = std::max(vote_time_, now + options_.get_join_timeout());
  is_voting_ = false;
}

bool JoinClient::on_progress(Nanoseconds now, const Peer& sender, std::uint32_t sequence) {
  for (Contact& contact : known_contacts_) {
    if (contact.peer.incarnation == sender.incarnation) contact.progress_time = now;
  }
  select_rendezvous_host(now);
  // Node 0 answers a second node 0 with an error.
  if (sender.incarnation != selected_incarnation_ && sender.host_id != 0 && is_contact(sender)) return false;
  unanswered_count_ = 0;
  // Joins continue at a low rate, in case the rendezvous host is restarted.
  if (sequence >= first_sequence_) timer_.slow_down(now);
  return true;
}

void JoinClient::query_stored_host(Nanoseconds now, const Membership& membership) {
  query_time_ = std::min(query_time_, now + options_.get_silence_timeout());
  if (now < query_time_) return;
  const std::vector<Peer> voters = membership.list_voters();
  outbox_.emplace_back(voters[(options_.self.incarnation / 2 + query_count_++) % voters.size()], Query{});
}

Join JoinClient::send_join(const HostResponse& response, const std::optional<HostHistory>& history) {
  const auto make_join = [&](const Peer& receiver) {
    return Join{.destination = receiver.address,
                .response = response,
                .history = history,
                .is_start_vote = is_voting_ && receiver.incarnation == selected_incarnation_,
                .is_first_contact = !options_.contacts.empty() && receiver.address == options_.contacts.front(),
                .identity = options_.identity};
  };
  if (options_.host_count == 0 && !response.state.needs_coordinator()) {
    timer_.stop();
    // A withdrawn offer is sent once. If that is lost, the first epoch fails at once and the ranks recover.
    if (known_contacts_.empty()) return make_join(options_.self);
  }
  ++unanswered_count_;
  for (const Address& address : options_.contacts) {
    const auto contact = std::ranges::find(known_contacts_, address, kGetAddress);
    const Peer receiver = contact == known_contacts_.end() ? Peer{.address = address} : contact->peer;
    outbox_.emplace_back(receiver, make_join(receiver));
  }
  return make_join(options_.self);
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
