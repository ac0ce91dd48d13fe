#include "replay/ingest/merge_stages.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace rankscan::replay {
namespace {

// A partition is sorted in memory. With 16 samples, one of eight times this mean, which no block could hold, has a
// probability below 10^-35. sample_times counts a long row several times, so the mean is also at most 32 MiB of text.
constexpr std::uint64_t kMaxPartitionRowCount = std::uint64_t{1} << (kBlockRowBits - 3);
constexpr std::uint64_t kPartitionSampleCount = 16;

std::vector<MergeKey> choose_splitters(StageRunner& stages, const FinalBlocks& files) {
  const InputLayout& layout = files.layout;
  const std::uint64_t partition_row_count = std::min(layout.limits.block_row_count, kMaxPartitionRowCount);
  const std::uint64_t interval = (partition_row_count + kPartitionSampleCount - 1) / kPartitionSampleCount;
  const std::vector<TimeSample> samples =
      stages.run_stage(files.make_stage("sample times", layout.list_block_indices()), [&](const TaskContext& context) {
        return sample_times(files.open_block(context.task_index, context), interval);
      });
  check_comparable_times(layout, samples);
  std::vector<MergeKey> keys;
  for (const TimeSample& sample : samples) keys.insert(keys.end(), sample.keys.begin(), sample.keys.end());
  std::ranges::sort(keys);
  std::vector<MergeKey> splitters;
  const std::size_t stride = std::max<std::uint64_t>(1, partition_row_count / interval);
  for (std::size_t index = stride; index < keys.size(); index += stride) splitters.push_back(keys[index]);
  return splitters;
}

Shuffle send_pieces(StageRunner& stages, const FinalBlocks& files, const std::vector<MergeKey>& splitters) {
  return stages.send_shuffle(files.make_stage("send events", files.layout.list_block_indices()),
                             {{splitters.size() + 1}}, [&](ShuffleWriter& writer) {
                               divide_events(files.open_block(writer.get_task_index(), writer.get_context()), splitters,
                                             std::bind_front(&ShuffleWriter::append_bytes, &writer, 0));
                             });
}

// Replaces the files and the blocks of `layout`, and lists the partition of each block.
Shuffle merge_pieces(StageRunner& stages, const Shuffle& pieces, InputLayout& layout,
                     std::vector<std::size_t>& partitions) {
  const auto merge_partition = [&](ShuffleWriter& writer) {
    PieceMerger merger;
    const std::size_t partition = writer.get_task_index();
    pieces.visit_bytes(0, partition, writer.get_context(), std::bind_front(&PieceMerger::add_pieces, &merger));
    return merger.write_block(layout, std::bind_front(&ShuffleWriter::append_bytes, &writer, 0, partition));
  };
  auto [summaries, images] =
      stages.write_shuffle(make_partition_stage("merge", pieces, 0), {{pieces.get_partition_count(0)}},
                           ShuffleRetention::kRecomputed, merge_partition);
  layout.blocks.clear();
  for (std::size_t partition = 0; partition < summaries.size(); ++partition) {
    const std::optional<BlockSummary>& summary = summaries[partition];
    if (!summary) continue;
    layout.blocks.push_back({*summary, {layout.get_row_count(), layout.get_row_count() + summary->row_count}});
    partitions.push_back(partition);
  }
  layout.files.assign(1, {.path = "the merged files",
                          .end_block = layout.blocks.size(),
                          .rows = {0, layout.get_row_count()},
                          .is_complete = true});
  return std::move(images);
}

}  // namespace

MergedInput::MergedInput(StageRunner& stages, const FinalBlocks& files)
    : splitters_(choose_splitters(stages, files)),
      pieces_(send_pieces(stages, files, splitters_)),
      layout_(files.layout),
      images_(merge_pieces(stages, pieces_, layout_, partitions_)),
      blocks_{layout_, std::bind_front(&MergedInput::make_stage, this),
              [this](std::size_t block, const TaskContext& context) {
                return edit_merged_block({layout_, block,
                                          open_block_image(layout_.blocks[block].summary,
                                                           images_.read_bytes(0, partitions_[block], context))});
              }} {}

Stage MergedInput::make_stage(std::string name, const std::vector<std::size_t>& block_indices) const {
  Stage stage{std::move(name), {}};
  for (const std::size_t block : block_indices) {
    stage.tasks.push_back({fmt::format("merged block {}", block), layout_.blocks[block].summary.row_count});
  }
  stage.get_locality = [this, block_indices, get_locality = images_.make_locality(0)](std::size_t task) {
    return get_locality(partitions_[block_indices[task]]);
  };
  return stage;
}

}  // namespace rankscan::replay
