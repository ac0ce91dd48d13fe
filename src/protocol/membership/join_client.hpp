// Sends the status of a host that has no membership yet to its contacts.
#pragma once

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

class JoinClient {
 public:
  // Both references outlive the client.
  JoinClient(const FormationOptions& options, Outbox& outbox)
      : options_(options), outbox_(outbox), timer_(options.make_join_timer()) {}

  // The status or the contacts have changed. Statuses from `first_sequence` on have the change.
  void restart(Nanoseconds now, std::uint64_t first_sequence);
  void on_challenge(Nanoseconds now, const Peer& sender, const Challenge& challenge);
  void on_progress(Nanoseconds now, std::uint64_t sequence);
  bool consume_expiry(Nanoseconds now) { return timer_.consume_expiry(now); }
  void send_status(const HostStatus& status);

  [[nodiscard]] Nanoseconds get_next_deadline() const { return timer_.get_deadline(); }
  [[nodiscard]] bool is_unanswered() const;
  [[nodiscard]] bool is_contact(const Peer& peer) const;
  // Whether a later agent of the same host has answered at a contact's address.
  [[nodiscard]] bool is_superseded(const Peer& peer) const;

 private:
  struct Contact {
    Peer peer;
    std::uint64_t sequence = 0;  // Of the Join that it answered.
  };

  const FormationOptions& options_;
  Outbox& outbox_;
  BackoffTimer timer_;
  std::vector<Contact> known_contacts_;
  std::uint64_t first_sequence_ = 0;
  int unanswered_count_ = 0;
};

}  // namespace rankscan::protocol
