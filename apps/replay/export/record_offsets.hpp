// The offsets of records that release 0.3 has stored without one, for files that have only some partitions of a step.
#pragma once

#include "replay/export/export_plan.hpp"

namespace rankscan::replay {

// A segment has the extents of one step and of consecutive partitions, so its records have consecutive offsets.
class RangeSegments {
 public:
  // `range` names its partitions.
  explicit RangeSegments(const OutputRange& range);

  [[nodiscard]] std::size_t get_count() const noexcept { return step_count_ * first_partitions_.size(); }
  [[nodiscard]] std::size_t find_index(const OutputExtent& extent) const;
  // The step and the first partition.
  [[nodiscard]] std::pair<std::uint64_t, std::uint32_t> get_start(std::size_t index) const;

 private:
  std::uint64_t first_step_;
  std::uint64_t step_count_;
  std::vector<std::uint32_t> first_partitions_;
};

// By segment of `range`.
[[nodiscard]] std::vector<std::uint64_t> count_segment_records(const SavedOutput& output, const RunDescription& run,
                                                               const OutputRange& range);
// `files` cover all output, and their segment_offsets are the results of count_segment_records until this call.
void convert_counts_to_offsets(std::span<ExportFile> files);

}  // namespace rankscan::replay
