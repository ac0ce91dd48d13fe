// Sends the response of a host that has no membership yet to its contacts, and selects its rendezvous host.
//
// With a start timeout, any contact acts as a rendezvous host while no contact with a lower identifier does. A host
// follows the lowest one that answers. Safety does not depend on that choice; see Rendezvous.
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
  // A Join has reached this host, so its address is one of the job's contacts.
  void on_join(const Address& destination);
  // Another host has a membership. Postpones the start vote, so that this host can fetch it.
  void on_job_found(Nanoseconds now);
  // Returns true if `sender` is this host's rendezvous host.
  bool on_progress(Nanoseconds now, const Peer& sender, std::uint32_t sequence);
  // Returns true if send_join is due.
  bool on_tick(Nanoseconds now);
  // Returns the Join for this host's own Rendezvous.
  Join send_join(const HostResponse& response, const std::optional<HostHistory>& history);
  // Looks for a running host of the stored membership, once the contacts have had time to answer.
  void query_stored_host(Nanoseconds now, const Membership& membership);

  [[nodiscard]] Nanoseconds get_next_deadline() const {
    return std::min(timer_.get_deadline(), is_voting_ ? kNever : vote_time_);
  }
  [[nodiscard]] bool is_rendezvous_host() const { return selected_incarnation_ == options_.self.incarnation; }
  [[nodiscard]] bool has_contact() const { return !known_contacts_.empty(); }
  // The incarnation of the agent at each of the first n rendezvous addresses, or 0 if none has answered there. n is the
  // greatest odd number possible, so there are no ties, and an address that is appended to an odd list has no effect.
  [[nodiscard]] std::vector<std::uint64_t> list_witnesses() const;
  [[nodiscard]] bool is_unanswered() const;
  [[nodiscard]] bool is_contact(const Peer& peer) const;
  // Whether a later agent of the same host has answered at a contact's address.
  [[nodiscard]] bool is_superseded(const Peer& peer) const;

 private:
  struct Contact {
    Peer peer;
    std::uint32_t sequence = 0;  // Of the Join that it answered.
    std::optional<Nanoseconds> progress_time;
  };

  void select_rendezvous_host(Nanoseconds now);

  const FormationOptions& options_;
  Outbox& outbox_;
  BackoffTimer timer_;
  std::vector<Contact> known_contacts_;
  std::uint32_t first_sequence_ = 0;
  int unanswered_count_ = 0;
  Nanoseconds query_time_ = kNever;
  std::uint64_t query_count_ = 0;
  bool is_contact_ = false;
  std::vector<Address> own_addresses_;  // The contacts at which a Join has reached this host.
  std::uint64_t selected_incarnation_ = options_.is_rendezvous_host ? options_.self.incarnation : 0;
  Nanoseconds vote_time_ = kNever;  // From then on, the Join to the selected host is a start vote.
  bool is_voting_ = false;
  bool has_found_job_ = false;
};

}  // namespace rankscan::protocol
