// Sequential access to the stored elements of a block, in ascending order of their indices.
#pragma once

#include <cstddef>
#include <cstdint>

#include "loop/block/block_operator.hpp"

namespace rankscan::loop {

// Reads a block of any form.
class ElementReader {
 public:
  static constexpr std::size_t kEnd = SIZE_MAX;

  ElementReader() = default;
  ElementReader(const BlockOperator& operation, const std::byte* block) noexcept
      : elements_(operation.get_vector(block)),
        indices_(get_header(block).form == BlockForm::kSparse ? operation.get_indices(block).data() : nullptr),
        writers_(indices_ == nullptr ? nullptr : operation.get_writers(block).data()),
        element_bytes_(operation.get_vector_operator().element_bytes),
        count_(operation.get_stored_count(block)) {}

  // The index of the next element, or kEnd.
  [[nodiscard]] std::size_t get_index() const noexcept {
    if (position_ >= count_) return kEnd;
    return indices_ == nullptr ? position_ : indices_[position_];
  }
  // That of the next element, which must exist.
  [[nodiscard]] std::uint32_t get_writer() const noexcept {
    return writers_ == nullptr ? kNoWriter : writers_[position_];
  }
  const std::byte* read_element() noexcept { return elements_ + position_++ * element_bytes_; }
  // Skips the elements before `index`. Returns false if the block does not store that one.
  bool skip_to(std::size_t index) noexcept {
    if (indices_ == nullptr) position_ = index;
    while (get_index() < index) ++position_;
    return get_index() == index;
  }

 private:
  const std::byte* elements_ = nullptr;
  const std::uint32_t* indices_ = nullptr;  // Both are null for a dense block.
  const std::uint32_t* writers_ = nullptr;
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
        writers_(operation.get_writers(block).data()),
        element_bytes_(operation.get_vector_operator().element_bytes) {
    header_.form = BlockForm::kSparse;
    header_.sparse_count = 0;
  }

  // Returns the uninitialized memory of the element.
  std::byte* append_index(std::size_t index, std::uint32_t writer) noexcept {
    const std::uint32_t position = header_.sparse_count++;
    indices_[position] = static_cast<std::uint32_t>(index);
    writers_[position] = writer;
    return elements_ + position * element_bytes_;
  }
  // Moves the reader's next element. The reader may be one of the same block that is not behind this writer.
  void append_element(ElementReader& reader) noexcept {
    std::byte* const destination = append_index(reader.get_index(), reader.get_writer());
    const std::byte* const source = reader.read_element();
    if (destination != source) operators::copy_element(source, destination, element_bytes_);
  }

 private:
  BlockHeader& header_;
  std::byte* elements_;
  std::uint32_t* indices_;
  std::uint32_t* writers_;
  std::size_t element_bytes_;
};

}  // namespace rankscan::loop
