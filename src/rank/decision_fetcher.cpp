#include "rank/decision_fetcher.hpp"

#include "base/field_codec.hpp"
#include "protocol/view_change/decision_request.hpp"
#include "protocol/view_change/proposal.hpp"
#include "protocol/view_change/timing.hpp"

namespace rankscan::runtime {
namespace {

constexpr int kRequestBatchSize = 4;

// The ports that follow an endpoint's are in the range that a firewall must allow.
FileDescriptor bind_reply_socket(const protocol::Address& endpoint) {
  return transport::bind_udp_socket({endpoint.ip}, {endpoint.port, UINT16_MAX});
}

}  // namespace

DecisionFetcher::DecisionFetcher(const protocol::SharedRegion& region, int rank, transport::EpochLink& link)
    : region_(region),
      link_(link),
      endpoint_(region.get_topology().find_endpoint(rank)),
      socket_(bind_reply_socket(region.get_endpoint_address(endpoint_))),
      next_host_(rank) {}

std::optional<protocol::Decision> DecisionFetcher::poll_decision(Nanoseconds now) {
  std::array<std::byte, protocol::kBaseDatagramBytes + transport::kEpochOverheadBytes> buffer{};
  while (const std::optional<transport::RawDatagram> sealed = transport::receive_datagram(socket_.get(), buffer)) {
    const std::optional<protocol::Datagram> datagram = link_.open(sealed->bytes);
    const auto message = datagram ? reassembler_.add_fragment(datagram->bytes) : std::nullopt;
    if (const auto proposal = message ? decode_fields<protocol::Proposal>(*message) : std::nullopt) {
      return protocol::expand_proposal({region_.get_settings(), region_.get_topology().endpoints}, *proposal);
    }
  }
  if (now >= request_time_) {
    request_time_ = now + protocol::compute_timer_interval(region_.get_settings());
    send_requests();
  }
  return std::nullopt;
}

void DecisionFetcher::send_requests() {
  const protocol::EpochSettings& settings = region_.get_settings();
  const std::vector<std::byte> request =
      encode_fields(protocol::DecisionRequest{.endpoint = static_cast<std::uint32_t>(endpoint_),
                                              .reply_port = transport::get_bound_address(socket_.get()).port});
  for (int count = std::min(kRequestBatchSize, settings.host_count); count > 0; --count) {
    const int host = next_host_++ % settings.host_count;
    if (host != settings.host) link_.send(region_.get_agent_address(host), std::array{Bytes(request)});
  }
  link_.flush();
}

}  // namespace rankscan::runtime
