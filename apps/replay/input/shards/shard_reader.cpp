#include "replay/input/shards/shard_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "base/assert.hpp"
#include "replay/input/binary/trade_format.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// journal/shards.md has the measurements behind these sizes.
constexpr std::uint64_t kCachedChunkEventCount = 4096;
constexpr std::uint64_t kDirectChunkEventCount = 12'288;
static_assert(kDirectChunkEventCount * sizeof(StoredEvent) % kDirectIoAlignment == 0);
constexpr std::size_t kAheadChunkCount = 2;
constexpr std::uint64_t kScatteredChunkEventCount = 256;
constexpr std::uint64_t kMaxReaderEventCount = 2 << 20;  // In the buffers of a reader of all events.
constexpr std::uint64_t kMaxHostEventCount = 16 << 20;   // In the buffers of all ranks of a host,
constexpr std::uint64_t kMinRankEventCount = 128 << 10;  // but each may have this many.
constexpr std::uint64_t kMaxWindowStepCount = 1024;      // Of the step loop.
constexpr std::size_t kMaxOpenShardCount = 32;
// With other steps than the shards were written for, every rank opens every shard.
constexpr std::uint64_t kMaxRankShardPairCount = 1 << 16;

// Samples a few pages. They are random, because a failed attempt may bring its page into the cache.
bool is_mostly_cached(const File& file) {
  constexpr int kSampleCount = 3;
  std::minstd_rand random(std::random_device{}());
  std::uniform_int_distribution<std::uint64_t> offsets(0, file.get_size() - 1);
  for (int sample = 0; sample < kSampleCount; ++sample) {
    if (!file.is_cached(offsets(random))) {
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

std::vector<std::byte> ShardReader::read_row_table() const {
  return read_section(File::open_for_reading(get_manifest_path(directory_)), manifest_.row_table);
}

BlockList ShardReader::open_row_list(RowListKind kind, const BlockDigest& digest) const {
  const std::filesystem::path path = get_row_list_path(directory_, kind);
  if (!std::filesystem::exists(path)) {
    throw InputError(
        fmt::format("{} is missing; copy it together with the shards, or convert the input again", path.string()));
  }
  File file = File::open_for_reading(path);
  check_file_size(file, digest.byte_count);
  return {std::move(file), 0, digest};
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
  const std::uint64_t chunk_event_count =
      std::clamp(pattern_.max_buffered_event_count / kMinChunkCount, kScatteredChunkEventCount, max_chunk_event_count);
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
  ShardBufferSizes sizes{std::min(pattern_.max_buffered_event_count,
                                  pattern_.is_sequential ? kCachedChunkEventCount : kScatteredChunkEventCount)};
  EventRange& planned_range = sizes.planned_range = manifest_.layout.find_shard_range(planned_events_, index);
  planned_range.begin = align_event_index(planned_range.begin);
  if (pattern_.shard_count > kMaxOpenShardCount) {
    // The kernel's read-ahead does not outlive a descriptor.
    return std::make_unique<ShardBuffer>(event_count, sizes, [this, index](EventRange range, EventBuffer& buffer) {
      const OpenShard shard = open_shard(directory_, manifest_, index);
      constexpr std::uint64_t kHintChunkCount = 16;
      const std::uint64_t hint_event_count = kHintChunkCount * (range.end - range.begin);
      if (range.begin % hint_event_count == 0) {
        shard.file.prefetch_range(kShardHeaderBytes + range.begin * sizeof(StoredEvent),
                                  2 * hint_event_count * sizeof(StoredEvent));
      }
      buffer.load_events(shard.get_events(manifest_), range);
    });
  }
  const auto shard = std::make_shared<OpenShard>(open_shard(directory_, manifest_, index));
  // Filling the page cache with data that is read once can take longer than the disk does.
  if (pattern_.is_read_once && planned_range.end - planned_range.begin > kDirectChunkEventCount &&
      !is_mostly_cached(shard->file)) {
    shard->file.try_direct_reads();
    sizes = {.chunk_event_count = kDirectChunkEventCount, .ahead_chunk_count = kAheadChunkCount};
  }
  sizes.max_chunk_count = pattern_.is_read_once ? pattern_.max_buffered_event_count / sizes.chunk_event_count : 2;
  return std::make_unique<ShardBuffer>(event_count, sizes, [this, shard](EventRange range, EventBuffer& buffer) {
    buffer.load_events(shard->get_events(manifest_), range);
  });
}

}  // namespace rankscan::replay
