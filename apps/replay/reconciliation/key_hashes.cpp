#include "replay/reconciliation/key_hashes.hpp"

#include <numeric>

#include "replay/hash.hpp"
#include "replay/reconciliation/key_spelling.hpp"

namespace rankscan::replay {

KeyHasher::KeyHasher(const Schema& schema, std::uint64_t hash_mask)
    : has_global_keys_(schema.has_global_keys()), key_part_count_(count_key_parts(schema)), hash_mask_(hash_mask) {}

[[gnu::flatten]] inline RowHash KeyHasher::hash_key(std::string_view key, std::uint64_t scope) const noexcept {
  return {hash_folded_key(key, key_part_count_, scope) & hash_mask_,
          hash_bytes(std::as_bytes(std::span(key))) & hash_mask_ & kTagMask};
}

void KeyHasher::add_key_hashes(const BlockBatch& block_batch, HashWriter& writer) {
  const BlockIndex::Batch& batch = block_batch.entry;
  const PackedBatch& rows = block_batch.rows;
  const std::span<const std::uint64_t> name_hashes = block_batch.name_hashes;
  const auto get_scope = [&](const Event& event, bool is_opposite_side) -> std::uint64_t {
    return has_global_keys_ ? 0 : name_hashes[event.book] + ((event.quantity < 0) != is_opposite_side ? 1 : 0);
  };
  rows_.resize(rows.has_keys() ? batch.row_count : 0);
  std::iota(rows_.begin(), rows_.end(), 0);
  rows.unpack_events(rows_, events_);
  rows.unpack_keys(rows_, keys_);
  for (const std::uint32_t row : rows_) {
    const std::string_view key = keys_[row];
    if (key.empty()) continue;
    const Event& event = events_[row];
    RowHash hash = hash_key(key, get_scope(event, false));
    if (rows.get_action(row) == RowAction::kBook) {
      const std::uint64_t values = hash_object(std::array{event.quantity, event.price}, name_hashes[event.book]);
      hash.second_tag = 1 + ((values & hash_mask_ & UINT32_MAX) * kTagMask >> 32U);
    }
    writer.add_hash(hash, batch.first_row + row);
  }
  for (const Amendment& amendment : rows.get_amendments()) {
    const std::string& key = amendment.referenced_key;
    if (key.empty()) continue;
    const Event event = rows.get_event(amendment.row);
    const std::uint32_t row = batch.first_row + amendment.row;
    if (keys_.empty() || key != keys_[amendment.row]) writer.add_hash(hash_key(key, get_scope(event, false)), row);
    // The join also needs a trade with that key on the opposite side, which a negated cancellation would mean.
    if (!has_global_keys_) writer.add_hash(hash_key(key, get_scope(event, true)), row);
  }
}

}  // namespace rankscan::replay
