// One zstd frame, at the fastest ordinary level.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace rankscan::replay {

[[nodiscard]] std::vector<std::byte> compress_bytes(Bytes bytes);
// Returns nullopt for an invalid frame, or one of more than 4 GiB.
[[nodiscard]] std::optional<std::vector<std::byte>> decompress_bytes(Bytes frame);

}  // namespace rankscan::replay
