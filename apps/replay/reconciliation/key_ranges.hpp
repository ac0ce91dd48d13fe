// Most keys count upwards, so a few ranges cover the values that fold_key gives the new trades of a block. If each
// range is strictly monotonic and overlaps no other range of the input, no key of that block repeats. Its hashes then
// need not be compared, and only the keys that amendments name have to be looked up in it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "replay/csv/row_batch.hpp"
#include "replay/input/decimal_hash.hpp"

namespace rankscan::replay {

struct KeyRange {
  std::uint64_t least = 0;
  std::uint64_t greatest = 0;

  friend bool operator==(const KeyRange&, const KeyRange&) = default;
};

// Of the rows of a block that have a key and amend no trade.
struct BlockKeys {
  std::vector<KeyRange> ranges;  // They cover all values, and may overlap.
  bool may_repeat = false;       // Two rows that were assigned to one range may have one value.

  static auto get_fields(auto& self) { return std::tie(self.ranges, self.may_repeat); }
};

class KeyRangeBuilder {
 public:
  explicit KeyRangeBuilder(std::size_t key_part_count) noexcept : key_part_count_(key_part_count) {}

  // `split_keys` are the batch's keys, or empty if they have too many patterns.
  void append_batch(const RowBatch& batch, const TextValues& split_keys);
  // The next batch begins another block.
  [[nodiscard]] BlockKeys finish_block();

 private:
  // The numbers of the patterns that have one folding.
  struct Sequence {
    AffineHash folding;
    std::int64_t least = INT64_MAX;
    std::int64_t greatest = -1;
    bool may_repeat = false;  // A number was neither less nor greater than all earlier ones.
  };

  std::size_t key_part_count_;
  std::vector<Sequence> sequences_;
  bool is_unbounded_ = false;
};

// The ranges of all blocks of an input.
class KeyRangeIndex {
 public:
  explicit KeyRangeIndex(std::span<const BlockKeys* const> blocks);

  // Whether a new trade of the block may have the value of another one. Otherwise find_block covers the block.
  [[nodiscard]] bool needs_hashes(std::size_t block_index) const { return needs_hashes_[block_index]; }
  // The block without hashes that may have a new trade with that value. There is at most one.
  [[nodiscard]] std::optional<std::uint32_t> find_block(std::uint64_t value) const noexcept;

 private:
  struct BlockRange {
    KeyRange range;
    std::uint32_t block_index = 0;
  };

  std::vector<bool> needs_hashes_;
  std::vector<BlockRange> ranges_;  // Ascending and disjoint.
};

}  // namespace rankscan::replay
