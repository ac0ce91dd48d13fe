// Sequential access to the stored elements of a block, in ascending order of their indices.
#pragma once

#include <cstddef>
#include <cstdint>

#include "loop/block_operator.hpp"

namespace rankscan::loop {

// Reads a block of any form.
class ElementReader {
 public:
  static constexpr std::size_t kEnd = SIZE_MAX;

  ElementReader() = default;
  ElementReader(const BlockOperator& operation, const std::byte* block) noexcept
      : elements_(operation.get_vector(block)),
        indices_(get_header(block).form == BlockForm::kSparse ? operation.get_indices(block).data() : nullptr),
        element_bytes_(operation.get_vector_operator().element_bytes),
        count_(operation.get_stored_count(block)) {}

  // The index of the next element, or kEnd.
  [[nodiscard]] std::size_t get_index() const noexcept {
    if (position_ >= count_) return kEnd;
    return indices_ == nullptr ? position_ : indices_[position_];
  }
  const std::byte* read_element() noexcept { return elements_ + position_++ * element_bytes_; }
  // Skips the elements before `index`, and reads that one. Returns null if the block does not store it.
  const std::byte* find_element(std::size_t index) noexcept {
    if (indices_ == nullptr) position_ = index;
    while (get_index() < index) ++position_;
    return get_index() == index ? read_element() : nullptr;
  }

 private:
  const std::byte* elements_ = nullptr;
  const std::uint32_t* indices_ = nullptr;  // Null for a dense block.
  std::size_t element_bytes_ = 0;
  std::size_t count_ = 0;
  std::size_t position_ = 0;
};

// Makes a block sparse and empty, and then appends to it.
class ElementWriter {
 public:
  ElementWriter(const BlockOperator& operation, std::byte* block) noexcept
      : header_(get_header(block)),
        elements_(operation.get_vector(block)),
        indices_(operation.get_indices(block).data()),
        element_bytes_(operation.get_vector_operator().element_bytes) {
    header_.form = BlockForm::kSparse;
    header_.sparse_count = 0;
  }

  // Returns the uninitialized memory of the element.
  std::byte* append_index(std::size_t index) noexcept {
    const std::uint32_t position = header_.sparse_count++;
    indices_[position] = static_cast<std::uint32_t>(index);
    return elements_ + position * element_bytes_;
  }
  // `source` may be an element of the same block that is not before the new one.
  void append_element(std::size_t index, const std::byte* source) noexcept {
    std::byte* const destination = append_index(index);
    if (destination != source) operators::copy_element(source, destination, element_bytes_);
  }

 private:
  BlockHeader& header_;
  std::byte* elements_;
  std::uint32_t* indices_;
  std::size_t element_bytes_;
};

}  // namespace rankscan::loop
