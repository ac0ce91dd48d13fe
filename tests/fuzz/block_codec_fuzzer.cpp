// A message of encoded blocks is refused, or yields well-formed blocks that survive another encoding.
#include <algorithm>
#include <array>
#include <cstring>
#include <functional>

#include "fuzz/fuzz_input.hpp"
#include "loop/block/block_codec.hpp"
#include "loop/block/delta_codec.hpp"
#include "operators/affine_codec.hpp"

namespace rankscan::loop {
namespace {

using fuzz::ByteVector;
using fuzz::check_property;

// Its size divides neither a word nor a group of DeltaCodec.
constexpr std::array<std::uint32_t, 3> kIdentity{1, 0, 0x8000'0000};
constexpr std::uint32_t kElementCount = 150;
constexpr std::size_t kBlockCount = 3;
constexpr std::uint32_t kPartitionCount = 8;

class BlockHarness {
 public:
  explicit BlockHarness(bool is_sparse, std::uint32_t tree_partition_count = 0)
      : operation_(
            {.identity = &kIdentity, .element_bytes = sizeof kIdentity, .is_exact = true, .is_element_wise = true},
            kElementCount * sizeof kIdentity, is_sparse, {}, tree_partition_count),
        codec_(operation_) {
    const AlignedBuffer blocks = allocate_blocks();
    for (std::size_t index = 0; index < kBlockCount; ++index) {
      operation_.initialize_block(index, get_block(blocks, index));
      operation_.get_vector(get_block(blocks, index))[5] = std::byte{7};
    }
    if (operation_.has_tree_nodes()) {
      const ByteVector node(operation_.get_vector_bytes(), std::byte{9});
      for (const auto& [begin, width] : {std::pair(1U, 1U), {2, 2}, {4, 2}, {6, 1}})
        operation_.append_node(get_block(blocks, kBlockCount - 1), node.data(), begin, width);
    } else {
      get_header(get_block(blocks, 1)).form = BlockForm::kHeaderOnly;
    }
    messages_.push_back(encode_blocks(blocks));
    if (!is_sparse) return;
    // It is the last block, so that a write beyond it leaves the allocation.
    std::byte* const sparse_block = get_block(blocks, kBlockCount - 1);
    constexpr std::array<std::uint32_t, 3> kIndices{0, 1, kElementCount - 1};
    get_header(sparse_block).form = BlockForm::kSparse;
    get_header(sparse_block).sparse_count = kIndices.size();
    std::ranges::copy(kIndices, operation_.get_indices(sparse_block).begin());
    std::ranges::copy(kIndices, operation_.get_writers(sparse_block).begin());
    messages_.push_back(encode_blocks(blocks));
  }

  void check_message(fuzz::FuzzInput& input) const {
    const ByteVector message = input.take_datagram(messages_);
    const AlignedBuffer blocks = allocate_blocks();
    try {
      check_property(codec_.decode_elements(message, kBlockCount, blocks.get()) <= message.size(),
                     "the encoding lies within the message");
    } catch (const Error&) {
      check_property(std::ranges::count(messages_, message) == 0, "an unmodified message is accepted");
      return;
    }
    for (std::size_t index = 0; index < kBlockCount; ++index) check_form(get_block(blocks, index));

    const ByteVector encoding = encode_blocks(blocks);
    if (encoding.size() == get_unencoded_bytes()) return;
    const AlignedBuffer copies = allocate_blocks();
    check_property(codec_.decode_elements(encoding, kBlockCount, copies.get()) == encoding.size(),
                   "the decoder consumes what the encoder has written");
    for (std::size_t index = 0; index < kBlockCount; ++index) {
      const std::byte* const block = get_block(blocks, index);
      const std::byte* const copy = get_block(copies, index);
      check_property(std::ranges::equal(list_parts(block), list_parts(copy), std::ranges::equal),
                     "decoding restores the header, the elements and the indices");
    }
  }

 private:
  [[nodiscard]] std::size_t get_unencoded_bytes() const { return kBlockCount * operation_.get_block_bytes(); }
  [[nodiscard]] std::byte* get_block(const AlignedBuffer& blocks, std::size_t index) const {
    return blocks.get() + index * operation_.get_block_bytes();
  }

  // The decoder does not write the gaps between nodes.
  [[nodiscard]] AlignedBuffer allocate_blocks() const {
    AlignedBuffer blocks = operation_.allocate_blocks(kBlockCount);
    std::memset(blocks.get(), 0, get_unencoded_bytes());
    return blocks;
  }

  [[nodiscard]] ByteVector encode_blocks(const AlignedBuffer& blocks) const {
    ByteVector output(get_unencoded_bytes());
    return {output.data(), output.data() + codec_.encode_elements(blocks.get(), kBlockCount, output.data())};
  }

  [[nodiscard]] std::array<Bytes, 4> list_parts(const std::byte* block) const {
    const bool is_sparse = get_header(block).form == BlockForm::kSparse;
    return {Bytes(block, sizeof(BlockHeader)),
            Bytes(operation_.get_vector(block), operation_.get_stored_count(block) * sizeof kIdentity),
            is_sparse ? std::as_bytes(operation_.get_indices(block)) : Bytes(),
            is_sparse ? std::as_bytes(operation_.get_writers(block)) : Bytes()};
  }

  void check_form(const std::byte* block) const {
    const BlockForm form = get_header(block).form;
    if (operation_.has_tree_nodes() && get_header(block).has_vector()) {
      const NodeRange range = get_node_range(block);
      check_property(form == BlockForm::kNodes && range.begin <= range.end && range.end <= kPartitionCount &&
                         operation_.get_used_bytes(block) <= operation_.get_block_bytes(),
                     "the nodes lie within the tree and the block");
    }
    if (operation_.has_tree_nodes() && form == BlockForm::kNodes) return;
    if (form == BlockForm::kDense || form == BlockForm::kHeaderOnly) return;
    check_property(form == BlockForm::kSparse && operation_.is_sparse(), "the operator supports the block's form");
    const std::span<const std::uint32_t> indices = operation_.get_indices(block);
    check_property(std::ranges::adjacent_find(indices, std::greater_equal()) == indices.end() &&
                       (indices.empty() || indices.back() < kElementCount),
                   "the indices ascend, and lie within the vector");
  }

  BlockOperator operation_;
  BlockCodec codec_;
  std::vector<ByteVector> messages_;
};

void check_vector_round_trip(Bytes vector, std::size_t capacity) {
  static const DeltaCodec codec(std::as_bytes(std::span(kIdentity)));
  ByteVector output(capacity);
  const std::optional<std::size_t> length = codec.encode_vector(vector, output);
  if (!length) return;
  ByteVector copy(vector.size());
  check_property(codec.decode_vector(ByteVector(output.data(), output.data() + *length), copy) == length &&
                     std::ranges::equal(copy, vector),
                 "decoding restores a vector of any length");
}

void check_affine_round_trip(Bytes encoding, std::size_t map_count) {
  std::vector<AffineMap> maps(map_count);
  if (!operators::decode_affine_maps(encoding, maps)) return;
  ByteVector output(2 * std::span(maps).size_bytes() + 256);
  output.resize(operators::encode_affine_maps(maps, output).value());
  std::vector<AffineMap> copy(map_count);
  check_property(operators::decode_affine_maps(output, copy) == output.size() && copy == maps,
                 "decoded affine maps survive another encoding");
}

}  // namespace
}  // namespace rankscan::loop

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using rankscan::loop::BlockHarness;
  static const std::array harnesses{BlockHarness(false), BlockHarness(true),
                                    BlockHarness(false, rankscan::loop::kPartitionCount)};
  rankscan::fuzz::FuzzInput input(data, size);
  rankscan::loop::check_vector_round_trip(std::as_bytes(std::span(data, size)), input.take_index(1024));
  rankscan::loop::check_affine_round_trip(std::as_bytes(std::span(data, size)), size % 70);
  while (!input.is_empty()) harnesses[input.take_index(harnesses.size())].check_message(input);
  return 0;
}
