#include "rank/call_hash.hpp"

#include <xxhash.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "protocol/engine/pending_call.hpp"

namespace rankscan::runtime {
namespace {

std::uint64_t hash_values(const void* values, const Call& call, std::uint64_t hash) {
  if (values == nullptr) return hash;
  const std::size_t element_bytes = call.operation.element_bytes;
  const auto* const mask = static_cast<const std::byte*>(call.operation.value_mask);
  if (mask == nullptr) return XXH3_64bits_withSeed(values, call.count * element_bytes, hash);
  std::vector<std::byte> element(element_bytes);
  for (std::uint64_t index = 0; index < call.count; ++index) {
    std::transform(mask, mask + element_bytes, static_cast<const std::byte*>(values) + index * element_bytes,
                   element.begin(), std::bit_and());
    hash = XXH3_64bits_withSeed(element.data(), element_bytes, hash);
  }
  return hash;
}

}  // namespace

std::optional<std::uint64_t> hash_call(const Call& call, int rank) {
  const protocol::Signature signature = protocol::make_signature(call);
  const std::uint64_t hash = XXH3_64bits(&signature, sizeof signature);
  if (call.collective == Collective::kBarrier) return hash;
  const std::size_t element_bytes = call.operation.element_bytes;
  if (element_bytes == 0 || element_bytes > kMaxSegmentBytes || call.count > kMaxCallBytes / element_bytes) {
    return std::nullopt;
  }
  if (!protocol::reads_input(call, rank)) return hash;
  if (is_exchange(call.collective)) {
    return hash_values(call.input, call,
                       XXH3_64bits_withSeed(call.send_counts.data(), call.send_counts.size_bytes(), hash));
  }
  if (call.collective == Collective::kBroadcast) return hash_values(call.input, call, hash);
  return hash_values(call.input, call, rank == 0 ? hash_values(call.initial, call, hash) : hash);
}

}  // namespace rankscan::runtime
