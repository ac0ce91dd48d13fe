#include "input/host_read_ahead.hpp"

namespace rankscan::input {
namespace {

// About a second of a replay's events. That covers a slow request, and ends before idle pages are reclaimed.
constexpr std::uint64_t kDistanceBytes = std::uint64_t{128} << 20U;
constexpr std::size_t kMinBlockCount = 3;
// If a fragment has further partitions, the offsets of the host's are estimates.
constexpr std::uint64_t kAlignmentBytes = 64 << 10U;

}  // namespace

void HostReadAhead::begin_placement(std::shared_ptr<const SetPlacement> placement) {
  placement_ = std::move(placement);
  const HostLayout& layout = *placement_->layout;
  partitions_ = list_running_partitions(layout, record_->definition.partition_count)[layout.own_index];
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
  end_block_ = 0;
  if (thread_) return;
  thread_.emplace(std::make_shared<IoWatchdog>(kNoTimeout));
  thread_->submit_task([resources = layout.own_host.resources] { enter_host_thread(resources); });
}

void HostReadAhead::request_block(std::size_t block) {
  std::vector<ChunkRange> ranges;
  for (const std::uint32_t index : plan_.get_chunks(block)) {
    const ChunkDescriptor& chunk = record_->chunks[index];
    visit_intersection(chunk.partitions, partitions_, [&](PartitionRange range) {
      ranges.push_back({chunk.id, range});
    });
  }
  if (ranges.empty()) return;
  // The kernel's hint itself blocks while the device's queue is full.
  thread_.value().submit_task([files = files_, ranges = std::move(ranges), stop_token = stop_source_.get_token()] {
    if (!stop_token.stop_requested()) files->get_catalog()->start_read(ranges, kAlignmentBytes);
  });
}

void HostReadAhead::advance_to(std::size_t block) {
  std::shared_ptr<const SetPlacement> placement = remote_->get_placement();
  if (!placement || (scope_ == Scope::kRunning && !placement->layout->is_leader)) return;
  if (placement != placement_) begin_placement(std::move(placement));
  // A loop that repeats much earlier steps needs their pages again.
  const bool is_far_behind =
      block + 2 * kMinBlockCount < end_block_ && offsets_[end_block_] - offsets_[block] > 4 * kDistanceBytes;
  if (block > end_block_ || is_far_behind) end_block_ = block;
  for (; end_block_ < plan_.get_block_count() &&
         (end_block_ < block + kMinBlockCount || offsets_[end_block_] < offsets_[block] + kDistanceBytes);
       ++end_block_) {
    request_block(end_block_);
  }
}

}  // namespace rankscan::input
