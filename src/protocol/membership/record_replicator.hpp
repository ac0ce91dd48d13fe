// Copies opaque records to the other hosts of a job, so that they outlive their host until the job's next epoch. That
// epoch discards all logs. A state machine without I/O or clocks.
//
// A host delivers each log in order, and acknowledges its length. A host without ranks also forwards the logs that it
// has received: it counts towards a majority, but may take no part in the next epoch, which therefore waits for that.
//
// Each majority of each later membership must have a host with the record. So a host that has accepted the proposal of
// a membership first hands all its records over to a majority of that, and only then reports its acceptance.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/backoff_timer.hpp"
#include "protocol/membership/membership.hpp"

namespace rankscan::protocol {

using OpaqueRecord = std::vector<std::byte>;

enum class RecordLogKind : std::uint8_t {
  kOwn,       // It goes to all hosts.
  kHandover,  // It goes to the voters of the proposal, or without one to those of the membership.
  kRestored,  // The records of an earlier agent of the host. It is forwarded like another host's log.
};

struct RecordLogId {
  std::uint64_t incarnation = 0;  // Of the agent that appends to the log.
  RecordLogKind kind = RecordLogKind::kOwn;

  auto operator<=>(const RecordLogId&) const = default;  // NOLINT(modernize-use-nullptr): a false positive.
  static auto get_fields(auto& self) { return std::tie(self.incarnation, self.kind); }
};

// Without records, it acknowledges the first `index` records of the log.
struct RecordMessage {
  std::uint64_t epoch_id = 0;  // Of the job. It excludes messages of earlier epochs and other jobs.
  int sender_host_id = 0;
  RecordLogId log_id;
  std::uint64_t index = 0;  // Of records[0].
  std::vector<OpaqueRecord> records;
  bool has_receiver_ranks = false;  // In the membership of the sender of an acknowledgement.
  std::uint64_t generation = 0;     // Of the newest membership or proposal of that sender.
  // Of the sender's whole handover log. A receiver whose own is equal acknowledges it at once.
  std::uint64_t log_hash = 0;
  std::uint64_t log_length = 0;

  static auto get_fields(auto& self) {
    return std::tie(self.epoch_id, self.sender_host_id, self.log_id, self.index, self.records, self.has_receiver_ranks,
                    self.generation, self.log_hash, self.log_length);
  }
};

class RecordReplicator {
 public:
  struct Handlers {
    std::function<void(const Address& destination, const RecordMessage& message)> send_message;
    // For one of another host, before it is acknowledged.
    std::function<void(Bytes record, RecordLogKind kind)> store_record;
  };

  explicit RecordReplicator(Handlers handlers) : handlers_(std::move(handlers)) {}

  // Precedes the first append_record, and follows each change of the job's membership.
  void set_membership(Nanoseconds now, const Peer& self, std::shared_ptr<const Membership> membership);
  // The successor that this host has accepted. It lasts until the membership changes.
  void set_proposal(Nanoseconds now, std::optional<Membership> proposal);
  // A restarted host needs the logs again, and can have another address than the membership lists.
  void observe_peer(Nanoseconds now, const Peer& peer);
  // `kind` selects the log. The next on_tick sends the record.
  void append_record(Nanoseconds now, OpaqueRecord record, RecordLogKind kind = RecordLogKind::kOwn);
  void on_message(Nanoseconds now, const Address& source, const RecordMessage& message);
  void on_tick(Nanoseconds now);

  [[nodiscard]] Nanoseconds get_next_deadline() const { return timer_.get_deadline(); }
  // A majority of the voters has stored this host's log of kind kOwn while it had ranks, and before they
  // accepted a later membership. It implies is_handed_over().
  [[nodiscard]] bool is_replicated() const;
  // This host has no ranks, and has a log that no host with ranks has acknowledged.
  [[nodiscard]] bool has_undelivered_records() const;
  // This host has a proposal, or has no ranks and must forward another host's handover to the hosts with ranks.
  [[nodiscard]] bool needs_handover() const;
  // There is no proposal, or a majority of its voters has stored this host's log of kind kHandover.
  [[nodiscard]] bool is_handed_over() const;

 private:
  struct Acknowledgement {
    std::uint64_t record_count = 0;
    bool is_vote = false;
    std::uint64_t generation = 0;  // The vote counts from this membership on.
  };

  struct Log {
    std::vector<OpaqueRecord> records;
    std::map<int, Acknowledgement> acknowledgements;  // By host identifier.
  };

  void register_incarnation(Nanoseconds now, const Peer& peer);
  void on_acknowledgement(Nanoseconds now, const RecordMessage& message);
  // Whether this host must send that log to `peer`.
  [[nodiscard]] bool is_receiver(const RecordLogId& log_id, const Peer& peer) const;
  // Returns false if `peer` needs no records of that log from this host.
  bool send_missing_records(const RecordLogId& log_id, const Peer& peer);
  void register_incarnations(Nanoseconds now, const Membership& membership);
  // The membership that lists the receivers of that log.
  [[nodiscard]] const Membership& get_receivers(const RecordLogId& log_id) const;

  static constexpr Nanoseconds kInitialIntervalNs = 50'000'000;
  static constexpr Nanoseconds kMaxIntervalNs = 1'000'000'000;

  Handlers handlers_;
  Peer self_;
  std::shared_ptr<const Membership> membership_;
  std::optional<Membership> proposal_;
  std::uint64_t handover_hash_ = 0;               // The sum over the records of this host's handover log.
  std::map<int, Address> replacement_addresses_;  // By host identifier.
  std::set<std::uint64_t> known_incarnations_;    // In this epoch.
  std::map<RecordLogId, Log> logs_;
  BackoffTimer timer_{kInitialIntervalNs, kMaxIntervalNs};
};

}  // namespace rankscan::protocol
