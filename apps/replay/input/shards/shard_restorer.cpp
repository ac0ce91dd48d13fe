#include "replay/input/shards/shard_restorer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <future>
#include <thread>
#include <utility>

#include "base/field_codec.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/shards/shard_transfer.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::replay {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};
constexpr Nanoseconds kMinRetryIntervalNs = 1'000'000'000;
constexpr Nanoseconds kMaxRetryIntervalNs = 64'000'000'000;
// A shard without a reachable copy delays the others by this.
constexpr Nanoseconds kMaxBlockedTimeNs = 2'000'000'000;
// The output may need the same disk, so the copies take at most one in this many of its free bytes.
constexpr std::uint64_t kFreeSpaceDivisor = 4;

void verify_shard(const EventFile& shard, std::uint64_t event_count) {
  std::vector<Event> events(kMaxTransferEventCount);
  for (std::uint64_t begin = 0; begin < event_count; begin += events.size()) {
    const std::uint64_t end = std::min(event_count, begin + events.size());
    shard.read_events(begin, std::span(events).first(end - begin));
    std::ignore = shard.read_annotations({begin, end});
  }
}

// Runs `fetch` on a thread, and stops it once none of the hosts that should have the shard has answered for a while.
void run_unless_blocked(const job::ReplicaClient& client, const std::function<void(const std::stop_token&)>& fetch) {
  std::stop_source stop_source;
  std::future<void> result = std::async(std::launch::async, fetch, stop_source.get_token());
  while (result.wait_for(kPollInterval) == std::future_status::timeout) {
    const std::optional<job::BlockedFetch> blocked = client.find_blocked_fetch();
    if (blocked && get_monotonic_time() - blocked->start_time >= kMaxBlockedTimeNs) {
      stop_source.request_stop();
      throw InputError(blocked->description);
    }
  }
  result.get();
}

}  // namespace

ShardRestorer::ShardRestorer(std::filesystem::path directory, ShardManifest manifest,
                             std::optional<std::uint32_t> own_share, std::string host_table_path)
    : directory_(std::move(directory)),
      manifest_(std::move(manifest)),
      own_share_(own_share),
      host_table_path_(std::move(host_table_path)) {}

std::vector<std::uint32_t> ShardRestorer::list_missing_shards(const job::HostList& hosts) const {
  std::vector<std::uint32_t> shards;
  for (std::uint32_t shard = 0; shard < manifest_.layout.shard_count; ++shard) {
    const std::vector<int> written_hosts = manifest_.selection.list_hosts(manifest_.layout.shard_count, shard);
    const bool is_assigned =
        (own_share_ && std::ranges::count(written_hosts, static_cast<int>(*own_share_)) != 0) ||
        std::ranges::count(list_substitute_hosts(shard, written_hosts, hosts), hosts.own_host_id) != 0;
    if (is_assigned && !std::filesystem::exists(get_shard_path(directory_, shard))) shards.push_back(shard);
  }
  return shards;
}

void ShardRestorer::restore_shard(job::ReplicaClient& client, std::uint32_t shard) {
  const auto file = std::make_shared<File>(File::create_linkable(directory_));
  const std::uint64_t free_bytes = std::filesystem::space(directory_).available;
  run_unless_blocked(client, [&](const std::stop_token& stop_token) {
    const auto write_part = [&](std::uint64_t file_bytes, std::uint64_t offset, Bytes bytes) {
      if (restored_bytes_ + file_bytes > (restored_bytes_ + free_bytes) / kFreeSpaceDivisor) {
        throw std::system_error(ENOSPC, std::generic_category(),
                                fmt::format("they would take over 1/{} of the free space", kFreeSpaceDivisor));
      }
      file->write_at(offset, bytes);
    };
    fetch_shard_file(client, manifest_, shard, write_part, stop_token);
  });
  verify_shard(*open_shard_file(file, manifest_, shard), manifest_.layout.count_events(shard));
  file->sync();
  file->link_unless_present(get_shard_path(directory_, shard));
  sync_parent_directory(get_shard_path(directory_, shard));
  restored_bytes_ += file->get_size();
}

bool ShardRestorer::restore_shards(const job::HostList& hosts) {
  const std::vector<std::uint32_t> shards = list_missing_shards(hosts);
  // A client remembers refusals and the latest source, so only a new one tries again, and then a random copy.
  job::ReplicaClient client{job::HostTable(host_table_path_)};
  std::size_t restored_count = 0;
  for (const std::uint32_t shard : shards) {
    try {
      restore_shard(client, shard);
      ++restored_count;
    } catch (const InputError&) {
      // A rank that needs the shard reports the cause.
    }
  }
  if (restored_count != 0) {
    print_diagnostic(fmt::format("replaced lost copies of shards in {}: {} of {}", directory_.string(), restored_count,
                                 shards.size()));
  }
  return restored_count == shards.size();
}

void ShardRestorer::restore_continuously() {
  try {
    const job::HostTable table(host_table_path_);
    std::vector<std::byte> latest_list;
    Nanoseconds retry_interval_ns = 0;
    for (Nanoseconds retry_time = kNever;; std::this_thread::sleep_for(kPollInterval)) {
      const std::optional<job::HostList> hosts = table.read_hosts();
      if (!hosts) continue;
      if (std::vector<std::byte> list = encode_fields(*hosts); list != latest_list) {
        latest_list = std::move(list);
        retry_interval_ns = kMinRetryIntervalNs;
      } else if (get_monotonic_time() < retry_time) {
        continue;
      }
      retry_time = restore_shards(*hosts) ? kNever : get_monotonic_time() + retry_interval_ns;
      retry_interval_ns = std::min(2 * retry_interval_ns, kMaxRetryIntervalNs);
    }
  } catch (const std::exception& error) {
    print_diagnostic(
        fmt::format("warning: lost copies of shards are not replaced in {}: {}", directory_.string(), error.what()));
  }
}

}  // namespace rankscan::replay
