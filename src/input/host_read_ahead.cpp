#include "input/host_read_ahead.hpp"

namespace rankscan::input {
namespace {

// About a second of a replay's events. That covers a slow request, and ends before idle pages are reclaimed.
constexpr std::uint64_t kDistanceBytes = std::uint64_t{64} << 20U;
// The other ranks, or the reads of the other partitions, can be this far behind.
constexpr std::uint64_t kKeptBytes = std::uint64_t{32} << 20U;
constexpr std::size_t kMinBlockCount = 3;
// If a fragment has further partitions, the offsets of the host's are estimates.
constexpr std::uint64_t kAlignmentBytes = 64 << 10U;

}  // namespace

void HostReadAhead::begin_placement(std::shared_ptr<const SetPlacement> placement) {
  placement_ = std::move(placement);
  const HostLayout& layout = *placement_->layout;
  partitions_ = list_running_partitions(layout, record_->make_partition_map(layout.rank_count))[layout.own_index];
  if (scope_ == Scope::kFurtherCopies) {
    partitions_ = subtract_partitions(placement_->copies[layout.own_index].complete, partitions_);
  }
  offsets_.assign(1, 0);
  for (std::size_t block = 0; block < plan_.get_block_count(); ++block) {
    std::uint64_t offset = offsets_.back();
    for (const std::uint32_t index : plan_.get_chunks(block)) {
      const ChunkDescriptor& chunk = record_->chunks[index];
      offset += chunk.byte_count * partitions_.count_steps(chunk.partitions) / chunk.partitions.get_length();
    }
    offsets_.push_back(offset);
  }
  begin_block_ = end_block_ = 0;
  if (thread_) return;
  thread_.emplace(std::make_shared<storage::IoWatchdog>(kNoTimeout));
  thread_->submit_task([resources = layout.own_host.resources] { enter_host_thread(resources); });
}

std::vector<ChunkRange> HostReadAhead::list_pieces(std::size_t block, bool is_last_use) const {
  std::vector<ChunkRange> ranges;
  for (const std::uint32_t index : plan_.get_chunks(block)) {
    const ChunkDescriptor& chunk = record_->chunks[index];
    if (is_last_use && chunk.steps.end > plan_.get_steps(block).end) continue;
    visit_intersection(chunk.partitions, partitions_, [&](PartitionRange range) { ranges.push_back({chunk.id, range}); });
  }
  return ranges;
}

// The kernel's hint itself blocks while the device's queue is full.
void HostReadAhead::submit_hint(std::size_t block, bool is_finished) {
  thread_.value().submit_task(
      [files = files_, ranges = list_pieces(block, is_finished), is_finished, stop_token = stop_source_.get_token()] {
        if (stop_token.stop_requested()) return;
        const std::shared_ptr<const FragmentCatalog> catalog = files->get_catalog();
        is_finished ? catalog->finish_read(ranges) : catalog->start_read(ranges, kAlignmentBytes);
      });
}

void HostReadAhead::advance_to(std::size_t block) {
  std::shared_ptr<const SetPlacement> placement = remote_->get_placement();
  if (!placement || (scope_ == Scope::kRunning && !placement->layout->is_leader)) return;
  if (placement != placement_) begin_placement(std::move(placement));
  // A loop that repeats much earlier steps needs their pages again.
  const bool is_far_behind =
      block + 2 * kMinBlockCount < end_block_ && offsets_[end_block_] - offsets_[block] > 4 * kDistanceBytes;
  if (block > end_block_ || is_far_behind) begin_block_ = end_block_ = block;
  for (; record_->is_streamed && begin_block_ + kMinBlockCount < block &&
         offsets_[begin_block_ + 1] + kKeptBytes < offsets_[block];
       ++begin_block_) {
    submit_hint(begin_block_, true);
  }
  for (; end_block_ < plan_.get_block_count() &&
         (end_block_ < block + kMinBlockCount || offsets_[end_block_] < offsets_[block] + kDistanceBytes);
       ++end_block_) {
    submit_hint(end_block_, false);
  }
}

}  // namespace rankscan::input
