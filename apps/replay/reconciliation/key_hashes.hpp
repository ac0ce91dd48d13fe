// The entries with which the hash filter finds the rows that the key join and the check of key spellings compare.
#pragma once

#include <vector>

#include "replay/reconciliation/hash_filter.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// Two rows match if they have or name one key, and are similar if they may be one trade with two spellings of its key.
class KeyHasher {
 public:
  // Both references outlive the hasher.
  KeyHasher(const Schema& schema, std::uint64_t hash_mask, const RowBlock& block, HashWriter& writer);

  // Of the rows that amend no trade.
  void add_new_rows(const BlockIndex::Batch& batch, const PackedBatch& rows);
  void add_amendments(const BlockIndex::Batch& batch, const PackedBatch& rows);

 private:
  [[nodiscard]] RowHash combine_hashes(std::uint64_t folded_value, std::uint64_t exact_hash, const Event& event,
                                       bool is_opposite_side) const noexcept;

  bool ignores_scope_;  // A key is declared, or an omitted amendment may name it from another book.
  std::size_t key_part_count_;
  std::uint64_t hash_mask_;
  std::span<const std::uint64_t> name_hashes_;
  HashWriter& writer_;
  // Of the current batch.
  EventColumns columns_;
  std::vector<std::uint64_t> folded_values_;
  std::vector<std::uint64_t> exact_hashes_;
};

}  // namespace rankscan::replay
