#include "replay/reconciliation/hash_filter.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "replay/hash.hpp"
#include "replay/reconciliation/intermediate_codec.hpp"

namespace rankscan::replay {
namespace {

// A run is a header with its block's index and its entry count, and the entries.
constexpr unsigned kCountBits = 16;
constexpr std::size_t kMaxRunEntryCount = 639;
constexpr std::uint64_t kRowMask = (std::uint64_t{1} << kBlockRowBits) - 1;
constexpr std::uint64_t kMixer = 0x9e37'79b9'7f4a'7c15;

// Two Bloom filters in one array: of the coarse hashes that occur, and of those that occur again.
class RepetitionFilter {
 public:
  explicit RepetitionFilter(std::uint64_t expected_count) : words_(expected_count / 8 + 1) {}

  void add_hash(std::uint64_t hash) noexcept {
    const auto [word, bits] = locate_bits(hash);
    word.repeated |= (word.seen & bits) == bits ? bits : 0;
    word.seen |= bits;
  }
  void prefetch_word(std::uint64_t hash) noexcept { __builtin_prefetch(&locate_bits(hash).first); }
  [[nodiscard]] bool may_be_repeated(std::uint64_t hash) noexcept {
    const auto [word, bits] = locate_bits(hash);
    return (word.repeated & bits) == bits;
  }

 private:
  struct Word {
    std::uint64_t seen = 0;
    std::uint64_t repeated = 0;
  };

  std::pair<Word&, std::uint64_t> locate_bits(std::uint64_t hash) noexcept {
    const std::uint64_t mixed = hash * kMixer;
    return {words_[hash * words_.size() >> (64 - HashWriter::kCoarseShift)],
            std::uint64_t{1} << (mixed >> 58U) | std::uint64_t{1} << (mixed >> 52U & 63U) |
                std::uint64_t{1} << (mixed >> 46U & 63U)};
  }

  std::vector<Word> words_;
};

// An open-addressing table of the first row of each hash.
class FirstRowTable {
 public:
  explicit FirstRowTable(const HashSearch& search) : search_(search) {}

  // Returns whether the hash has occurred before. The first row with it is reported here.
  bool add_entry(std::uint64_t hash, std::uint32_t block, std::uint32_t row) {
    Slot& slot = find_slot(hash + 1);
    if (slot.key == 0) {
      slot = {hash + 1, block, row};
      if (2 * ++used_count_ > slots_.size()) grow_table();
      return false;
    }
    if (slot.row != kReported) search_.report_row(slot.block, std::exchange(slot.row, kReported));
    return true;
  }

 private:
  static constexpr std::uint32_t kReported = UINT32_MAX;
  struct Slot {
    std::uint64_t key = 0;  // The hash plus 1, or 0 in a free slot.
    std::uint32_t block = 0;
    std::uint32_t row = 0;
  };

  Slot& find_slot(std::uint64_t key) {
    const std::size_t mask = slots_.size() - 1;
    std::size_t index = (key * kMixer >> 32U) & mask;
    while (slots_[index].key != 0 && slots_[index].key != key) index = (index + 1) & mask;
    return slots_[index];
  }

  void grow_table() {
    for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
      if (slot.key != 0) find_slot(slot.key) = slot;
    }
  }

  const HashSearch& search_;
  std::vector<Slot> slots_{64};
  std::size_t used_count_ = 0;
};

// The filter exceeds the cache, so the words of later entries are requested early.
template <typename Visitor>
void visit_entries(const HashSearch& search, RepetitionFilter& filter, const Visitor& visit) {
  constexpr std::size_t kPrefetchBytes = 24 * sizeof(std::uint64_t);
  search.visit_runs([&](Bytes runs) {
    while (!runs.empty()) {
      const auto header = take_intermediate<std::uint64_t>(runs);
      const std::size_t byte_count = (header & ((1U << kCountBits) - 1)) * sizeof(std::uint64_t);
      if (byte_count > runs.size()) throw_corrupt_intermediate();
      const auto block = static_cast<std::uint32_t>(header >> kCountBits);
      const auto load_entry = [bytes = runs.data()](std::size_t offset) {
        std::uint64_t entry = 0;
        std::memcpy(&entry, bytes + offset, sizeof entry);
        return entry;
      };
      const std::size_t last_offset = runs.size() - sizeof(std::uint64_t);
      for (std::size_t offset = 0; offset < byte_count; offset += sizeof(std::uint64_t)) {
        filter.prefetch_word(load_entry(std::min(offset + kPrefetchBytes, last_offset)) >> HashWriter::kCoarseShift);
        visit(block, load_entry(offset));
      }
      runs = runs.subspan(byte_count);
    }
  });
}

}  // namespace

HashWriter::HashWriter(std::size_t partition_count, WriteFunction write_run)
    : write_run_(std::move(write_run)), entry_counts_(partition_count) {}

void HashWriter::begin_block(std::uint32_t block_index, std::size_t row_count) {
  block_index_ = block_index;
  recent_rows_.assign(kRecentRowCount, {});
  run_capacity_ = std::min(kMaxRunEntryCount, 2 * row_count / entry_counts_.size() + 6);
  runs_.resize(std::max(runs_.size(), entry_counts_.size() * (run_capacity_ + 1)));
}

// Only the first row must meet those of other blocks. All match each other under a hash that also depends on the block,
// so no partition gets all rows of a frequent hash.
void HashWriter::add_repetition(RecentRow& first, std::uint32_t row) {
  const std::uint64_t block_hash = hash_object(first.coarse_hash, block_index_);
  if (first.row != kNoValue) add_entry(block_hash, first.tags, std::exchange(first.row, kNoValue));
  add_entry(block_hash, first.tags, row);
}

void HashWriter::flush_run(std::size_t partition) {
  const std::size_t entry_count = std::exchange(entry_counts_[partition], 0);
  const std::span run = std::span(runs_).subspan(partition * (run_capacity_ + 1), entry_count + 1);
  run[0] = block_index_ << kCountBits | entry_count;
  write_run_(partition, std::as_bytes(run));
}

void HashWriter::finish_block() {
  for (std::size_t partition = 0; partition < entry_counts_.size(); ++partition) {
    if (entry_counts_[partition] > 0) flush_run(partition);
  }
}

void find_repeated_hashes(const HashSearch& search) {
  RepetitionFilter filter(search.expected_entry_count);
  visit_entries(search, filter,
                [&](std::uint32_t, std::uint64_t entry) { filter.add_hash(entry >> HashWriter::kCoarseShift); });
  FirstRowTable matching_rows(search);
  FirstRowTable similar_rows(search);
  visit_entries(search, filter, [&](std::uint32_t block, std::uint64_t entry) {
    const std::uint64_t coarse_hash = entry >> HashWriter::kCoarseShift;
    if (!filter.may_be_repeated(coarse_hash)) [[likely]]
      return;
    const auto row = static_cast<std::uint32_t>(entry & kRowMask);
    bool is_repeated =
        matching_rows.add_entry(coarse_hash << kTagBits | (entry >> kBlockRowBits & kTagMask), block, row);
    const std::uint64_t second_tag = entry >> (kBlockRowBits + kTagBits) & kTagMask;
    if (search.finds_similar_rows && second_tag != 0) {
      is_repeated |= similar_rows.add_entry(coarse_hash << kTagBits | second_tag, block, row);
    }
    if (is_repeated) search.report_row(block, row);
  });
}

}  // namespace rankscan::replay
