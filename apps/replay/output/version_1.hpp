// The replay's own fields in an output directory of format version 1.
#pragma once

#include <bit>

#include "replay/snapshot.hpp"
#include "storage/migration/version_1.hpp"

namespace rankscan::replay {

struct RunParameters {
  std::uint64_t input_fingerprint = 0;
  std::uint64_t event_count = 0;
  std::uint64_t book_count = 0;
  std::uint64_t fee_rate = 0;
  std::uint64_t step_count = 0;
  std::uint64_t rank_count = 0;
};

[[nodiscard]] inline RunParameters decode_version_1_identity(const storage::Version1Identity& identity) noexcept {
  return std::bit_cast<RunParameters>(identity);
}

// Throws InputError if the state has an impossible size.
[[nodiscard]] Snapshot decode_version_1_checkpoint(const storage::Checkpoint& checkpoint);

}  // namespace rankscan::replay
