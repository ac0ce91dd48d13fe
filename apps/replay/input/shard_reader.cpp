#include "replay/input/shard_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "replay/input/input_error.hpp"
#include "replay/input/trade_format.hpp"

namespace rankscan::replay {
namespace {

// journal/shards.md has the measurements behind these sizes.
constexpr std::uint64_t kMaxBufferEventCount = 4096;
constexpr std::uint64_t kMaxBufferedEventCount = 2 << 20;  // Over all shards.
constexpr std::uint64_t kPrefetchBufferCount = 8;          // The length of one read-ahead request.
// The step loop reads each event twice, to fold it and to apply it. Buffers are added until they span that distance.
constexpr std::size_t kMaxRankBufferCount = 16;
constexpr std::size_t kMaxOpenShardCount = 32;
// With other steps than the shards were written for, every rank opens every shard.
constexpr std::uint64_t kMaxRankShardPairCount = 1 << 16;

}  // namespace

ShardReader::ShardReader(std::filesystem::path directory)
    : directory_(std::move(directory)), manifest_(read_manifest(directory_)) {
  set_active_shard_count(manifest_.layout.shard_count, 1);
}

void ShardReader::set_active_shard_count(std::uint64_t shard_count, std::size_t max_buffer_count) {
  shards_.clear();
  open_shard_count_ = 0;
  const std::uint64_t shard_event_count = kMaxBufferedEventCount / (shard_count + 1) + 1;
  buffer_event_count_ = std::min(kMaxBufferEventCount, shard_event_count);
  max_buffer_count_ = std::min<std::uint64_t>(max_buffer_count, shard_event_count / buffer_event_count_);
}

ShardReader::OpenShard ShardReader::open_shard(std::uint32_t index) const {
  const std::filesystem::path path = get_shard_path(directory_, index);
  try {
    File file = File::open_for_reading(path);
    const std::uint64_t checksum_seed = read_shard_header(file, manifest_, index).checksum_seed;
    return {std::move(file), checksum_seed};
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) {
      throw;
    }
  }
  const ShardSelection& selection = manifest_.selection;
  throw InputError(fmt::format(
      "the shard {} is missing; the directory was written for --ranks {} --steps {}{}", path.string(),
      manifest_.layout.shard_count, manifest_.layout.step_count,
      selection.host_count > 1 ? fmt::format(" --nodes {} --node-rank {}", selection.host_count, selection.host) : ""));
}

std::vector<std::string> ShardReader::check_second_copies() const {
  std::vector<std::string> messages;
  for (const std::uint32_t index : manifest_.selection.list_shards(manifest_.layout.shard_count)) {
    try {
      if (!manifest_.selection.is_home_shard(manifest_.layout.shard_count, index)) {
        std::ignore = open_shard(index);
      }
    } catch (const std::runtime_error& error) {
      messages.emplace_back(error.what());
    }
  }
  return messages;
}

void ShardReader::prepare_reads(const ReadPlan& plan) {
  const ShardLayout& layout = manifest_.layout;
  const bool is_sequential = plan.partition.step_count == layout.step_count || plan.partition.rank_count == 1;
  if (!is_sequential && plan.partition.rank_count * layout.shard_count > kMaxRankShardPairCount) {
    throw InputError(fmt::format(
        "{} was written for --steps {}, so with --steps {} each of {} ranks would read all {} shards; omit --steps, or "
        "convert the input for it",
        directory_.string(), layout.step_count, plan.partition.step_count, plan.partition.rank_count,
        layout.shard_count));
  }
  const std::vector<std::uint32_t> indices =
      is_sequential ? layout.list_rank_shards(plan.partition.rank_count, plan.rank) : layout.list_rank_shards(1, 0);
  for (const std::uint32_t index : indices) {
    std::ignore = open_shard(index);
  }
  set_active_shard_count(indices.size(), is_sequential ? kMaxRankBufferCount : 1);
  is_sequential_ = is_sequential;
}

std::span<const Event> ShardReader::read_valid_range(EventRange range) {
  const ShardLocation location = manifest_.layout.locate_events(range);
  Shard& shard = shards_[location.shard];
  std::vector<EventBuffer>& buffers = shard.buffers;
  auto buffer = std::ranges::find_if(
      buffers, [&](const EventBuffer& candidate) { return candidate.contains_event(location.range.begin); });
  if (buffer == buffers.end()) {
    const std::uint64_t index = location.range.begin;
    const bool was_evicted_early =
        index < shard.loaded_end && shard.loaded_end - index <= max_buffer_count_ * buffer_event_count_;
    if (buffers.empty() || (was_evicted_early && buffers.size() < max_buffer_count_)) {
      buffers.emplace_back();
    }
    buffer = buffers.end() - 1;
    load_events(location, shard, *buffer);
  }
  std::rotate(buffers.begin(), buffer, buffer + 1);
  return buffers.front().get_events(location.range);
}

void ShardReader::load_events(const ShardLocation& location, Shard& shard, EventBuffer& buffer) {
  if (!shard.open_shard) {
    shard.open_shard = open_shard(location.shard);
    ++open_shard_count_;
  }
  const EventArray array{shard.open_shard->file, sizeof(ShardHeader), shard.open_shard->checksum_seed,
                         manifest_.summary.book_names.size()};
  if (is_sequential_) {
    const std::uint64_t shard_end = manifest_.layout.count_events(location.shard);
    const std::uint64_t begin = location.range.begin - location.range.begin % buffer_event_count_;
    // One request is in flight while the events of the previous one are used.
    const std::uint64_t request_event_count = kPrefetchBufferCount * buffer_event_count_;
    shard.prefetched_end = std::max(shard.prefetched_end, begin);
    for (; shard.prefetched_end < std::min(shard_end, begin + request_event_count + 1);
         shard.prefetched_end += request_event_count) {
      array.file.prefetch_range(array.byte_offset + shard.prefetched_end * sizeof(StoredEvent),
                                request_event_count * sizeof(StoredEvent));
    }
    shard.loaded_end = std::max(shard.loaded_end, begin + buffer_event_count_);
    buffer.load_events(array, {begin, std::min(shard_end, begin + buffer_event_count_)});
  } else {
    const auto [begin, end] = location.range;
    buffer.load_events(array, {begin, std::min(end, begin + buffer_event_count_)});
  }
  if (open_shard_count_ > kMaxOpenShardCount) {
    shard.open_shard.reset();
    --open_shard_count_;
  }
}

}  // namespace rankscan::replay
