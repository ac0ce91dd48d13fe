// The stage that compares every host's copy of each file with the version that was parsed.
#pragma once

#include <cstddef>
#include <span>

#include "replay/ingest/row_spool.hpp"

namespace rankscan::replay {

// Collective. `part_ids` has one parsed part of each file to compare, and the versions in `plan` are complete. Throws
// InputError on all ranks, with the file's name, if a copy on any host that has ranks differs.
void compare_copies(StageRunner& stages, const InputPlan& plan, RowSpool& spool, std::span<const std::size_t> part_ids);

}  // namespace rankscan::replay
