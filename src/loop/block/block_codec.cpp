#include "loop/block/block_codec.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <utility>

#include "operators/affine_codec.hpp"
#include "rankscan/step_loop.hpp"

namespace rankscan::loop {
namespace {

constexpr std::array<std::byte, 1> kZeroElement{};
// The first blocks of a message decide whether it is encoded: they must shrink by this part of their size.
constexpr std::size_t kSampleBlockCount = 2;
constexpr std::size_t kMinSavingDivisor = 16;
// A gap between indices, or a writer, has 7 bits in each byte, and this flag in all bytes but the last.
constexpr std::uint32_t kContinuationFlag = 0x80;

std::vector<std::byte> copy_identity(const OperatorView& operation) {
  std::vector<std::byte> identity(operation.element_bytes);
  if (operation.identity != nullptr) std::memcpy(identity.data(), operation.identity, identity.size());
  return identity;
}

// All ranks agree, because they compare the name. The codec would keep the bytes of another operator with that name
// too.
bool has_affine_maps(const OperatorView& operation) {
  return operation.name == make_affine_operator().get_view().name && operation.element_bytes == sizeof(AffineMap);
}

template <typename Byte>
bool remove_prefix(std::span<Byte>& buffer, std::optional<std::size_t> length) {
  buffer = buffer.subspan(length.value_or(0));
  return length.has_value();
}

bool encode_number(std::uint32_t number, std::span<std::byte>& output) {
  do {
    if (output.empty()) return false;
    output.front() = static_cast<std::byte>(number < kContinuationFlag ? number : number | kContinuationFlag);
    output = output.subspan(1);
    number /= kContinuationFlag;
  } while (number != 0);
  return true;
}

bool decode_number(Bytes& input, std::uint64_t& number) {
  number = 0;
  for (std::uint64_t weight = 1, digit = kContinuationFlag; digit >= kContinuationFlag; weight *= kContinuationFlag) {
    if (input.empty() || weight > UINT32_MAX) return false;
    digit = std::to_integer<std::uint64_t>(input.front());
    input = input.subspan(1);
    number += digit % kContinuationFlag * weight;
  }
  return number <= UINT32_MAX;
}

bool encode_indices(const BlockOperator& operation, const std::byte* block, std::span<std::byte>& output) {
  const std::uint32_t* writer = operation.get_writers(block).data();
  std::uint32_t next_index = 0;
  for (const std::uint32_t index : operation.get_indices(block)) {
    if (!encode_number(index - std::exchange(next_index, index + 1), output) || !encode_number(*writer++, output)) {
      return false;
    }
  }
  return true;
}

bool decode_indices(const BlockOperator& operation, Bytes& input, std::byte* block) {
  std::uint32_t* writer = operation.get_writers(block).data();
  std::uint64_t next_index = 0;
  for (std::uint32_t& index : operation.get_indices(block)) {
    std::uint64_t gap = 0;
    std::uint64_t number = 0;
    if (!decode_number(input, gap) || !decode_number(input, number)) return false;
    next_index += gap;
    if (next_index >= operation.get_element_count()) return false;
    index = static_cast<std::uint32_t>(next_index++);
    *writer++ = static_cast<std::uint32_t>(number);
  }
  return true;
}

}  // namespace

BlockCodec::BlockCodec(const BlockOperator& operation)
    : operation_(operation),
      has_affine_maps_(has_affine_maps(operation.get_vector_operator())),
      zero_codec_(kZeroElement),
      identity_(copy_identity(operation.get_vector_operator())),
      encoder_(identity_),
      sender_identity_(identity_),
      decoder_identity_(identity_),
      decoder_(identity_) {}

void BlockCodec::copy_elements(const std::byte* source, std::byte* destination, std::size_t count) const noexcept {
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t offset = index * operation_.get_block_bytes();
    operation_.copy_block(source + offset, destination + offset);
  }
}

std::size_t BlockCodec::encode_elements(const std::byte* blocks, std::size_t count, std::byte* output) const noexcept {
  const std::size_t block_bytes = operation_.get_block_bytes();
  const std::size_t capacity = count * block_bytes;
  const std::size_t max_sample_bytes = kSampleBlockCount * (block_bytes - block_bytes / kMinSavingDivisor);
  std::span rest(output, capacity);
  if (!remove_prefix(rest, zero_codec_.encode_vector(identity_, rest))) return capacity;
  for (std::size_t index = 0; index < count; ++index) {
    if (index == kSampleBlockCount && capacity - rest.size() > max_sample_bytes) return capacity;
    if (!encode_block(blocks + index * block_bytes, rest)) return capacity;
  }
  return capacity - rest.size();
}

bool BlockCodec::encode_block(const std::byte* block, std::span<std::byte>& output) const noexcept {
  return remove_prefix(output, zero_codec_.encode_vector({block, get_header_bytes()}, output)) &&
         (get_header(block).form != BlockForm::kSparse || encode_indices(operation_, block, output)) &&
         visit_vectors(block, [&](Bytes vector) { return remove_prefix(output, encode_vector(vector, output)); });
}

std::optional<std::size_t> BlockCodec::encode_vector(Bytes vector, std::span<std::byte> output) const noexcept {
  if (!has_affine_maps_) return encoder_.encode_vector(vector, output);
  return operators::encode_affine_maps(detail::cast_elements<const AffineMap>(vector), output);
}

std::optional<std::size_t> BlockCodec::decode_vector(Bytes input, std::span<std::byte> vector) const noexcept {
  if (!has_affine_maps_) return decoder_.decode_vector(input, vector);
  return operators::decode_affine_maps(input, detail::cast_elements<AffineMap>(vector));
}

std::size_t BlockCodec::decode_elements(Bytes input, std::size_t count, std::byte* blocks) const {
  Bytes rest = input;
  bool is_valid = remove_prefix(rest, zero_codec_.decode_vector(rest, sender_identity_));
  if (sender_identity_ != decoder_identity_) {
    decoder_ = DeltaCodec(sender_identity_);
    decoder_identity_ = sender_identity_;
  }
  for (std::size_t index = 0; is_valid && index < count; ++index) {
    is_valid = decode_block(rest, blocks + index * operation_.get_block_bytes());
  }
  if (!is_valid) {
    throw Error(StatusCode::kMismatch,
                fmt::format("a message of {} bytes is not the encoding of {} vectors of {} elements", input.size(),
                            count, operation_.get_element_count()));
  }
  return input.size() - rest.size();
}

bool BlockCodec::is_header_valid(const std::byte* block) const noexcept {
  const BlockHeader& header = get_header(block);
  if (header.form > (operation_.has_tree_nodes() ? BlockForm::kNodes : BlockForm::kHeaderOnly)) return false;
  if (!header.has_vector()) return true;
  if (!operation_.has_tree_nodes()) return operation_.get_stored_count(block) <= operation_.get_element_count();
  const NodeRange range = get_node_range(block);
  if (header.form != BlockForm::kNodes || header.is_state || range.begin > range.end ||
      range.end > operation_.get_tree_partition_count())
    return false;
  std::uint32_t node_count = 0;
  for (std::uint32_t begin = range.begin; begin < range.end; begin += range.get_node_width(begin)) ++node_count;
  return header.sparse_count == node_count;
}

bool BlockCodec::decode_block(Bytes& input, std::byte* block) const noexcept {
  return remove_prefix(input, zero_codec_.decode_vector(input, {block, get_header_bytes()})) &&
         is_header_valid(block) &&
         (get_header(block).form != BlockForm::kSparse ||
          (operation_.is_sparse() && decode_indices(operation_, input, block))) &&
         visit_vectors(block,
                       [&](std::span<std::byte> vector) { return remove_prefix(input, decode_vector(input, vector)); });
}

}  // namespace rankscan::loop
