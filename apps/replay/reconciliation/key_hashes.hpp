// The entries with which the hash filter finds the rows that the key join and the check of key spellings compare.
#pragma once

#include <vector>

#include "replay/reconciliation/hash_filter.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// Two rows match if they have or name one key, and are similar if they may be one trade with two spellings of its key.
class KeyHasher {
 public:
  KeyHasher(const Schema& schema, std::uint64_t hash_mask);

  void add_key_hashes(const BlockBatch& block_batch, HashWriter& writer);

 private:
  [[nodiscard]] RowHash hash_key(std::string_view key, std::uint64_t scope) const noexcept;

  bool has_global_keys_;
  std::size_t key_part_count_;
  std::uint64_t hash_mask_;
  // Of the current batch.
  std::vector<std::uint32_t> rows_;
  std::vector<Event> events_;
  TextColumn keys_;
};

}  // namespace rankscan::replay
