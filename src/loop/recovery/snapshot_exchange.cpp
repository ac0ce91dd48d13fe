#include "loop/recovery/snapshot_exchange.hpp"

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "loop/block/block_codec.hpp"
#include "loop/broadcast_fields.hpp"

namespace rankscan::loop {
namespace {

// Every rank's offer includes a carry up to this size, which costs less than another call.
constexpr std::size_t kMaxOfferedCarryBytes = std::size_t{16} << 10U;

struct SnapshotOffer {
  std::uint64_t step = 0;
  std::uint64_t digest = 0;
  SpeculationStatistics statistics;
  std::int64_t rank = 0;
};

SnapshotOffer read_offer(std::span<const std::byte> message) noexcept {
  SnapshotOffer offer;
  std::memcpy(&offer, message.data(), sizeof offer);
  return offer;
}

void select_later(std::span<const std::byte> lower, std::span<const std::byte> upper,
                  std::span<std::byte> result) noexcept {
  std::ranges::copy(read_offer(upper).step > read_offer(lower).step ? upper : lower, result.begin());
}

// A carry in the loop's wire format, which every rank receives, but only some decode. An encoding that is not shorter
// than the carry is replaced with the carry itself.
std::vector<std::byte> encode_carry(const BlockOperator& operation, const std::vector<std::byte>& carry) {
  if (operation.has_tree_nodes()) return carry;
  const AlignedBuffer blocks = operation.allocate_blocks(2);
  std::byte* const encoding = blocks.get() + operation.get_block_bytes();
  operation.seed_state(0, carry.data(), nullptr, nullptr, blocks.get());
  const std::size_t length = BlockCodec(operation).encode_elements(blocks.get(), 1, encoding);
  return length < carry.size() ? std::vector(encoding, encoding + length) : carry;
}

std::vector<std::byte> decode_carry(const BlockOperator& operation, std::vector<std::byte> encoding) {
  if (encoding.size() == operation.get_vector_bytes()) return encoding;
  const AlignedBuffer block = operation.allocate_blocks(1);
  BlockCodec(operation).decode_elements(encoding, 1, block.get());
  const std::byte* const vector = operation.get_vector(block.get());
  return {vector, vector + operation.get_vector_bytes()};
}

}  // namespace

std::optional<Snapshot> share_latest_snapshot(Communicator& communicator, const BlockOperator& operation,
                                              const Snapshot* own, bool needs_carry) {
  const std::size_t carry_bytes = operation.get_vector_bytes();
  const bool is_carry_offered = carry_bytes <= kMaxOfferedCarryBytes;
  std::vector<std::byte> message(sizeof(SnapshotOffer) + (is_carry_offered ? carry_bytes : 0));
  const std::span offered_carry = std::span(message).subspan(sizeof(SnapshotOffer));
  if (own != nullptr) {
    const SnapshotOffer offer{own->step, own->digest, own->statistics, communicator.rank()};
    std::memcpy(message.data(), &offer, sizeof offer);
    std::copy_n(own->carry.begin(), offered_carry.size(), offered_carry.begin());
  }
  communicator
      .all_reduce(message, message, make_operator("latest-snapshot", std::byte{}, &select_later, {.is_exact = true}))
      .throw_if_failed();
  const SnapshotOffer latest = read_offer(message);
  if (latest.step == 0) return std::nullopt;
  std::vector<std::byte> encoding(offered_carry.begin(), offered_carry.end());
  if (!is_carry_offered) {
    if (own != nullptr && latest.rank == communicator.rank()) encoding = encode_carry(operation, own->carry);
    encoding = broadcast_fields(communicator, encoding, static_cast<int>(latest.rank));
  }
  Snapshot snapshot{latest.step, latest.digest, latest.statistics, {}};
  if (needs_carry) snapshot.carry = decode_carry(operation, std::move(encoding));
  return snapshot;
}

}  // namespace rankscan::loop
