// One host's part in forming the epochs of one communicator: at start-up, in split and in recover.
// A state machine without I/O or clocks.
//
// Hosts announce their state to the root, which builds roster g + 1 only from announcements that their senders made
// while roster g was their latest. A host adopts a roster only if it lists the host's own incarnation, so a restarted
// agent never takes part in an earlier epoch; it learns the latest roster from any host, to continue from it.
//
// After any number of inputs the caller calls on_tick and sends take_messages(). It calls on_tick again no later than
// get_next_deadline().
#pragma once

#include "protocol/formation/assembler.hpp"
#include "protocol/formation/roster_tree.hpp"

namespace rankscan::protocol {

struct AddressedMessage {
  Address destination;
  FormationMessage message;
};

class Formation {
 public:
  explicit Formation(FormationOptions options);
  Formation(const Formation&) = delete;
  Formation& operator=(const Formation&) = delete;

  // For a sub-communicator: its hosts in the job's latest roster, the root first.
  void set_directory(const std::vector<Peer>& hosts);
  // An offer's ports stay bound until a roster is adopted, even if the offer is withdrawn. Adoption withdraws it.
  void set_state(Nanoseconds now, HostState state);
  void on_message(Nanoseconds now, const Address& source, const FormationMessage& message);
  void on_tick(Nanoseconds now);
  std::vector<AddressedMessage> take_messages();
  [[nodiscard]] Nanoseconds get_next_deadline() const;

  // Whether this host is in the latest roster. It is then the host's current epoch.
  [[nodiscard]] bool is_member() const { return tree_.has_value(); }
  [[nodiscard]] const std::optional<Roster>& get_roster() const { return roster_; }
  // Requires is_member().
  RosterTree& get_tree() { return *tree_; }
  // The identifiers of roster hosts of which another incarnation has appeared since the last call.
  std::vector<int> take_replaced_hosts() { return std::exchange(replaced_hosts_, {}); }

  [[nodiscard]] const std::optional<Departure>& get_departure() const { return departure_; }
  [[nodiscard]] std::string describe_missing_hosts() const;
  [[nodiscard]] bool has_heard_from_peer() const { return has_heard_from_peer_; }
  // No host needs anything from this one any more.
  [[nodiscard]] bool is_released() const;

 private:
  struct Sender {
    Peer peer;
    std::uint64_t generation = 0;
  };

  void on_body(Nanoseconds now, const Sender& sender, const Announce& announce);
  void on_body(Nanoseconds now, const Sender& sender, const Challenge& challenge);
  void on_body(Nanoseconds now, const Sender& sender, const Progress& progress);
  void on_body(Nanoseconds now, const Sender& sender, const ProgressAck& ack);
  void on_body(Nanoseconds now, const Sender& sender, const Solicit& solicit);
  void on_body(Nanoseconds now, const Sender& sender, const Roster& roster);
  void on_body(Nanoseconds now, const Sender& sender, const RosterUpdate& update);
  void on_body(Nanoseconds now, const Sender& sender, const TreeAck& ack);
  void on_body(Nanoseconds now, const Sender& sender, const Start& start);
  void on_body(Nanoseconds now, const Sender& sender, const Ping& ping);
  void on_body(Nanoseconds now, const Sender& sender, const Pong& pong);

  void detect_replacement(const Sender& sender);
  void accept_roster(Nanoseconds now, Roster roster);
  void request_roster(Nanoseconds now, const Peer& peer);
  void check_settings();
  void send_announcements(Nanoseconds now);
  void send_challenge(const Peer& receiver, const Announce& announce);
  bool add_contact(const Peer& peer);
  [[nodiscard]] bool is_active() const { return state_.is_waiting || state_.departure || state_.is_finished; }
  [[nodiscard]] std::uint64_t get_generation() const { return roster_ ? roster_->generation : 0; }

  FormationOptions options_;
  Outbox outbox_;
  std::optional<Roster> roster_;
  WarmPaths warm_paths_;
  std::optional<RosterTree> tree_;
  std::optional<Assembler> assembler_;  // On the root.
  std::optional<Peer> root_;
  std::vector<Peer> contacts_;
  HostState state_;
  std::uint64_t sequence_ = 1;
  BackoffTimer announce_timer_;
  Progress progress_;             // The root's latest.
  int unanswered_count_ = 0;      // Announcements since then.
  int roster_request_count_ = 0;  // In the interval that ends at roster_request_reset_time_.
  Nanoseconds roster_request_reset_time_ = 0;
  std::optional<Departure> departure_;
  std::vector<int> replaced_hosts_;
  bool has_heard_from_peer_ = false;
  bool is_excluded_ = false;  // This host was replaced, or has other settings than the job. It stays silent.
};

}  // namespace rankscan::protocol
