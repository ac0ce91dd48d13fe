// The replay's own fields in an output directory of format version 1.
#pragma once

#include <bit>

#include "replay/output/output_options.hpp"
#include "replay/snapshot.hpp"
#include "storage/migration/version_1.hpp"

namespace rankscan::replay {

[[nodiscard]] inline RunParameters decode_version_1_identity(const storage::Version1Identity& identity) noexcept {
  return std::bit_cast<RunParameters>(identity);
}

// Throws InputError if the state has an impossible size.
[[nodiscard]] Snapshot decode_version_1_checkpoint(const storage::Checkpoint& checkpoint);

}  // namespace rankscan::replay
