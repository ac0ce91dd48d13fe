#include "storage/replication/block_message.hpp"

#include <algorithm>
#include <cstring>

#include "storage/format/checksum.hpp"

namespace rankscan::storage {
namespace {

constexpr unsigned kVarintDigitBits = 7;
constexpr std::byte kContinuationBit{0x80};
constexpr std::size_t kMaxVarintBytes = 10;

// Both return the end of what they have written.
std::byte* write_varint(std::uint64_t value, std::byte* output) {
  for (; value >> kVarintDigitBits != 0; value >>= kVarintDigitBits)
    *output++ = static_cast<std::byte>(value) | kContinuationBit;
  *output++ = static_cast<std::byte>(value);
  return output;
}

std::byte* write_extent(PartReader& reader, Extent& extent, std::byte* output) {
  for (Bytes chunk = reader.read_chunk(extent); !chunk.empty(); chunk = reader.read_chunk(extent))
    output = std::ranges::copy(chunk, output).out;
  return output;
}

std::optional<std::uint64_t> take_varint(Bytes& message) {
  std::uint64_t value = 0;
  for (unsigned shift = 0; shift < 64 && !message.empty(); shift += kVarintDigitBits) {
    const std::byte digit = message.front();
    message = message.subspan(1);
    value |= std::to_integer<std::uint64_t>(digit & ~kContinuationBit) << shift;
    if (digit < kContinuationBit) return value;
  }
  return std::nullopt;
}

bool take_extent(Bytes& message, const LocalCellReader* read_cell, std::uint32_t partition, BlockBuffer& block) {
  const std::optional<std::uint64_t> start_bytes = take_varint(message);
  const std::optional<std::uint64_t> input_bytes = take_varint(message);
  if (!start_bytes || !input_bytes || *start_bytes > message.size()) return false;
  const Bytes start = message.first(*start_bytes);
  message = message.subspan(start.size());
  Bytes input;
  if (read_cell == nullptr) {
    input = message.first(std::min(*input_bytes, message.size()));
    message = message.subspan(input.size());
  } else if (*input_bytes != 0 && *read_cell) {
    input = (*read_cell)(block.get_steps().end, partition).value_or(Bytes());
  }
  if (input.size() != *input_bytes) return false;
  const std::span<std::byte> extent = block.extend_extent(start.size() + input.size(), input.size());
  std::copy_n(input.data(), input.size(), std::copy_n(start.data(), start.size(), extent.data()));
  block.close_extent();
  return true;
}

}  // namespace

void append_block_message(PartReader& reader, const StoredBlock& block, std::span<const Extent> extents,
                          std::uint64_t run_id, bool omits_input, std::vector<std::byte>& message) {
  BlockHeader header = block.header;
  const std::size_t header_offset = message.size();
  std::size_t max_bytes = sizeof header + extents.size() * 2 * kMaxVarintBytes;
  for (const Extent& extent : extents) max_bytes += extent.byte_count - (omits_input ? extent.input_bytes : 0);
  message.resize(header_offset + max_bytes);
  std::byte* end = message.data() + header_offset + sizeof header;
  const Bytes payload = reader.find_payload(block);
  for (Extent extent : extents) {
    std::byte* const begin =
        write_varint(extent.input_bytes, write_varint(extent.byte_count - extent.input_bytes, end));
    if (omits_input) extent.byte_count -= extent.input_bytes;
    if (!payload.empty()) {
      end = std::ranges::copy(block.select_extent(payload, extent), begin).out;
      continue;
    }
    end = write_extent(reader, extent, begin);
    if (extent.byte_count != 0) return message.resize(header_offset);
    if (header.version == kFormatVersion) continue;
    // A block of version 1 has one extent. It gets a new checksum, so its bytes must match the stored one.
    const Bytes bytes(begin, end);
    if (block.compute_extent_checksum(bytes) != extent.checksum) return message.resize(header_offset);
    const IndexEntry entry(bytes.size(), 0, compute_checksum(bytes));
    header.index_checksum = compute_checksum(std::as_bytes(std::span(&entry, 1)));
  }
  message.resize(end - message.data());
  header.version = kFormatVersion;
  header.run_id = run_id;
  header.checksum = header.compute_header_checksum(0);
  std::memcpy(&message[header_offset], &header, sizeof header);
}

std::optional<ReceivedBlock> take_block_message(Bytes& message, const LocalCellReader* read_cell, BlockBuffer& block) {
  BlockHeader header;
  if (message.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, message.data(), sizeof header);
  message = message.subspan(sizeof header);
  if (!header.is_valid(0) || header.step_count == 0 || header.first_step > UINT64_MAX - header.step_count ||
      header.partition >= header.partition_count || header.partition_count > kMaxPartitionCount) {
    return std::nullopt;
  }
  block.reset(header.first_step);
  while (block.get_steps().get_length() < header.step_count) {
    if (!take_extent(message, read_cell, header.partition, block)) return ReceivedBlock{header};
  }
  return ReceivedBlock{header, block.compute_index_checksum() == header.index_checksum};
}

}  // namespace rankscan::storage
