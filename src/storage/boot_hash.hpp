#pragma once

#include "storage/format/checksum.hpp"
#include "system/process_info.hpp"

namespace rankscan::storage {

// Equal for the processes of one machine, until it restarts. Hosts that cannot read their boot id may be one machine,
// so they have one hash too, and get both copies of an extent or a partition only if there is no other machine.
[[nodiscard]] inline std::uint64_t get_boot_hash() {
  static const std::uint64_t hash = hash_text(get_boot_id());
  return hash;
}

}  // namespace rankscan::storage
