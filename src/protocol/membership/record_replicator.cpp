#include "protocol/membership/record_replicator.hpp"

#include <xxhash.h>

namespace rankscan::protocol {
namespace {

constexpr std::size_t kBatchBytes = 8192;  // A message takes no further record beyond this size.

}  // namespace

void RecordReplicator::set_membership(Nanoseconds now, const Peer& self, std::shared_ptr<const Membership> membership) {
  self_ = self;
  if (!membership || membership == membership_) return;
  if (!membership_ || membership->get_job_epoch_id() != membership_->get_job_epoch_id()) {
    logs_.clear();
    known_incarnations_.clear();
    handover_hash_ = 0;
  }
  membership_ = std::move(membership);
  replacement_addresses_.clear();
  proposal_.reset();
  register_incarnations(now, *membership_);
}

void RecordReplicator::set_proposal(Nanoseconds now, std::optional<Membership> proposal) {
  proposal_ = std::move(proposal);
  if (proposal_) register_incarnations(now, *proposal_);
}

const Membership& RecordReplicator::get_receivers(const RecordLogId& log_id) const {
  return log_id.kind == RecordLogKind::kHandover && proposal_ ? *proposal_ : *membership_;
}

void RecordReplicator::register_incarnations(Nanoseconds now, const Membership& membership) {
  for (const Peer& peer : membership.hosts) register_incarnation(now, peer);
  for (const IdleHost& host : membership.idle_hosts) register_incarnation(now, host.peer);
  if (!logs_.empty()) timer_.restart(now);
}

// A new launcher without its state directory lacks the records that its predecessor has acknowledged.
void RecordReplicator::register_incarnation(Nanoseconds now, const Peer& peer) {
  if (!known_incarnations_.insert(peer.incarnation).second || logs_.empty()) return;
  for (auto& [log_id, log] : logs_) log.acknowledgements.erase(peer.host_id);
  timer_.restart(now);
}

void RecordReplicator::observe_peer(Nanoseconds now, const Peer& peer) {
  const Peer* const listed = membership_ ? membership_->find_listed_peer(peer.host_id) : nullptr;
  if (listed == nullptr) return;
  register_incarnation(now, peer);
  if (listed->incarnation != peer.incarnation && listed->address != peer.address) {
    replacement_addresses_[peer.host_id] = peer.address;
  }
}

void RecordReplicator::append_record(Nanoseconds now, OpaqueRecord record, RecordLogKind kind) {
  if (kind == RecordLogKind::kHandover) handover_hash_ += XXH3_64bits(record.data(), record.size());
  logs_[{self_.incarnation, kind}].records.push_back(std::move(record));
  timer_.restart(now);
}

void RecordReplicator::on_message(Nanoseconds now, const Address& source, const RecordMessage& message) {
  if (!membership_ || message.epoch_id != membership_->get_job_epoch_id()) return;
  if (message.records.empty()) {
    on_acknowledgement(now, message);
    return;
  }
  std::vector<OpaqueRecord>& records = logs_[message.log_id].records;
  const bool has_equal_log = message.log_length > 0 && message.log_hash == handover_hash_;
  while (!has_equal_log && message.index <= records.size() && records.size() - message.index < message.records.size()) {
    const OpaqueRecord& record = message.records[records.size() - message.index];
    handlers_.store_record(record, message.log_id.kind);
    records.push_back(record);
    if (!membership_->find_host(self_.host_id)) timer_.restart(now);
  }
  handlers_.send_message(source, {.epoch_id = message.epoch_id,
                                  .sender_host_id = self_.host_id,
                                  .log_id = message.log_id,
                                  .index = has_equal_log ? message.log_length : records.size(),
                                  .has_receiver_ranks = membership_->find_host(message.sender_host_id).has_value(),
                                  .generation = (proposal_ ? *proposal_ : *membership_).version.generation});
}

void RecordReplicator::on_acknowledgement(Nanoseconds now, const RecordMessage& message) {
  const auto log = logs_.find(message.log_id);
  const Peer* const sender = get_receivers(message.log_id).find_listed_peer(message.sender_host_id);
  if (log == logs_.end() || sender == nullptr) return;
  const Acknowledgement previous = std::exchange(log->second.acknowledgements[sender->host_id],
                                                 {message.index, message.has_receiver_ranks, message.generation});
  if (message.index > previous.record_count) send_missing_records(message.log_id, *sender);
  // A restarted agent needs the log from its beginning.
  if (message.index < previous.record_count) timer_.restart_after_interval(now);
}

void RecordReplicator::on_tick(Nanoseconds now) {
  if (!timer_.consume_expiry(now)) return;
  bool has_sent = false;
  for (const auto& [log_id, log] : logs_) {
    const Membership& receivers = get_receivers(log_id);
    for (const Peer& peer : receivers.hosts) has_sent |= send_missing_records(log_id, peer);
    for (const IdleHost& host : receivers.idle_hosts) has_sent |= send_missing_records(log_id, host.peer);
  }
  if (!has_sent) timer_.stop();
}

bool RecordReplicator::is_receiver(const RecordLogId& log_id, const Peer& peer) const {
  if (peer.host_id == self_.host_id || peer.incarnation == log_id.incarnation) return false;
  const bool is_origin = log_id.incarnation == self_.incarnation;
  if (log_id.kind == RecordLogKind::kHandover) return is_origin && get_receivers(log_id).is_voter(peer.host_id);
  return (is_origin && log_id.kind == RecordLogKind::kOwn) ||
         (!membership_->find_host(self_.host_id) && membership_->find_host(peer.host_id));
}

bool RecordReplicator::send_missing_records(const RecordLogId& log_id, const Peer& peer) {
  if (!is_receiver(log_id, peer)) return false;
  Log& log = logs_.at(log_id);
  RecordMessage message{membership_->get_job_epoch_id(), self_.host_id, log_id,
                        log.acknowledgements[peer.host_id].record_count};
  for (std::size_t index = message.index, byte_count = 0; index < log.records.size() && byte_count < kBatchBytes;
       ++index) {
    byte_count += message.records.emplace_back(log.records[index]).size();
  }
  if (message.records.empty()) return false;
  if (log_id.kind == RecordLogKind::kHandover) {
    message.log_hash = handover_hash_;
    message.log_length = log.records.size();
  }
  handlers_.send_message(peer.address, message);
  if (const auto entry = replacement_addresses_.find(peer.host_id); entry != replacement_addresses_.end()) {
    handlers_.send_message(entry->second, message);
  }
  return true;
}

bool RecordReplicator::is_replicated() const {
  if (!membership_ || !membership_->find_member(self_) || !is_handed_over()) return false;
  const auto entry = logs_.find({self_.incarnation, RecordLogKind::kOwn});
  if (entry == logs_.end()) return true;
  const Log& log = entry->second;
  return membership_->is_quorum([&](const Peer& peer) {
    const auto found = log.acknowledgements.find(peer.host_id);
    return peer.host_id == self_.host_id || (found != log.acknowledgements.end() && found->second.is_vote &&
                                             found->second.generation <= membership_->version.generation &&
                                             found->second.record_count == log.records.size());
  });
}

bool RecordReplicator::has_undelivered_records() const {
  if (!membership_ || membership_->find_host(self_.host_id)) return false;
  for (const auto& [log_id, log] : logs_) {
    bool has_receiver = false;
    bool is_delivered = false;
    for (const Peer& peer : membership_->hosts) {
      has_receiver |= is_receiver(log_id, peer);
      const auto found = log.acknowledgements.find(peer.host_id);
      is_delivered |= found != log.acknowledgements.end() && found->second.record_count >= log.records.size();
    }
    if (has_receiver && !is_delivered) return true;
  }
  return false;
}

bool RecordReplicator::needs_handover() const {
  const auto is_handover = [](const auto& entry) { return entry.first.kind == RecordLogKind::kHandover; };
  return proposal_ || (std::ranges::any_of(logs_, is_handover) && !membership_->find_host(self_.host_id));
}

bool RecordReplicator::is_handed_over() const {
  const auto entry = logs_.find({self_.incarnation, RecordLogKind::kHandover});
  if (!proposal_ || entry == logs_.end()) return true;
  const Log& log = entry->second;
  return proposal_->is_quorum([&](const Peer& peer) {
    const auto found = log.acknowledgements.find(peer.host_id);
    return peer.host_id == self_.host_id ||
           (found != log.acknowledgements.end() && found->second.record_count == log.records.size());
  });
}

}  // namespace rankscan::protocol
