#include "replay/input/shards/shard_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <random>

#include "base/assert.hpp"
#include "replay/input/binary/event_codec.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// Chunks are powers of two, like segments, so that no block is decoded twice.
constexpr std::uint64_t kCachedChunkEventCount = 4096;
constexpr std::uint64_t kDirectChunkEventCount = 16'384;
constexpr std::size_t kAheadChunkCount = 2;
constexpr std::uint64_t kScatteredChunkEventCount = 256;
constexpr std::uint64_t kMaxReaderEventCount = 2 << 20;  // In the buffers of a reader of all events.
constexpr std::uint64_t kMaxHostEventCount = 12 << 20;   // In the buffers of all ranks of a host,
constexpr std::uint64_t kMinRankEventCount = 128 << 10;  // but each may have this many.
constexpr std::uint64_t kMaxWindowStepCount = 1024;      // Of the step loop.
constexpr std::size_t kMaxOpenShardCount = 32;
// With other steps than the shards were written for, every rank opens every shard.
constexpr std::uint64_t kMaxRankShardPairCount = 1 << 16;

// Samples a few pages. They are random, because a failed attempt may bring its page into the cache.
bool is_mostly_cached(const EventFile& shard, EventRange range) {
  constexpr int kSampleCount = 3;
  std::minstd_rand random(std::random_device{}());
  std::uniform_int_distribution<std::uint64_t> indices(range.begin, range.end - 1);
  for (int sample = 0; sample < kSampleCount; ++sample) {
    const std::uint64_t index = indices(random);
    if (!shard.get_file().is_cached(shard.locate_bytes({index, index + 1}).begin)) {
      return false;
    }
  }
  return true;
}

}  // namespace

ShardReader::ShardReader(std::filesystem::path directory, ShardManifest manifest)
    : directory_(std::move(directory)),
      manifest_(std::move(manifest)),
      pattern_{manifest_.layout.shard_count, kMaxReaderEventCount / manifest_.layout.shard_count} {}

EventAnnotations ShardReader::read_annotations(EventRange range) {
  const ShardLayout& layout = manifest_.layout;
  const std::uint64_t chunk_event_count = std::bit_floor(
      std::clamp<std::uint64_t>(kMaxReaderEventCount / layout.shard_count, kBlockEventCount, kMaxSegmentEventCount));
  EventAnnotations result;
  for (std::uint64_t index = range.begin; index < range.end;) {
    const ShardLocation location = layout.locate_events({index, range.end});
    annotation_buffers_[location.shard].copy_annotations(
        location.range, layout.count_events(location.shard), chunk_event_count,
        std::bind_front(&ShardReader::load_annotations, this, location.shard), result, index - range.begin);
    index += location.range.end - location.range.begin;
  }
  return result;
}

EventAnnotations ShardReader::load_annotations(std::uint32_t index, EventRange range) {
  const std::unique_ptr<EventFile> shard = open_shard(directory_, manifest_, index);
  if (!annotation_id_) annotation_id_ = get_annotation_id(read_metadata());
  check_annotation_id(shard->get_file(), *annotation_id_);
  return shard->read_annotations(range);
}

std::optional<std::string> ShardReader::find_shard_error(std::uint32_t index) const {
  try {
    std::ignore = open_shard(directory_, manifest_, index);
    return std::nullopt;
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

std::vector<std::string> ShardReader::list_shard_errors() const {
  std::vector<std::string> messages;
  for (const std::uint32_t index : manifest_.selection.list_shards(manifest_.layout.shard_count)) {
    if (std::optional<std::string> message = find_shard_error(index)) messages.push_back(std::move(*message));
  }
  return messages;
}

void ShardReader::prepare_reads(const ReadPlan& plan) {
  for (const std::uint32_t index : set_plan(plan)) {
    std::ignore = open_shard(directory_, manifest_, index);
  }
}

std::vector<std::uint32_t> ShardReader::set_plan(const ReadPlan& plan) {
  RANKSCAN_ASSERT(plan.first_step <= plan.end_step && plan.end_step <= plan.partition.step_count);
  const ShardLayout& layout = manifest_.layout;
  const bool is_sequential = plan.partition.step_count == layout.step_count || plan.partition.rank_count == 1;
  if (!is_sequential && plan.partition.rank_count * layout.shard_count > kMaxRankShardPairCount) {
    throw InputError(fmt::format(
        "{} was written for --steps {}, so with --steps {} each of {} ranks would read all {} shards; omit --steps, or "
        "convert the input for it",
        directory_.string(), layout.step_count, plan.partition.step_count, plan.partition.rank_count,
        layout.shard_count));
  }
  std::vector<std::uint32_t> indices =
      is_sequential ? layout.list_rank_shards(plan.partition.rank_count, plan.rank) : layout.list_rank_shards(1, 0);
  const std::uint64_t shard_count = std::max<std::uint64_t>(indices.size(), 1);
  const std::uint64_t rank_event_count =
      std::max(kMinRankEventCount, kMaxHostEventCount * plan.host_count / plan.partition.rank_count);
  const std::uint64_t window_event_count = layout.event_count / plan.partition.rank_count *
                                           std::min(kMaxWindowStepCount, plan.partition.step_count) /
                                           plan.partition.step_count;
  const std::uint64_t margin_event_count = shard_count * (kAheadChunkCount + 3) * kDirectChunkEventCount;
  buffers_.clear();
  pattern_ = {shard_count, rank_event_count / shard_count + 1, is_sequential,
              is_sequential && window_event_count + margin_event_count <= rank_event_count};
  planned_events_ = {plan.partition.get_step_begin(plan.first_step), plan.partition.get_step_begin(plan.end_step)};
  return indices;
}

ShardBufferSizes ShardReader::choose_read_ahead_sizes(std::uint32_t index, std::uint64_t max_chunk_event_count) const {
  constexpr std::uint64_t kMinChunkCount = 8;
  const std::uint64_t chunk_event_count = std::bit_floor(
      std::clamp(pattern_.max_buffered_event_count / kMinChunkCount, kScatteredChunkEventCount, max_chunk_event_count));
  const std::size_t ahead_chunk_count = pattern_.shard_count <= kMaxOpenShardCount ? kAheadChunkCount : 0;
  return {chunk_event_count, std::max(ahead_chunk_count + 2, pattern_.max_buffered_event_count / chunk_event_count),
          ahead_chunk_count, manifest_.layout.find_shard_range(planned_events_, index)};
}

std::span<const Event> ShardReader::read_valid_range(EventRange range) {
  return read_located_events(manifest_.layout.locate_events(range));
}

std::span<const Event> ShardReader::read_located_events(const ShardLocation& location) {
  std::unique_ptr<ShardBuffer>& buffer = buffers_[location.shard];
  if (!buffer) {
    buffer = make_buffer(location.shard);
  }
  return buffer->read_events(location.range);
}

std::unique_ptr<ShardBuffer> ShardReader::make_buffer(std::uint32_t index) const {
  const std::uint64_t event_count = manifest_.layout.count_events(index);
  ShardBufferSizes sizes{std::bit_floor(
      std::clamp<std::uint64_t>(pattern_.max_buffered_event_count, 1,
                                pattern_.is_sequential ? kCachedChunkEventCount : kScatteredChunkEventCount))};
  const EventRange planned_range = sizes.planned_range = manifest_.layout.find_shard_range(planned_events_, index);
  if (pattern_.shard_count > kMaxOpenShardCount) {
    // The kernel's read-ahead does not outlive a descriptor.
    const auto load_events = [this, index, event_count](EventRange range, EventBuffer& buffer) {
      const std::unique_ptr<EventFile> shard = open_shard(directory_, manifest_, index);
      constexpr std::uint64_t kHintChunkCount = 16;
      const std::uint64_t hint_event_count = kHintChunkCount * (range.end - range.begin);
      if (range.begin % hint_event_count == 0) {
        shard->prefetch_events({range.begin, std::min(event_count, range.begin + 2 * hint_event_count)});
      }
      buffer.load_events(*shard, range);
    };
    return std::make_unique<ShardBuffer>(event_count, sizes, load_events);
  }
  const std::shared_ptr<EventFile> shard = open_shard(directory_, manifest_, index);
  // Filling the page cache with data that is read once can take longer than the disk does.
  if (pattern_.is_read_once && planned_range.end - planned_range.begin > kDirectChunkEventCount &&
      !is_mostly_cached(*shard, planned_range)) {
    shard->get_file().try_direct_reads();
    sizes = {.chunk_event_count = kDirectChunkEventCount, .ahead_chunk_count = kAheadChunkCount};
  }
  sizes.max_chunk_count = pattern_.is_read_once ? pattern_.max_buffered_event_count / sizes.chunk_event_count : 2;
  return std::make_unique<ShardBuffer>(
      event_count, sizes, [shard](EventRange range, EventBuffer& buffer) { buffer.load_events(*shard, range); });
}

}  // namespace rankscan::replay
