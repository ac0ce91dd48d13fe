// Joins the OmittedKeyChecks with the keys of the rows that the parse has skipped. No host holds all of either: each
// gets only a Bloom filter of the checked keys, so that the second parse sends few others.
#pragma once

#include <cstddef>
#include <cstdint>

#include "replay/ingest/parsed_input.hpp"

namespace rankscan::replay {

// Collective. Each record of `channel` is an OmittedKeyCheck in the partition of its key. Returns the first refusal.
[[nodiscard]] EarliestError check_omitted_keys(StageRunner& stages, ParsedInput& input, const Shuffle& checks,
                                               std::size_t channel);

}  // namespace rankscan::replay
