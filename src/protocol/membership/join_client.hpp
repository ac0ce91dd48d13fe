// Sends the response of a host that has no membership yet to its contacts.
#pragma once

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

class JoinClient {
 public:
  // Both references outlive the client.
  JoinClient(const FormationOptions& options, Outbox& outbox)
      : options_(options), outbox_(outbox), timer_(options.make_join_timer()) {}

  // The response or the contacts have changed. Responses from `first_sequence` on have the change.
  void restart(Nanoseconds now, std::uint32_t first_sequence);
  // Starts the periodic joins, from which finished hosts learn that this one still runs.
  void start_timer(Nanoseconds now);
  void on_challenge(Nanoseconds now, const Peer& sender, const Challenge& challenge);
  void on_progress(Nanoseconds now, std::uint32_t sequence);
  bool consume_expiry(Nanoseconds now) { return timer_.consume_expiry(now); }
  void send_join(const HostResponse& response, const std::optional<HostHistory>& history);
  // Looks for a running host of the stored membership, once the contacts have had time to answer.
  void query_stored_host(Nanoseconds now, const Membership& membership);

  [[nodiscard]] Nanoseconds get_next_deadline() const { return timer_.get_deadline(); }
  [[nodiscard]] bool has_contact() const { return !known_contacts_.empty(); }
  [[nodiscard]] bool is_unanswered() const;
  [[nodiscard]] bool is_contact(const Peer& peer) const;
  // Whether a later agent of the same host has answered at a contact's address.
  [[nodiscard]] bool is_superseded(const Peer& peer) const;

 private:
  struct Contact {
    Peer peer;
    std::uint32_t sequence = 0;  // Of the Join that it answered.
  };

  const FormationOptions& options_;
  Outbox& outbox_;
  BackoffTimer timer_;
  std::vector<Contact> known_contacts_;
  std::uint32_t first_sequence_ = 0;
  int unanswered_count_ = 0;
  Nanoseconds query_time_ = kNever;
  std::uint64_t query_count_ = 0;
};

}  // namespace rankscan::protocol
