#include "loop/repair/lane_broadcast.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <stdexcept>

#include "base/assert.hpp"
#include "base/lane.hpp"

namespace rankscan::loop {
namespace {

// The batch's element is a chunk: a flag byte, and a payload that is unused unless the flag is kFullChunk.
constexpr std::size_t kChunkBytes = 8192;
constexpr std::size_t kPayloadBytes = kChunkBytes - 1;
constexpr std::byte kEmptyChunk{0};
constexpr std::byte kFullChunk{1};

std::size_t get_used_bytes(const std::byte* chunk) noexcept { return *chunk == kFullChunk ? kChunkBytes : 1; }

// Returns the number of bytes that it has copied.
std::size_t copy_chunk(const std::byte* source, std::byte* destination) noexcept {
  const std::size_t byte_count = get_used_bytes(source);
  std::memcpy(destination, source, byte_count);
  return byte_count;
}

void select_full_chunks(const void* /*context*/, const void* lower, const void* upper, void* result,
                        std::size_t count) {
  for (std::size_t offset = 0; offset < count * kChunkBytes; offset += kChunkBytes) {
    const bool is_lower_full = static_cast<const std::byte*>(lower)[offset] == kFullChunk;
    copy_chunk(static_cast<const std::byte*>(is_lower_full ? lower : upper) + offset,
               static_cast<std::byte*>(result) + offset);
  }
}

class ChunkFormat final : public ElementFormat {
 public:
  void copy_elements(const std::byte* source, std::byte* destination, std::size_t count) const noexcept override {
    for (std::size_t offset = 0; offset < count * kChunkBytes; offset += kChunkBytes)
      copy_chunk(source + offset, destination + offset);
  }

  std::size_t encode_elements(const std::byte* elements, std::size_t count, std::byte* output) const noexcept override {
    std::size_t length = 0;
    for (std::size_t index = 0; index < count; ++index)
      length += copy_chunk(elements + index * kChunkBytes, output + length);
    return length;
  }

  std::size_t decode_elements(std::span<const std::byte> input, std::size_t count, std::byte* elements) const override {
    std::size_t length = 0;
    for (std::size_t index = 0; index < count; ++index) {
      if (length == input.size() || get_used_bytes(&input[length]) > input.size() - length)
        throw std::runtime_error("an encoded chunk of a broadcast is truncated");
      length += copy_chunk(&input[length], elements + index * kChunkBytes);
    }
    return length;
  }
};

}  // namespace

void LaneBroadcaster::broadcast_bytes(const LaneBroadcast& broadcast, std::span<std::byte> buffer) {
  const bool is_root = communicator_.rank() == broadcast.root;
  RANKSCAN_ASSERT(buffer.size() == broadcast.byte_count || (buffer.empty() && !is_root));
  detail::Lane lane(communicator_);
  // The ranks of a lane share one input.
  const bool writes_input = lane.get_geometry().lane_index == broadcast.root_lane_index ? is_root : lane.is_leader();
  const ChunkFormat format;
  Batch batch{.operation = {.name = "rankscan-lane-broadcast",
                            .apply = &select_full_chunks,
                            .element_bytes = kChunkBytes,
                            .can_fail = false,
                            .is_exact = true,
                            .is_element_wise = true},
              .format = &format};
  if (max_chunk_count_ == 0) max_chunk_count_ = lane.find_max_batch_count(batch, detail::BatchScope::kLane);
  RANKSCAN_ASSERT(max_chunk_count_ > 0);
  const std::uint64_t chunk_count = (broadcast.byte_count + kPayloadBytes - 1) / kPayloadBytes;
  for (std::uint64_t first_index = 0; first_index < chunk_count; first_index += batch.count) {
    // Every count needs its own plan.
    batch.count = std::min(std::bit_ceil(chunk_count - first_index), max_chunk_count_);
    const auto get_payload = [&](std::uint64_t index) {
      const std::span<std::byte> rest = buffer.subspan(std::min((first_index + index) * kPayloadBytes, buffer.size()));
      return rest.first(std::min(kPayloadBytes, rest.size()));
    };
    Request request = lane.start_batch(batch, detail::BatchScope::kLane, [&](std::span<std::byte> input) {
      for (std::uint64_t index = 0; writes_input && index < batch.count; ++index) {
        const std::span<const std::byte> payload = is_root ? get_payload(index) : std::span<std::byte>();
        input[index * kChunkBytes] = payload.empty() ? kEmptyChunk : kFullChunk;
        std::ranges::copy(payload, &input[index * kChunkBytes + 1]);
      }
    });
    const Provisional value = request.wait_provisional();
    value.status.throw_if_failed();
    for (std::uint64_t index = 0; !is_root && index < batch.count; ++index) {
      const std::span<std::byte> payload = get_payload(index);
      std::ranges::copy(value.total.subspan(index * kChunkBytes + 1, payload.size()), payload.begin());
    }
    request.wait().throw_if_failed();
  }
}

}  // namespace rankscan::loop
