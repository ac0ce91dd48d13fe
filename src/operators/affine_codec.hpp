// Compresses a vector of AffineMaps, whose fixed-point translations mostly end in decimal zeros. It keeps every byte.
//
// The vector is cut into groups of 64 maps. A group has a reference map, which is the identity or the constant zero, a
// decimal exponent for each component, and a mask of the maps that differ from the reference. Each of those has the
// significant bytes of its unscaled translation and, if they differ, of its other words.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "base/bytes.hpp"
#include "rankscan/affine.hpp"

namespace rankscan::operators {

// Returns the length of the encoding, or nullopt if `output` may be too short. Its remaining bytes are unspecified.
[[nodiscard]] std::optional<std::size_t> encode_affine_maps(std::span<const AffineMap> maps,
                                                            std::span<std::byte> output) noexcept;
// Fills `maps` from the start of `input`. Returns the length of the encoding, or nullopt if it is invalid.
[[nodiscard]] std::optional<std::size_t> decode_affine_maps(Bytes input, std::span<AffineMap> maps) noexcept;

}  // namespace rankscan::operators
