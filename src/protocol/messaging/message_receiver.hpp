// The receiving side of the messaging protocol: reassembly, and the grants for lost and for withheld bytes.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "protocol/messaging/inbound_path.hpp"
#include "protocol/messaging/mailbox.hpp"
#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

class MessageReceiver {
 public:
  // `receiver` is MessageKey::receiver, and `mailbox_memory` has get_mailbox_bytes() bytes.
  MessageReceiver(const SharedRegion& region, Network& network, DatagramKind request_kind, int receiver,
                  std::byte* mailbox_memory);
  MessageReceiver(const MessageReceiver&) = delete;
  MessageReceiver& operator=(const MessageReceiver&) = delete;

  // Returns true if the datagram had new bytes or announced a new message. Malformed, obsolete and misdirected
  // datagrams change no message.
  bool store_datagram(Nanoseconds now, const Datagram& datagram);

  // Makes the next run_timers() ask whether an incomplete message has been sent. `signature` is the receiver's call.
  void queue_probe(const MessageKey& key, const Signature& signature);

  // Sends the requests that are due, and returns when to call it next, or kNever. Call it after storing datagrams, once
  // none is left in the socket.
  Nanoseconds run_timers(Nanoseconds now);

  // The number of lost ranges and of queue_probe() calls since the previous call.
  std::uint64_t take_retransmission_count() { return std::exchange(retransmission_count_, 0); }

  [[nodiscard]] const Mailbox& get_mailbox() const { return mailbox_; }
  [[nodiscard]] Mailbox& get_mailbox() { return mailbox_; }
  [[nodiscard]] LossEstimator& get_loss_estimator() { return loss_estimator_; }

 private:
  InboundPath& activate_path(std::uint32_t sender);
  void queue_grants(Nanoseconds now);

  SharedRegion region_;
  Network& network_;
  DatagramKind request_kind_;
  std::uint32_t receiver_;
  std::uint32_t endpoint_count_;
  std::uint64_t retransmission_count_ = 0;
  LossEstimator loss_estimator_;
  CongestionController controller_;
  std::map<std::uint32_t, InboundPath> paths_;  // By sender.
  std::vector<std::uint32_t> active_senders_;   // Those whose paths may have a timer or a request.
  std::vector<UngrantedRange> ungranted_ranges_;
  Mailbox mailbox_;
};

}  // namespace rankscan::protocol
