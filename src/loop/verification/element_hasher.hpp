// Hashes the bits of elements. It omits padding and, if the element type has operator==, the unused bytes of a union.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/aligned_buffer.hpp"
#include "loop/verification/hash128.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

class ElementHasher {
 public:
  ElementHasher(const OperatorView& operation, const ProgramTraits& traits);

  [[nodiscard]] Hash128 hash_elements(const std::byte* elements, std::size_t count);
  // Also depends on the element's index in its vector.
  [[nodiscard]] Hash128 hash_indexed_element(const std::byte* element, std::uint64_t index);

 private:
  void copy_canonical_element(const std::byte* element, std::byte* copy) const;
  void clear_unused_bytes(const std::byte* element, std::byte* copy) const;

  std::size_t element_bytes_;
  const std::byte* value_mask_;
  bool (*are_equal_)(const void* first, const void* second);  // Null unless the type can have unused bytes.
  std::size_t chunk_element_count_;
  AlignedBuffer chunk_;  // Of canonical elements, with room for one more Hash128.
};

}  // namespace rankscan::loop
