// A rank whose agent publishes no decision asks the agents of other hosts. One that has learned it answers with the
// fragments of the encoded Proposal.
#pragma once

#include <cstdint>
#include <tuple>

namespace rankscan::protocol {

struct DecisionRequest {
  static constexpr std::uint8_t kKind = 0x81;  // It is no DatagramKind, and no link probe.

  std::uint8_t kind = kKind;
  std::uint32_t endpoint = 0;    // The rank's. The answer goes to its IP address.
  std::uint16_t reply_port = 0;  // Only a leader reads the endpoint's socket, so the rank has another.

  static auto get_fields(auto& self) { return std::tie(self.kind, self.endpoint, self.reply_port); }
};

}  // namespace rankscan::protocol
