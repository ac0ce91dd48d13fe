#include "replay/input/shards/cluster_shard_reader.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/duration.hpp"
#include "rankscan/recovery.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/shards/shard_transfer.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::replay {
namespace {

using Clock = std::chrono::steady_clock;

// A rank that stays in a read keeps the job from recovering, and would be killed as hung.
constexpr Nanoseconds kMaxBlockedTimeNs = 1'000'000'000;
constexpr std::chrono::milliseconds kPollInterval{20};
constexpr std::size_t kMaxLoadingShardCount = 8;  // Each chunk in transit has a thread.

}  // namespace

void report_shard_wait(const std::string& cause, Nanoseconds elapsed_ns, Nanoseconds timeout_ns, bool should_warn) {
  const std::string limit = fmt::format("{} (--recover-timeout)", format_duration(timeout_ns));
  if (elapsed_ns >= timeout_ns) throw InputError(fmt::format("after {}, {}", limit, cause));
  if (should_warn) print_diagnostic(fmt::format("warning: waiting up to {}, because {}", limit, cause));
}

ClusterShardReader::RemoteShard::RemoteShard(ClusterShardReader& reader, std::uint32_t index)
    : buffer(reader.local_.get_manifest().layout.count_events(index),
             reader.local_.choose_read_ahead_sizes(index, kMaxTransferEventCount),
             [&reader, index, stop_token = stop_source.get_token()](EventRange range, EventBuffer& chunk) {
               fetch_shard_events(reader.client_, reader.local_.get_manifest(), index, range, chunk, stop_token);
             }) {}

ClusterShardReader::ClusterShardReader(std::filesystem::path directory, ShardManifest manifest, job::HostTable hosts,
                                       Nanoseconds timeout_ns)
    : local_(std::move(directory), std::move(manifest)), client_(std::move(hosts)), timeout_ns_(timeout_ns) {}

void ClusterShardReader::prepare_reads(const ReadPlan& plan) {
  remote_shards_.clear();
  plan_ = plan;
  for (const std::uint32_t index : local_.set_plan(plan)) {
    if (local_.find_shard_error(index)) remote_shards_.try_emplace(index, *this, index);
  }
}

std::optional<std::string> ClusterShardReader::wait_for_step(std::uint64_t step, std::chrono::nanoseconds timeout) {
  const ShardLayout& layout = local_.get_manifest().layout;
  const EventRange remaining{plan_.partition.get_step_begin(step), plan_.partition.get_step_begin(plan_.end_step)};
  const Clock::time_point deadline = Clock::now() + timeout;
  std::vector<std::uint32_t> loading_shards;
  // The first pass only starts transfers, so that those of several shards overlap.
  for (const Clock::time_point pass_deadline : {Clock::time_point(), deadline}) {
    loading_shards.clear();
    for (auto& [index, shard] : remote_shards_) {
      const EventRange range = layout.find_shard_range(remaining, index);
      if (range.begin == range.end || shard.buffer.wait_for_event(range.begin, pass_deadline)) continue;
      loading_shards.push_back(index);
      if (loading_shards.size() == kMaxLoadingShardCount) break;
    }
  }
  if (std::optional<job::BlockedFetch> fetch = client_.find_blocked_fetch()) {
    std::this_thread::sleep_until(deadline);
    return std::move(fetch->description);
  }
  if (loading_shards.empty()) return std::nullopt;
  return fmt::format("{} has not arrived from another host", get_shard_path("", loading_shards.front()).string());
}

std::span<const Event> ClusterShardReader::read_valid_range(EventRange range) {
  const ShardLocation location = local_.get_manifest().layout.locate_events(range);
  if (!remote_shards_.contains(location.shard)) {
    try {
      return local_.read_located_events(location);
    } catch (const std::runtime_error& error) {
      const ShardManifest& manifest = local_.get_manifest();
      const std::vector<int> hosts = manifest.selection.list_hosts(manifest.layout.shard_count, location.shard);
      // A shard of another share is absent by design.
      if (std::ranges::count(hosts, static_cast<int>(manifest.selection.host)) != 0) {
        print_diagnostic(fmt::format("warning: looking for a copy on another host, because {}", error.what()));
      }
    }
  }
  return read_remote_events(location);
}

std::span<const Event> ClusterShardReader::read_remote_events(const ShardLocation& location) {
  ShardBuffer& buffer = remote_shards_.try_emplace(location.shard, *this, location.shard).first->second.buffer;
  for (Clock::time_point deadline; !buffer.wait_for_event(location.range.begin, deadline);
       deadline = Clock::now() + kPollInterval) {
    const std::optional<job::BlockedFetch> fetch = client_.find_blocked_fetch();
    const Nanoseconds blocked_ns = fetch ? get_monotonic_time() - fetch->start_time : 0;
    if (!fetch || blocked_ns < kMaxBlockedTimeNs) continue;
    if (timeout_ns_ == 0) throw RecoveryRequest(fetch->description);
    report_shard_wait(fetch->description, blocked_ns, timeout_ns_, !std::exchange(has_warned_, true));
  }
  return buffer.read_events(location.range);
}

}  // namespace rankscan::replay
