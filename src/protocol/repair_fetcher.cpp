#include "protocol/repair_fetcher.hpp"

#include <algorithm>
#include <array>

namespace rankscan::protocol {

RepairFetcher::RepairFetcher(const SharedRegion& region, Network& network, Step step, int repair_host)
    : region_(region),
      network_(network),
      mailbox_(region.get_repair_mailbox_memory(), region.get_settings(), region.get_settings().host),
      key_{.step = step, .receiver = static_cast<std::uint32_t>(region.get_settings().host)},
      repair_host_(repair_host) {}

bool RepairFetcher::store_fragment(Bytes datagram) {
  const auto header = read_header<FragmentHeader>(datagram);
  if (!header || header->key != key_ || !mailbox_.store({.bytes = datagram})) return false;
  request_interval_ = 0;
  const ReceivedMessage& message = *mailbox_.find(key_);
  if (message.missing_fragment_count != 0) return false;
  region_.publish_endpoint_inputs(mailbox_.get_payload(message));
  return true;
}

void RepairFetcher::request_missing_fragments(Nanoseconds now) {
  if (now < request_time_) return;
  const EpochSettings& settings = region_.get_settings();
  request_interval_ = std::max(mailbox_.get_loss_estimator().get_request_delay(settings, 0),
                               std::min(2 * request_interval_, LossEstimator::kMaxRequestInterval));
  request_time_ = now + request_interval_;

  const ReceivedMessage* message = mailbox_.find(key_);
  const std::size_t max_bitmap_bytes = settings.max_datagram_bytes - sizeof(RequestHeader);
  const FragmentSet received =
      message == nullptr ? FragmentSet{} : mailbox_.get_received_fragments(*message, max_bitmap_bytes);
  const RequestHeader header{
      .kind = DatagramKind::kRepairRequest, .first_fragment = received.first_fragment, .key = key_};
  network_.send(region_.get_agent_address(repair_host_), std::array{get_header_bytes(header), received.bitmap});
  network_.flush();
}

}  // namespace rankscan::protocol
