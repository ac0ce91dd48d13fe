#include "replay/reconciliation/key_ranges.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "replay/reconciliation/key_folding.hpp"

namespace rankscan::replay {
namespace {

// Each process that runs tasks keeps the ranges of all blocks.
constexpr std::size_t kMaxSequenceCount = 128;

}  // namespace

void KeyRangeBuilder::append_batch(const RowBatch& batch, const TextValues& split_keys) {
  if (is_unbounded_ || batch.keys.get_bytes().empty()) return;
  is_unbounded_ = split_keys.patterns.empty();
  sequences_.reserve(kMaxSequenceCount);
  Sequence keyless_rows;
  std::array<Sequence*, kMaxSplitPatternCount> sequences{};  // By pattern.
  for (std::size_t index = 0; index < split_keys.patterns.size() && !is_unbounded_; ++index) {
    const TextPattern& pattern = split_keys.patterns[index];
    sequences[index] = &keyless_rows;
    if (pattern.digit_count == 0 && pattern.suffix.empty()) continue;
    const std::optional<AffineHash> folding = fold_pattern(pattern, key_part_count_);
    const auto known = std::ranges::find(sequences_, folding, &Sequence::folding);
    is_unbounded_ = !folding || (known == sequences_.end() && sequences_.size() == kMaxSequenceCount);
    if (folding && !is_unbounded_)
      sequences[index] = known != sequences_.end() ? &*known : &sequences_.emplace_back(Sequence{*folding});
  }
  if (is_unbounded_) return;
  const auto append_rows = [&, indices = split_keys.pattern_indices.data(), numbers = split_keys.numbers.data()](
                               std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      Sequence& sequence = *sequences[indices[row]];
      const std::int64_t number = numbers[row];
      const bool is_greatest = number > sequence.greatest;
      const bool is_least = number < sequence.least;
      if (is_greatest) sequence.greatest = number;
      if (is_least) sequence.least = number;
      sequence.may_repeat |= !is_greatest && !is_least;
    }
  };
  std::size_t first_row = 0;
  for (const Amendment& amendment : batch.amendments)
    append_rows(std::exchange(first_row, amendment.row + 1), amendment.row);
  append_rows(first_row, batch.get_row_count());
}

BlockKeys KeyRangeBuilder::finish_block() {
  BlockKeys keys;
  for (const Sequence& sequence : std::exchange(sequences_, {})) {
    if (sequence.least > sequence.greatest) continue;  // Only amendments have its patterns.
    const std::uint64_t least = sequence.folding.hash_number(sequence.least);
    const __uint128_t greatest =
        least + static_cast<__uint128_t>(sequence.greatest - sequence.least) * sequence.folding.factor;
    is_unbounded_ |= greatest >= kHashModulus;
    keys.ranges.push_back({least, static_cast<std::uint64_t>(greatest)});
    // The factor is 0 if the number is in the key's scope.
    keys.may_repeat |= sequence.may_repeat || (sequence.folding.factor == 0 && sequence.least != sequence.greatest);
  }
  return std::exchange(is_unbounded_, false) ? BlockKeys{{{0, UINT64_MAX}}, true} : keys;
}

KeyRangeIndex::KeyRangeIndex(std::span<const BlockKeys* const> blocks) {
  for (std::uint32_t block = 0; block < blocks.size(); ++block) {
    needs_hashes_.push_back(blocks[block]->may_repeat);
    for (const KeyRange& range : blocks[block]->ranges) ranges_.push_back({range, block});
  }
  std::ranges::sort(ranges_, {}, [](const BlockRange& entry) { return entry.range.least; });
  // A range that overlaps an earlier one overlaps the one that ends last. Of the earlier ones that it overlaps, all
  // others overlap that one too.
  const BlockRange* last_ending = nullptr;
  for (const BlockRange& entry : ranges_) {
    if (last_ending != nullptr && entry.range.least <= last_ending->range.greatest) {
      needs_hashes_[entry.block_index] = true;
      needs_hashes_[last_ending->block_index] = true;
    }
    if (last_ending == nullptr || entry.range.greatest > last_ending->range.greatest) last_ending = &entry;
  }
  std::erase_if(ranges_, [&](const BlockRange& entry) { return needs_hashes_[entry.block_index]; });
}

std::optional<std::uint32_t> KeyRangeIndex::find_block(std::uint64_t value) const noexcept {
  const auto entry =
      std::ranges::lower_bound(ranges_, value, {}, [](const BlockRange& other) { return other.range.greatest; });
  return entry != ranges_.end() && entry->range.least <= value ? std::optional(entry->block_index) : std::nullopt;
}

}  // namespace rankscan::replay
