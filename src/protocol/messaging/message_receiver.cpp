#include "protocol/messaging/message_receiver.hpp"

#include <algorithm>
#include <tuple>

namespace rankscan::protocol {

MessageReceiver::MessageReceiver(const SharedRegion& region, Network& network, DatagramKind request_kind, int receiver,
                                 std::byte* mailbox_memory)
    : region_(region),
      network_(network),
      request_kind_(request_kind),
      receiver_(static_cast<std::uint32_t>(receiver)),
      endpoint_count_(static_cast<std::uint32_t>(region.get_topology().get_endpoint_count())),
      loss_estimator_(region.get_settings().costs),
      controller_(region.get_settings()),
      mailbox_(mailbox_memory, region.get_settings(), loss_estimator_, region.get_topology().get_endpoint_count()) {}

InboundPath& MessageReceiver::activate_path(std::uint32_t sender) {
  if (std::find(active_senders_.rbegin(), active_senders_.rend(), sender) == active_senders_.rend()) {
    active_senders_.push_back(sender);
  }
  return paths_
      .try_emplace(sender, region_.get_settings(), TransferRequest{request_kind_, sender, receiver_}, controller_)
      .first->second;
}

bool MessageReceiver::store_datagram(Nanoseconds now, const Datagram& datagram) {
  const auto header = read_header<FragmentHeader>(datagram.bytes);
  if (!header || (header->kind != DatagramKind::kEager && header->kind != DatagramKind::kGranted)) return false;
  const MessageKey& key = header->key;
  if (key.receiver != receiver_ || key.sender >= endpoint_count_) return false;
  const Bytes fragment = datagram.bytes.subspan(sizeof(FragmentHeader));
  // The limits do not apply to such a message, so its path's state stays out of the cache.
  if (header->kind == DatagramKind::kEager && fragment.size() == header->position.message_bytes &&
      fragment.size() <= kMinEagerBytes && active_senders_.empty()) {
    return mailbox_.store_fragment(*header, fragment, datagram.delivery_time).has_progressed();
  }
  InboundPath& path = activate_path(key.sender);
  path.record_datagram_size(datagram.bytes.size());
  if (key.execution == 0) return false;  // A size probe.

  const Mailbox::StoreResult stored = mailbox_.store_fragment(*header, fragment, datagram.delivery_time);
  if (stored.message != nullptr && stored.message->content.is_complete()) {
    path.remove_message(key);
  } else if (stored.is_new) {
    path.expect_first_burst(*header);
    const OffsetRange withheld{header->burst_end, header->position.message_bytes};
    if (!withheld.is_empty()) ungranted_ranges_.push_back({key, withheld});
  }
  const Nanoseconds loss_time = std::max(now, datagram.delivery_time) + loss_estimator_.get_reordering_delay();
  path.record_fragment(now, datagram, *header, loss_time);
  return stored.has_progressed();
}

void MessageReceiver::queue_probe(const MessageKey& key, const Signature& signature) {
  activate_path(key.sender).queue_probe(key, mailbox_.find(key) == nullptr ? std::optional(signature) : std::nullopt);
  ++retransmission_count_;
}

// The oldest execution comes first, because the later ones cannot finish before it.
void MessageReceiver::queue_grants(Nanoseconds now) {
  std::uint64_t credit_bytes = controller_.get_max_bytes_in_flight();
  // Each path with a grant is probed while its sender is late. Hundreds of them would overload the senders' agents.
  constexpr int kMaxGrantedPathCount = 32;
  int granted_path_count = 0;
  for (const std::uint32_t sender : active_senders_) {
    const InboundPath& path = paths_.at(sender);
    granted_path_count += path.count_granted_bytes() != 0 ? 1 : 0;
    if (!path.is_silent()) credit_bytes -= std::min(credit_bytes, path.count_granted_bytes());
  }
  std::ranges::sort(ungranted_ranges_, {}, [](const UngrantedRange& ungranted) {
    const MessageKey& key = ungranted.key;
    // The receivers of a round begin with different senders.
    return std::tuple(key.execution, key.round, key.sender - key.receiver, ungranted.range.begin);
  });
  for (auto& [key, range] : ungranted_ranges_) {
    const ReceivedMessage* message = mailbox_.find(key);
    if (message == nullptr || message->content.find_missing_range(range).is_empty()) range = {};
    if (range.is_empty() || paths_.at(key.sender).is_silent()) continue;
    if (credit_bytes < std::min(range.get_size(), controller_.get_burst_bytes())) break;
    if (paths_.at(key.sender).count_granted_bytes() == 0 && ++granted_path_count > kMaxGrantedPathCount) break;
    InboundPath& path = activate_path(key.sender);
    const auto max_bytes = static_cast<std::uint32_t>(credit_bytes);
    const OffsetRange granted = range.take_prefix(
        range.get_size() <= max_bytes ? max_bytes : round_to_fragments(max_bytes, path.get_capacity()));
    path.queue_grant(now, key, granted);
    credit_bytes -= std::min(max_bytes, granted.get_size());
  }
  std::erase_if(ungranted_ranges_, [](const UngrantedRange& ungranted) { return ungranted.range.is_empty(); });
}

Nanoseconds MessageReceiver::run_timers(Nanoseconds now) {
  if (active_senders_.empty()) return kNever;
  const std::size_t previous_count = ungranted_ranges_.size();
  for (const std::uint32_t sender : active_senders_) paths_.at(sender).run_timers(now, mailbox_, ungranted_ranges_);
  retransmission_count_ += ungranted_ranges_.size() - previous_count;
  if (!ungranted_ranges_.empty()) queue_grants(now);

  Nanoseconds next_time = kNever;
  std::erase_if(active_senders_, [&](std::uint32_t sender) {
    InboundPath& path = paths_.at(sender);
    path.send_requests(network_, region_.get_agent_address(region_.get_topology().endpoints[sender].host));
    next_time = std::min(next_time, path.get_next_deadline());
    return path.get_next_deadline() == kNever;
  });
  network_.flush();
  return next_time;
}

}  // namespace rankscan::protocol
