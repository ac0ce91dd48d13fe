#include "cli/migration/checkpoint_state.hpp"

#include "loop/recovery/snapshot.hpp"
#include "replay/kernel/step_kernel.hpp"

namespace rankscan::replay {

std::vector<std::byte> encode_checkpoint_state(const Snapshot& snapshot) {
  std::vector<AffineMap> maps;
  load_initial_value(snapshot, maps);
  const std::span<const std::byte> carry = std::as_bytes(std::span(maps));
  return loop::encode_checkpoint_state({.digest = snapshot.digest, .carry = {carry.begin(), carry.end()}});
}

Snapshot decode_checkpoint_state(std::uint64_t step, std::span<const std::byte> state) {
  const loop::Snapshot snapshot = loop::decode_checkpoint_state(step, state);
  return make_snapshot(step, snapshot.digest, snapshot.carry);
}

}  // namespace rankscan::replay
