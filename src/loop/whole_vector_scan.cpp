#include "loop/whole_vector_scan.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/aligned_buffer.hpp"
#include "operators/pair_combiner.hpp"

namespace rankscan::loop {
namespace {

constexpr std::size_t kChunkPayloadBytes = 4088;

struct Chunk {
  std::uint64_t is_present = 0;
  std::array<std::byte, kChunkPayloadBytes> payload{};
};

// Collective. Unless `destination` is null, it receives the `source` of the nearest lower rank that passes one.
void copy_from_lower_rank(Communicator& communicator, const std::byte* source, std::byte* destination,
                          std::size_t byte_count) {
  std::vector<Chunk> chunks((byte_count - 1) / kChunkPayloadBytes + 1);
  const auto get_size = [&](std::size_t index) {
    return std::min(kChunkPayloadBytes, byte_count - index * kChunkPayloadBytes);
  };
  for (std::size_t index = 0; source != nullptr && index < chunks.size(); ++index) {
    chunks[index].is_present = 1;
    std::copy_n(source + index * kChunkPayloadBytes, get_size(index), chunks[index].payload.begin());
  }
  const auto select_last = [](const Chunk& lower, const Chunk& upper) noexcept {
    return upper.is_present != 0 ? upper : lower;
  };
  communicator.exclusive_scan(chunks, chunks, make_operator("last-chunk", Chunk{}, select_last, {.is_exact = true}))
      .throw_if_failed();
  for (std::size_t index = 0; destination != nullptr && index < chunks.size(); ++index) {
    std::copy_n(chunks[index].payload.begin(), get_size(index), destination + index * kChunkPayloadBytes);
  }
}

}  // namespace

// With `end` as rank + 1, a rank first computes the largest node that ends there, and then prefix(end).
void scan_whole_vectors(Communicator& communicator, const OperatorView& operation, std::size_t element_count,
                        std::byte* vector, std::byte* total) {
  const std::size_t byte_count = element_count * operation.element_bytes;
  const auto rank_count = static_cast<unsigned>(communicator.size());
  const unsigned end = communicator.rank() + 1;
  const AlignedBuffer lower =
      allocate_aligned(byte_count, std::max(operators::kOperandAlignment, operation.element_alignment));
  const auto prepend_vector = [&](bool is_sender, bool is_receiver) {
    copy_from_lower_rank(communicator, is_sender ? vector : nullptr, is_receiver ? lower.get() : nullptr, byte_count);
    if (!is_receiver) return;
    operation.apply(operation.context, lower.get(), vector, total, element_count);
    std::copy_n(total, byte_count, vector);
  };
  for (unsigned width = 1; 2 * width <= rank_count; width *= 2) {
    prepend_vector(end % (2 * width) == width, end % (2 * width) == 0);
  }
  for (unsigned width = std::bit_floor(rank_count / 3); width > 0; width /= 2) {
    prepend_vector(end % (2 * width) == 0, end % (2 * width) == width && end > width);
  }
  std::copy_n(vector, byte_count, total);
  communicator.broadcast(std::span(total, byte_count), communicator.size() - 1).throw_if_failed();
  copy_from_lower_rank(communicator, vector, vector, byte_count);
}

}  // namespace rankscan::loop
