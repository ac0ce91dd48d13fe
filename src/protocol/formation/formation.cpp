#include "protocol/formation/formation.hpp"

#include <fmt/format.h>

#include "protocol/formation/roster_update.hpp"

namespace rankscan::protocol {
namespace {

// After this many announcements without an answer, the root itself counts as the missing host.
constexpr int kMaxUnansweredCount = 4;
// In one retransmission interval. A restarted root hears from all hosts at once, and needs only one copy.
constexpr int kMaxRosterRequestCount = 4;

// The list of missing ranks is left out: it changes with each attachment, and travels with the next announcement.
auto get_announced_fields(const HostState& state) {
  return std::tuple(state.settings, state.is_waiting, state.offer.has_value(), state.departure, state.is_finished);
}

}  // namespace

Formation::Formation(FormationOptions options) : options_(std::move(options)), announce_timer_(options_.make_timer()) {
  if (options_.is_root()) assembler_.emplace(options_, roster_, outbox_);
  for (const Address& address : options_.contacts) add_contact({.address = address});
}

void Formation::set_directory(const std::vector<Peer>& hosts) {
  if (assembler_) {
    assembler_->set_directory(hosts);
  } else {
    root_ = hosts.front();
  }
}

void Formation::set_state(Nanoseconds now, HostState state) {
  if (get_announced_fields(state) != get_announced_fields(state_)) {
    ++sequence_;
    announce_timer_.restart(now);
  }
  state_ = std::move(state);
  merge_departure(departure_, state_.departure);
  check_settings();
}

void Formation::check_settings() {
  if (is_excluded_ || !roster_ || !state_.settings) return;
  if (auto difference = describe_difference(roster_->settings, "the running job", *state_.settings, "this host")) {
    departure_ = Departure{std::move(*difference), 1};
    is_excluded_ = true;
  }
}

void Formation::on_message(Nanoseconds now, const Address& source, const FormationMessage& message) {
  if (is_excluded_ || message.sender_incarnation == options_.self.incarnation) return;
  const Sender sender{{message.sender_host_id, message.sender_incarnation, source}, message.sender_generation};
  if (message.receiver_incarnation != options_.self.incarnation) {
    if (const auto* announce = std::get_if<Announce>(&message.body)) send_challenge(sender.peer, *announce);
    return;
  }
  has_heard_from_peer_ = true;
  detect_replacement(sender);
  std::visit([&](const auto& body) { on_body(now, sender, body); }, message.body);
}

// Only an agent that has learned the current roster counts, so a delayed message of a dead one ends no later epoch.
void Formation::detect_replacement(const Sender& sender) {
  if (!is_member() || sender.generation != get_generation()) return;
  const std::optional<int> host = roster_->find_host(sender.peer.host_id);
  if (host && roster_->hosts[*host].incarnation != sender.peer.incarnation) {
    replaced_hosts_.push_back(sender.peer.host_id);
  }
}

void Formation::send_challenge(const Peer& receiver, const Announce& announce) {
  outbox_.emplace_back(receiver, Challenge{announce.destination, root_ ? std::optional(root_->address) : std::nullopt});
}

void Formation::on_body(Nanoseconds now, const Sender& sender, const Announce& announce) {
  if (sender.generation < get_generation()) {
    if (!tree_ || !tree_->is_delivering_to(now, sender.peer)) outbox_.emplace_back(sender.peer, *roster_);
  } else if (sender.generation > get_generation()) {
    request_roster(now, sender.peer);
  } else if (assembler_ && sender.peer.host_id != options_.self.host_id) {
    assembler_->on_announce(now, sender.peer, announce);
    // Answers would delay the pongs, and the job would keep that delay as its latency. The roster follows anyway.
    if (!assembler_->is_calibrating()) outbox_.emplace_back(sender.peer, assembler_->get_progress(sender.peer.host_id));
  } else {
    send_challenge(sender.peer, announce);
  }
}

// A peer that is not asked repeats its announcement.
void Formation::request_roster(Nanoseconds now, const Peer& peer) {
  if (now >= roster_request_reset_time_) {
    roster_request_reset_time_ = now + options_.retransmission_interval_ns;
    roster_request_count_ = 0;
  }
  // The older generation of this message makes the peer reply with its roster.
  if (++roster_request_count_ <= kMaxRosterRequestCount) outbox_.emplace_back(peer, Solicit{});
}

// Returns true if the address or its incarnation is new.
bool Formation::add_contact(const Peer& peer) {
  const auto contact = std::ranges::find(contacts_, peer.address, &Peer::address);
  if (contact == contacts_.end()) {
    contacts_.push_back(peer);
    return true;
  }
  return peer.incarnation != 0 && std::exchange(*contact, peer).incarnation != peer.incarnation;
}

void Formation::on_body(Nanoseconds now, const Sender& sender, const Challenge& challenge) {
  const Peer peer{sender.peer.host_id, sender.peer.incarnation, challenge.destination};
  bool has_changed = add_contact(peer);
  if (!assembler_ && peer.host_id == options_.root_host_id) has_changed |= std::exchange(root_, peer) != peer;
  if (!assembler_ && challenge.root_address) has_changed |= add_contact({.address = *challenge.root_address});
  if (has_changed) announce_timer_.restart(now);
}

void Formation::on_body(Nanoseconds now, const Sender& sender, const Progress& progress) {
  if (sender.peer.host_id != options_.root_host_id || sender.generation != get_generation()) return;
  if (progress.version > 0) outbox_.emplace_back(sender.peer, ProgressAck{progress.version});
  unanswered_count_ = 0;
  warm_paths_.answered_incarnations.insert(sender.peer.incarnation);
  progress_.missing_hosts = progress.missing_hosts;
  progress_.is_released |= progress.is_released;
  merge_departure(departure_, progress.departure);
  // Announcements continue at a low rate, in case the root is restarted.
  if (progress.announce_sequence == sequence_) announce_timer_.slow_down(now);
}

void Formation::on_body(Nanoseconds /*now*/, const Sender& sender, const ProgressAck& ack) {
  if (assembler_) assembler_->on_progress_ack(sender.peer.host_id, ack.version);
}

void Formation::on_body(Nanoseconds now, const Sender& sender, const Solicit& /*solicit*/) {
  if (sender.generation < get_generation()) {
    outbox_.emplace_back(sender.peer, *roster_);
  } else if (!assembler_ && sender.peer.host_id == options_.root_host_id) {
    root_ = sender.peer;
    announce_timer_.restart(now);
  }
}

void Formation::on_body(Nanoseconds now, const Sender& /*sender*/, const Roster& roster) {
  if (roster.generation > get_generation() && roster.is_well_formed()) {
    accept_roster(now, roster);
  } else if (is_member() && roster.epoch_id == roster_->epoch_id) {
    tree_->send_ack();
  }
}

// An update that does not apply is not acknowledged, so the parent sends the whole roster.
void Formation::on_body(Nanoseconds now, const Sender& sender, const RosterUpdate& update) {
  const std::optional<Roster> roster = roster_ ? apply_roster_update(*roster_, update) : std::nullopt;
  if (roster) on_body(now, sender, *roster);
}

void Formation::accept_roster(Nanoseconds now, Roster roster) {
  const std::optional<int> host = roster.find_host(options_.self.host_id);
  const bool is_listed = host && roster.hosts[*host].incarnation == options_.self.incarnation;
  // A host that has never been a member only learns: the roster may name a predecessor that died after announcing.
  if (!is_listed && is_member()) {
    departure_ = Departure{fmt::format("host {} has been replaced by another agent", options_.self.host_id), 1};
    is_excluded_ = true;
    return;
  }
  std::optional<RosterUpdate> update = roster_ ? make_roster_update(*roster_, roster) : std::nullopt;
  tree_.reset();
  roster_ = std::move(roster);
  progress_ = {};
  replaced_hosts_.clear();
  if (assembler_) {
    assembler_->begin_generation(now);
  } else if (is_listed || !root_) {
    root_ = roster_->hosts.front();
  }
  if (is_listed) {
    tree_.emplace(now, options_, *roster_, std::move(update), warm_paths_, outbox_);
    state_.offer.reset();
    state_.is_waiting = false;
  }
  ++sequence_;
  announce_timer_.restart(now);
  check_settings();
}

void Formation::on_body(Nanoseconds now, const Sender& sender, const TreeAck& ack) {
  if (!is_member() || ack.epoch_id != roster_->epoch_id) return;
  if (const auto host = roster_->find_host(sender.peer.host_id)) tree_->on_ack(now, *host, ack.phase);
}

void Formation::on_body(Nanoseconds now, const Sender& /*sender*/, const Start& start) {
  if (!is_member() || start.epoch_id != roster_->epoch_id) return;
  if (tree_->is_started()) tree_->send_ack();
  tree_->start(now);
}

void Formation::on_body(Nanoseconds /*now*/, const Sender& sender, const Ping& ping) {
  outbox_.emplace_back(sender.peer, Pong{ping.round});
}

void Formation::on_body(Nanoseconds now, const Sender& sender, const Pong& pong) {
  if (pong.round != kWarmUpRound) {
    if (assembler_) assembler_->on_pong(now, pong.round);
  } else if (is_member()) {
    if (const auto host = roster_->find_host(sender.peer.host_id))
      tree_->on_pong(now, *host, sender.generation >= get_generation());
  }
}

void Formation::send_announcements(Nanoseconds now) {
  if (assembler_) assembler_->on_announce(now, options_.self, {sequence_, options_.self.address, state_});
  if (!is_active() || progress_.is_released) {
    announce_timer_.stop();
    // A withdrawn offer is announced once. If that is lost, the next epoch fails at once and the ranks recover again.
    if (!root_ || progress_.missing_hosts.empty()) return;
  }
  if (++unanswered_count_ > kMaxUnansweredCount) progress_.missing_hosts.clear();
  if (root_) outbox_.emplace_back(*root_, Announce{sequence_, root_->address, state_});
  if (is_member()) return;
  for (const Peer& contact : contacts_) {
    if (root_ && contact.address == root_->address) continue;
    outbox_.emplace_back(contact, Announce{sequence_, contact.address, state_});
  }
}

void Formation::on_tick(Nanoseconds now) {
  if (is_excluded_) return;
  if (announce_timer_.consume_expiry(now)) send_announcements(now);
  if (tree_) tree_->on_tick(now);
  if (!assembler_) return;
  if (std::optional<Roster> roster = assembler_->on_tick(now)) accept_roster(now, std::move(*roster));
  progress_.is_released = assembler_->is_released();
  merge_departure(departure_, assembler_->get_departure());
}

std::vector<AddressedMessage> Formation::take_messages() {
  std::vector<AddressedMessage> messages;
  for (auto& [receiver, body] : outbox_) {
    messages.push_back({receiver.address,
                        {options_.communicator_id, options_.self.host_id, options_.self.incarnation, get_generation(),
                         receiver.incarnation, std::move(body)}});
  }
  outbox_.clear();
  return messages;
}

Nanoseconds Formation::get_next_deadline() const {
  if (is_excluded_) return kNever;
  return std::min({announce_timer_.get_deadline(), tree_ ? tree_->get_next_deadline() : kNever,
                   assembler_ ? assembler_->get_next_deadline() : kNever});
}

std::string Formation::describe_missing_hosts() const {
  if (assembler_) return assembler_->get_progress(options_.self.host_id).missing_hosts;
  if (!progress_.missing_hosts.empty()) return progress_.missing_hosts;
  // For example, the rendezvous host name resolves to a loopback address on this machine.
  const bool is_contact_suspect = !has_heard_from_peer_ && !options_.contacts.empty();
  return fmt::format("host {}, which does not answer{}", options_.root_host_id,
                     is_contact_suspect ? "; check that --rendezvous resolves to its address on this host" : "");
}

bool Formation::is_released() const {
  return is_excluded_ || (progress_.is_released && (!assembler_ || assembler_->is_progress_delivered()));
}

}  // namespace rankscan::protocol
