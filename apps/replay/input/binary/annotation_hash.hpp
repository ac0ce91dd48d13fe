// Identifies the annotations of an input, which the fingerprint omits although the records store them.
#pragma once

#include <cstdint>

#include "replay/input/event_columns.hpp"

namespace rankscan::replay {

// A sum over the values that are not the default one. So the hashes of any division into batches add up to that of the
// input, and an omitted column counts as one of default values.
[[nodiscard]] std::uint64_t hash_annotations(const EventBatch& batch);
[[nodiscard]] std::uint64_t hash_annotations(const EventColumns& columns);

}  // namespace rankscan::replay
