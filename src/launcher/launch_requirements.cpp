#include "launcher/launch_requirements.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "agent/epoch_setup.hpp"
#include "agent/supervisor/rank_spawner.hpp"
#include "base/count_search.hpp"
#include "base/duration.hpp"
#include "base/rank_placement.hpp"
#include "system/control_group.hpp"
#include "system/process_info.hpp"

namespace rankscan::launcher {
namespace {

// A rank has a thread for its output, one for its input and one that monitors file operations. A host's leader has
// threads for tasks and connections.
constexpr std::uint64_t kThreadsPerRank = 4;
constexpr std::uint64_t kLeaderThreadCount = 32;
constexpr std::uint64_t kLeaderThreadsPerCore = 4;
constexpr std::uint64_t kPrivateAddressSpaceBytes = std::uint64_t{2} << 30U;  // Beside the shared memory.

int get_initial_rank_count(const job::LaunchOptions& options) {
  return options.local_rank_count > 0 ? options.local_rank_count
                                      : (options.rank_count - 1) / options.get_host_count() + 1;
}

std::size_t count_descriptors(const job::LaunchOptions& options, std::size_t local_rank_count) {
  constexpr std::size_t kFixedCount = 32;
  // A connection; two pipes; and the sockets of the current and the next epoch.
  const std::size_t count_per_rank = 1 + (options.is_output_labelled ? 2 : 0) + (options.plan.is_flat ? 2 : 0);
  const std::size_t spawn_count =
      options.is_output_labelled ? std::min(local_rank_count, agent::kMaxSpawnBatchSize) : 0;
  return kFixedCount + std::max<std::size_t>(local_rank_count * count_per_rank + spawn_count,
                                             std::size_t{2} * options.virtual_node_count);
}

// The directory of a process belongs to its user, and its `task` has two links beside one for each thread.
std::uint64_t count_user_threads() {
  std::uint64_t thread_count = 0;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
    struct stat status {};
    if (::stat((entry.path() / "task").c_str(), &status) == 0 && status.st_uid == ::getuid() && status.st_nlink > 2) {
      thread_count += status.st_nlink - 2;
    }
  }
  return thread_count;
}

// The ranks that a host takes over come in chunks, and each chunk is an endpoint with its own shared memory.
std::uint64_t estimate_mapping_bytes(const job::LaunchOptions& options, int core_count, int rank_count) {
  const int initial_count = std::min(rank_count, get_initial_rank_count(options));
  const int chunk_length = std::max(
      1, count_ranks_after_takeover(options.get_host_count(), options.rank_count, initial_count) - initial_count);
  std::vector<int> ranks(rank_count);
  for (int index = 0; index < rank_count; ++index) {
    ranks[index] = index < initial_count ? index : index + 1 + (index - initial_count) / chunk_length;
  }
  return agent::estimate_mapping_bytes(ranks, options, core_count);
}

// Returns an empty string if `limits` allow `rank_count` ranks on this host.
std::string describe_excess(const job::LaunchOptions& options, const HostLimits& limits, int rank_count) {
  const auto describe_need = [&](std::uint64_t need, const char* unit, const char* option, rlim_t limit) {
    return need <= limit ? ""
                         : fmt::format("{} ranks need {} {}, but {} allows {}", rank_count, need, unit, option, limit);
  };
  const bool is_mapping_limited = std::min(limits.address_space_bytes, limits.file_bytes) != RLIM_INFINITY;
  const std::uint64_t mapping_bytes =
      is_mapping_limited ? estimate_mapping_bytes(options, limits.core_count, rank_count) : 0;
  const std::uint64_t thread_count =
      kThreadsPerRank * rank_count + kLeaderThreadCount + kLeaderThreadsPerCore * limits.core_count;
  for (const std::string& excess :
       {describe_need(count_descriptors(options, rank_count), "file descriptors", "ulimit -Hn",
                      limits.descriptor_count),
        describe_need(thread_count, "further threads", "ulimit -u", limits.thread_count),
        describe_need(thread_count, "further threads", "pids.max", limits.group_thread_count),
        // A rank maps the memory of the next epoch before it releases that of the last.
        describe_need(2 * mapping_bytes + kPrivateAddressSpaceBytes, "bytes of address space", "ulimit -v",
                      limits.address_space_bytes),
        describe_need(mapping_bytes, "bytes in one file", "ulimit -f", limits.file_bytes)}) {
    if (!excess.empty()) return excess;
  }
  return "";
}

}  // namespace

void validate_options(const job::LaunchOptions& options) {
  if (options.get_host_count() > options.rank_count) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("{} hosts need at least as many ranks, but -n is {}",
                                                          options.get_host_count(), options.rank_count));
  }
  if (options.node_count > 0 && (options.node_rank < 0 || options.node_rank >= options.node_count)) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("--node-rank is {}, expected 0 to {}", options.node_rank, options.node_count - 1));
  }
  if (options.local_rank_count > options.rank_count - options.get_host_count() + 1) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("--local-ranks is {}, but -n is {} and each of the {} hosts needs a rank",
                            options.local_rank_count, options.rank_count, options.get_host_count()));
  }
  const Nanoseconds start_timeout_ns = job::get_start_timeout(options);
  const Nanoseconds recover_timeout_ns = job::get_recover_timeout(options, true);
  if (start_timeout_ns != kNever && start_timeout_ns >= recover_timeout_ns) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("--start-timeout is {}, expected never or less than --recover-timeout, which is {}",
                            format_duration(start_timeout_ns), format_duration(recover_timeout_ns)));
  }
  if (options.link.delay_ns == kNever || options.link.jitter_ns == kNever) {
    throw Error(StatusCode::kInvalidArgument, "--link-delay and --link-jitter must be finite");
  }
  if (options.link.delay_ns != 0 && options.get_host_count() == 1 && options.virtual_node_count == 0) {
    throw Error(StatusCode::kInvalidArgument, "--link-delay requires --virtual-nodes, or --nodes of at least 2");
  }
}

std::size_t count_required_descriptors(const job::LaunchOptions& options) {
  return count_descriptors(options, get_initial_rank_count(options));
}

int count_host_cores(const job::LaunchOptions& options) {
  const auto allowed_count = static_cast<int>(get_allowed_cores().size());
  return options.core_count > 0 ? std::min(options.core_count, allowed_count) : allowed_count;
}

HostLimits read_host_limits(const job::LaunchOptions& options) {
  const auto read_limit = [](auto resource) {
    rlimit limit{};
    ::getrlimit(resource, &limit);
    return limit;
  };
  // `ulimit -u` does not apply to root. Virtual nodes share the limits on threads, and no move changes their sum.
  rlim_t thread_count = ::getuid() == 0 || options.node_count == 0 ? RLIM_INFINITY : read_limit(RLIMIT_NPROC).rlim_cur;
  if (thread_count != RLIM_INFINITY) thread_count -= std::min<rlim_t>(thread_count, count_user_threads());
  return {read_limit(RLIMIT_NOFILE).rlim_max, thread_count,
          read_limit(RLIMIT_AS).rlim_cur,     read_limit(RLIMIT_FSIZE).rlim_cur,
          count_host_cores(options),          options.node_count == 0 ? RLIM_INFINITY : read_available_thread_count()};
}

RankCapacity compute_rank_capacity(const job::LaunchOptions& options, const HostLimits& limits) {
  const int initial_count = get_initial_rank_count(options);
  const rlim_t mapping_limit = std::min(limits.address_space_bytes, limits.file_bytes);
  const bool keeps_initial_ranks =
      !options.is_spare && (mapping_limit == RLIM_INFINITY ||
                            estimate_mapping_bytes(options, limits.core_count, initial_count) <= mapping_limit);
  const int rank_count = find_max_count(keeps_initial_ranks ? initial_count : 0, options.rank_count,
                                        [&](int count) { return describe_excess(options, limits, count).empty(); });
  const int takeover_count =
      options.is_spare ? initial_count
                       : count_ranks_after_takeover(options.get_host_count(), options.rank_count, initial_count);
  return {rank_count, rank_count < takeover_count ? describe_excess(options, limits, takeover_count) : ""};
}

}  // namespace rankscan::launcher
