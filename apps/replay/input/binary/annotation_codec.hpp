// The annotations of one segment, column after column, before their compression. docs/binary-format.md specifies it.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "replay/input/event_batch.hpp"

namespace rankscan::replay {

// Encodes the annotations `rows`. The result is empty if there is no column.
[[nodiscard]] std::vector<std::byte> encode_annotations(const EventAnnotations& annotations, EventRange rows);
// Returns nullopt unless `bytes` is the encoding of `row_count` rows.
[[nodiscard]] std::optional<EventAnnotations> decode_annotations(Bytes bytes, std::size_t row_count);

}  // namespace rankscan::replay
