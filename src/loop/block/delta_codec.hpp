// Compresses a vector whose 64-bit words mostly equal, or are close to, those of one reference element.
//
// The vector is cut into groups of 64 words. A group's encoding has a mask of the words that differ from the reference,
// a 4-bit code for each of them, and then the significant bytes of their differences.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"

namespace rankscan {

class DeltaCodec {
 public:
  // `reference` is one element, and is not empty.
  explicit DeltaCodec(Bytes reference);

  // Returns the length of the encoding, or nullopt if `output` is too short. Its remaining bytes are unspecified.
  [[nodiscard]] std::optional<std::size_t> encode_vector(Bytes vector, std::span<std::byte> output) const noexcept;
  // Fills `vector` from the start of `input`. Returns the length of the encoding, or nullopt if `input` is too short.
  [[nodiscard]] std::optional<std::size_t> decode_vector(Bytes input, std::span<std::byte> vector) const noexcept;

 private:
  [[nodiscard]] const std::byte* get_reference(std::size_t offset) const noexcept {
    return references_.data() + offset % element_bytes_;
  }

  std::size_t element_bytes_;
  std::vector<std::byte> references_;  // The element, repeated for the length of one more group.
};

}  // namespace rankscan
