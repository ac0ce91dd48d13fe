// The encoding of blocks in messages: the header, the gaps between a sparse block's indices, its writers, and the
// stored elements as differences from the identity, or in the encoding of affine maps.
//
// A message begins with its sender's identity, because the receiver's can differ in padding and in unused members.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "loop/block/block_operator.hpp"
#include "loop/block/delta_codec.hpp"
#include "rankscan/batch.hpp"

namespace rankscan::loop {

class BlockCodec final : public ElementFormat {
 public:
  explicit BlockCodec(const BlockOperator& operation);

  void copy_elements(const std::byte* source, std::byte* destination, std::size_t count) const noexcept override;
  std::size_t encode_elements(const std::byte* blocks, std::size_t count, std::byte* output) const noexcept override;
  std::size_t decode_elements(Bytes input, std::size_t count, std::byte* blocks) const override;

 private:
  // Both remove the block's encoding from the front of the buffer, and return false if the buffer is too short.
  bool encode_block(const std::byte* block, std::span<std::byte>& output) const noexcept;
  bool decode_block(Bytes& input, std::byte* block) const noexcept;
  std::optional<std::size_t> encode_vector(Bytes vector, std::span<std::byte> output) const noexcept;
  std::optional<std::size_t> decode_vector(Bytes input, std::span<std::byte> vector) const noexcept;

  [[nodiscard]] std::size_t get_header_bytes() const noexcept {
    return sizeof(BlockHeader) + (operation_.has_tree_nodes() ? sizeof(NodeRange) : 0);
  }
  // Calls `visit` with each contiguous run of stored elements, for as long as it returns true.
  template <typename Byte>
  bool visit_vectors(Byte* block, const auto& visit) const noexcept {
    if (get_header(block).form != BlockForm::kNodes) return visit(get_stored_bytes(block));
    const std::size_t node_count = get_header(block).has_vector() ? get_header(block).sparse_count : 0;
    for (std::size_t index = 0; index < node_count; ++index) {
      if (!visit(std::span(operation_.get_node(block, index), operation_.get_vector_bytes()))) return false;
    }
    return true;
  }
  [[nodiscard]] bool is_header_valid(const std::byte* block) const noexcept;

  template <typename Byte>
  [[nodiscard]] std::span<Byte> get_stored_bytes(Byte* block) const noexcept {
    return {operation_.get_vector(block),
            operation_.get_stored_count(block) * operation_.get_vector_operator().element_bytes};
  }

  const BlockOperator& operation_;
  bool has_affine_maps_;
  DeltaCodec zero_codec_;
  std::vector<std::byte> identity_;
  DeltaCodec encoder_;
  mutable std::vector<std::byte> sender_identity_;
  mutable std::vector<std::byte> decoder_identity_;
  mutable DeltaCodec decoder_;
};

}  // namespace rankscan::loop
