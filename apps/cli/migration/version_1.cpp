#include "cli/migration/version_1.hpp"

#include <fmt/core.h>

#include <cstring>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {

Snapshot decode_version_1_checkpoint(const storage::Checkpoint& checkpoint) {
  struct {
    std::uint64_t record_count;
    std::uint64_t digest;
  } counters{};
  const std::span<const std::byte> state = checkpoint.state;
  if (state.size() <= sizeof(counters) || (state.size() - sizeof(counters)) % sizeof(AffineState) != 0) {
    throw InputError(fmt::format("a checkpoint's state of {} bytes is not that of a replay", state.size()));
  }
  std::vector<AffineState> books(state.size() / sizeof(AffineState));
  std::memcpy(&counters, state.data(), sizeof(counters));
  std::memcpy(books.data(), &state[sizeof(counters)], state.size() - sizeof(counters));
  return {checkpoint.step, counters.record_count, counters.digest, std::move(books)};
}

}  // namespace rankscan::replay
