#include "protocol/messaging/repair_fetcher.hpp"

#include <algorithm>

namespace rankscan::protocol {
namespace {

std::uint32_t find_first_endpoint(const plan::Topology& topology, int host) {
  const auto endpoint = std::ranges::find(topology.endpoints, host, &plan::EndpointLayout::host);
  return static_cast<std::uint32_t>(endpoint - topology.endpoints.begin());
}

}  // namespace

RepairFetcher::RepairFetcher(const SharedRegion& region, Network& network, ExecutionIndex execution, int repair_host)
    : region_(region),
      receiver_(region, network, DatagramKind::kRepairRequest, region.get_settings().host,
                region.get_repair_mailbox_memory()),
      key_{.execution = execution,
           .sender = find_first_endpoint(region.get_topology(), repair_host),
           .receiver = static_cast<std::uint32_t>(region.get_settings().host)},
      probe_timer_(receiver_.get_loss_estimator().get_request_delay(execution, 0), LossEstimator::kMaxRequestInterval) {
  probe_timer_.restart(0);
}

bool RepairFetcher::store_fragment(Nanoseconds now, Bytes datagram) {
  const auto header = read_header<FragmentHeader>(datagram);
  if (!header || header->key != key_ || !receiver_.store_datagram(now, {.bytes = datagram})) return false;
  const PartialMessage& content = receiver_.get_mailbox().find(key_)->content;
  if (!content.is_complete()) return false;
  region_.publish_endpoint_inputs(content.get_bytes());
  return true;
}

void RepairFetcher::request_missing_fragments(Nanoseconds now) {
  // Once the receiver knows the message, it requests the rest by itself.
  if (receiver_.get_mailbox().find(key_) != nullptr) probe_timer_.stop();
  if (probe_timer_.consume_expiry(now)) receiver_.queue_probe(key_, {});
  request_time_ = std::min(probe_timer_.get_deadline(), receiver_.run_timers(now));
}

}  // namespace rankscan::protocol
