// The stored form of the time range and the properties of each book, which show whether converted files are in order
// and belong together.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "replay/input/event_stream.hpp"
#include "replay/input/file.hpp"

namespace rankscan::replay {

// Trade files and manifests have the properties and the year-first times from this version on.
inline constexpr std::uint32_t kPropertiesVersion = 4;

[[nodiscard]] std::vector<std::byte> encode_time_table(const EventSummary& summary);

// Sets the time ranges and the properties of `summary`, which has its book names. `version` is that of `file`. Returns
// the size of the table. Throws InputError if it is truncated or corrupt.
[[nodiscard]] std::size_t read_time_table(const File& file, std::uint64_t offset, std::uint32_t version,
                                          EventSummary& summary);

}  // namespace rankscan::replay
