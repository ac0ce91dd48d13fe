// Versions 5 to 7 store the amount that the row of a dividend, financing charge or close-out has stated, because only a
// replay knows the opening position on which it depends. The functions throw InputError or std::system_error.
#pragma once

#include <cstdint>
#include <functional>

#include "base/bytes.hpp"
#include "rankscan/affine.hpp"
#include "replay/input/event_batch.hpp"

namespace rankscan::replay {

// It refers to the books of its own input, and so stays valid in a conversion of that input alone.
inline constexpr const char* kLegacyAmountsAttachment = "legacy-amounts";

// Returns that attachment, or an empty list. `open_later_amounts` returns the amounts after those of the row table.
[[nodiscard]] BlockList extract_legacy_amounts(Bytes row_table,
                                               const std::function<BlockList(const BlockDigest&)>& open_later_amounts);

// Fails if an amount in that attachment of `metadata` contradicts the position of its book.
void check_legacy_amounts(const InputMetadata& metadata,
                          const std::function<Int128(std::uint32_t book)>& get_opening_position);

}  // namespace rankscan::replay
