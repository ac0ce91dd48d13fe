// The parts of a sample sort that orders the final events of all files by time. Events with equal times keep the order
// of their files, and of their rows.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "replay/reconciliation/final_block.hpp"

namespace rankscan::replay {

struct MergeKey {
  std::int64_t nanoseconds = 0;
  std::uint64_t row_index = 0;

  friend auto operator<=>(const MergeKey&, const MergeKey&) = default;
};

struct TimeSample {
  std::vector<MergeKey> keys;
  std::optional<TimedRow> first_event;
  std::optional<TimedRow> incomparable_event;  // The first whose order with first_event is open, which may be that one.

  static auto get_fields(auto& self) { return std::tie(self.keys, self.first_event, self.incomparable_event); }
};

inline constexpr std::size_t kSampledRowBytes = 64;

// It takes the key of about one event in `interval`. A long row counts as one event for each kSampledRowBytes of its
// key and kept values, so that equal numbers of samples also bound the bytes. The choice is deterministic.
[[nodiscard]] TimeSample sample_times(const EditedBlock& block, std::uint64_t interval);
// `samples` are those of all blocks. Throws InputError for the first event whose order is open.
void check_comparable_times(const InputLayout& layout, std::span<const TimeSample> samples);

// Partition p has the keys from splitters[p - 1] up to splitters[p]. A piece delimits itself, and the pieces of each
// partition are in the order of the rows.
void divide_events(const EditedBlock& block, std::span<const MergeKey> splitters,
                   const std::function<void(std::size_t partition, Bytes piece)>& write_piece);

// Sorts the events of one partition.
class PieceMerger {
 public:
  // The pieces come in the order of their rows.
  void add_pieces(Bytes pieces);
  // Returns nullopt without events. The block's source rows refer to all source files, and each of its amendments is a
  // reversal.
  [[nodiscard]] std::optional<BlockSummary> write_block(const InputLayout& layout,
                                                        std::function<void(Bytes)> write_bytes);

 private:
  struct Entry {
    std::int64_t nanoseconds = 0;
    std::uint32_t piece = 0;
    std::uint32_t row = 0;
  };

  std::vector<PackedBatch> pieces_;
  std::vector<Entry> entries_;
};

// Gives such a block the edits that book its reversals.
[[nodiscard]] EditedBlock edit_merged_block(NumberedBlock block);

}  // namespace rankscan::replay
