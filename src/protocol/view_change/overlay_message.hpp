// A message between two hosts of the overlay: a header, then the states of any number of view changes. A heartbeat can
// be a header alone. A message that exceeds a datagram is split into fragments.
#pragma once

#include "protocol/view_change/consensus_state.hpp"
#include "protocol/view_change/failure_detector.hpp"

namespace rankscan::protocol {

struct OverlayHeader {
  int sender = 0;
  Heartbeat heartbeat{};
  // In a heartbeat: the sender's communicators that have no decision, whether or not it knows of a view change.
  std::vector<std::uint64_t> undecided_epoch_ids{};

  static auto get_fields(auto& self) { return std::tie(self.sender, self.heartbeat, self.undecided_epoch_ids); }
};

struct EpochState {
  std::uint64_t epoch_id = 0;  // Of the job's communicator or of a subgroup.
  ConsensusState state;

  static auto get_fields(auto& self) { return std::tie(self.epoch_id, self.state); }
};

struct OverlayMessage {
  OverlayHeader header;
  std::vector<EpochState> states;
};

// Returns nullopt if `bytes` is malformed.
inline std::optional<OverlayMessage> decode_overlay_message(Bytes bytes) {
  FieldReader reader(bytes);
  OverlayMessage message;
  if (!reader.read(message.header)) return std::nullopt;
  while (!reader.get_remaining_bytes().empty()) {
    EpochState& entry = message.states.emplace_back();
    if (!reader.read(entry) || !entry.state.is_well_formed()) return std::nullopt;
  }
  return message;
}

}  // namespace rankscan::protocol
