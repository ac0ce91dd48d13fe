#include "replay/reconciliation/key_hashes.hpp"

#include "replay/hash.hpp"
#include "replay/reconciliation/key_folding.hpp"

namespace rankscan::replay {

KeyHasher::KeyHasher(const Schema& schema, std::uint64_t hash_mask, const RowBlock& block, HashWriter& writer)
    : ignores_scope_(schema.has_global_keys() || !schema.filters.empty()),
      key_part_count_(count_key_parts(schema)),
      hash_mask_(hash_mask),
      name_hashes_(block.get_name_hashes()),
      writer_(writer) {}

inline RowHash KeyHasher::combine_hashes(std::uint64_t folded_value, std::uint64_t exact_hash, const Event& event,
                                         bool is_opposite_side) const noexcept {
  const std::uint64_t scope =
      ignores_scope_ ? 0 : name_hashes_[event.book] + ((event.quantity < 0) != is_opposite_side ? 1 : 0);
  return {hash_object(std::array{folded_value, scope}) & hash_mask_,
          exact_hash * 0x9e37'79b9'7f4a'7c15 >> (64 - kTagBits) & hash_mask_};
}

void KeyHasher::add_new_rows(const BlockIndex::Batch& batch, const PackedBatch& rows) {
  if (!rows.has_keys()) return;
  const RowSelection all_rows{{{0, batch.row_count}}, batch.row_count};
  rows.unpack_events(all_rows, Scaling::kNone, columns_);
  rows.unpack_keys(all_rows, columns_.keys);
  hash_texts(columns_.keys, hash_exact_text, exact_hashes_);
  fold_keys(columns_.keys, key_part_count_, folded_values_);
  const EventColumns::EventView events = columns_.get_events();
  for (std::uint32_t row = 0; row < batch.row_count; ++row) {
    if ((exact_hashes_[row] == 0 && !rows.has_key(row)) || rows.get_action(row) != RowAction::kBook) continue;
    const Event event = events[row];
    RowHash hash = combine_hashes(folded_values_[row], exact_hashes_[row], event, false);
    const std::uint64_t values = hash_object(std::array{event.quantity, event.price}, name_hashes_[event.book]);
    hash.second_tag = 1 + ((values & hash_mask_ & UINT32_MAX) * kTagMask >> 32U);
    writer_.add_hash(hash, batch.first_row + row);
  }
}

void KeyHasher::add_amendments(const BlockIndex::Batch& batch, const PackedBatch& rows) {
  std::string buffer;
  for (const Amendment& amendment : rows.get_amendments()) {
    const auto add_key = [&, event = rows.get_event(amendment.row)](std::string_view key, bool is_opposite_side) {
      if (key.empty()) return;
      writer_.add_hash(combine_hashes(fold_key(key, key_part_count_), hash_exact_text(key), event, is_opposite_side),
                       batch.first_row + amendment.row);
    };
    if (const std::string_view key = rows.get_key(amendment.row, buffer); key != amendment.referenced_key) {
      add_key(key, false);
    }
    add_key(amendment.referenced_key, false);
    // The join also needs a trade with that key on the opposite side, which a negated cancellation would mean.
    if (!ignores_scope_) add_key(amendment.referenced_key, true);
  }
}

}  // namespace rankscan::replay
