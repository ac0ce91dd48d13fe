#include "replay/export/record_offsets.hpp"

#include <algorithm>

namespace rankscan::replay {

RangeSegments::RangeSegments(const OutputRange& range)
    : first_step_(range.first_step), step_count_(range.end_step - range.first_step) {
  for (std::size_t index = 0; index < range.partitions.size(); ++index) {
    if (index == 0 || range.partitions[index] != range.partitions[index - 1] + 1)
      first_partitions_.push_back(range.partitions[index]);
  }
}

std::size_t RangeSegments::find_index(const OutputExtent& extent) const {
  return (extent.step - first_step_) * first_partitions_.size() +
         (std::ranges::upper_bound(first_partitions_, extent.partition) - first_partitions_.begin() - 1);
}

std::pair<std::uint64_t, std::uint32_t> RangeSegments::get_start(std::size_t index) const {
  return {first_step_ + index / first_partitions_.size(), first_partitions_[index % first_partitions_.size()]};
}

std::vector<std::uint64_t> count_segment_records(const SavedOutput& output, const RunDescription& run,
                                                 const OutputRange& range) {
  const RangeSegments segments(range);
  std::vector<std::uint64_t> counts(segments.get_count());
  const std::unique_ptr<RecordSource> source = make_record_source(run, {});
  OutputCursor cursor = output.make_cursor({range});
  while (const std::optional<OutputExtent> extent = cursor.read_extent())
    counts.at(segments.find_index(*extent)) += source->begin_extent(*extent, 0).record_count;
  return counts;
}

void convert_counts_to_offsets(std::span<ExportFile> files) {
  std::vector<std::pair<std::pair<std::uint64_t, std::uint32_t>, std::uint64_t*>> values;  // By the segment's start.
  for (ExportFile& file : files) {
    const RangeSegments segments(file.range);
    for (std::size_t index = 0; index < segments.get_count(); ++index)
      values.emplace_back(segments.get_start(index), &file.segment_offsets.at(index));
  }
  std::ranges::sort(values);
  std::uint64_t offset = 0;
  for (const auto& [start, value] : values) offset += std::exchange(*value, offset);
}

}  // namespace rankscan::replay
