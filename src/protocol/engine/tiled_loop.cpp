#include "protocol/engine/tiled_loop.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "protocol/shared_region/shared_state.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint64_t kTileBytes = 4096;

// Each tile starts at an address that is aligned for the operator.
std::uint64_t choose_tile_bytes(const OperatorView& view) {
  const std::uint64_t unit_bytes = std::lcm(view.element_bytes, std::max(kCacheLineBytes, view.element_alignment));
  return (kTileBytes + unit_bytes - 1) / unit_bytes * unit_bytes;
}

}  // namespace

void TiledLoop::clear_operations() {
  operations_.clear();
  uncached_operands_.clear();
}

void TiledLoop::add_operation(const Operation& operation) {
  operations_.push_back(operation);
  if (operation.uncached_operand != nullptr) uncached_operands_.push_back(operation.uncached_operand);
}

void TiledLoop::run_operations(const OperatorView& view, const ElementFormat* format,
                               std::uint64_t element_count) const {
  const std::uint64_t vector_bytes = element_count * view.element_bytes;
  const std::uint64_t tile_bytes = choose_tile_bytes(view);
  // An element with a format may use only a small part of its bytes.
  const std::uint64_t prefetch_bytes = format != nullptr ? std::min(tile_bytes, 4 * kTileBytes) : tile_bytes;
  std::size_t prefetch_index = 0;
  std::uint64_t prefetch_offset = 0;
  const auto prefetch_next_tile = [&] {
    const std::byte* operand = uncached_operands_[prefetch_index];
    const std::uint64_t end = std::min(prefetch_offset + prefetch_bytes, vector_bytes);
    for (std::uint64_t offset = prefetch_offset; offset < end; offset += kCacheLineBytes) {
      __builtin_prefetch(operand + offset, 0, 2);  // Into the second-level cache.
    }
    if (++prefetch_index < uncached_operands_.size()) return;
    prefetch_index = 0;
    prefetch_offset += tile_bytes;
  };
  constexpr int kPrefetchDistance = 2;
  for (int count = 0; count < kPrefetchDistance && !uncached_operands_.empty(); ++count) prefetch_next_tile();
  for (std::uint64_t offset = 0; offset < vector_bytes; offset += tile_bytes) {
    const std::uint64_t byte_count = std::min(tile_bytes, vector_bytes - offset);
    const std::uint64_t count = byte_count / view.element_bytes;
    for (const Operation& operation : operations_) {
      if (operation.uncached_operand != nullptr) prefetch_next_tile();
      if (operation.upper == nullptr && format != nullptr) {
        format->copy_elements(operation.lower + offset, operation.result + offset, count);
      } else if (operation.upper == nullptr) {
        std::memcpy(operation.result + offset, operation.lower + offset, byte_count);
      } else {
        view.apply(view.context, operation.lower + offset, operation.upper + offset, operation.result + offset, count);
      }
    }
  }
}

}  // namespace rankscan::protocol
