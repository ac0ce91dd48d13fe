#include "launcher/launch_requirements.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "agent/supervisor/rank_spawner.hpp"
#include "base/duration.hpp"

namespace rankscan::launcher {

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
  constexpr std::size_t kFixedCount = 32;
  const std::size_t local_rank_count =
      std::max(options.local_rank_count, (options.rank_count - 1) / options.get_host_count() + 1);
  // A connection; two pipes; and the sockets of the current and the next epoch.
  const std::size_t count_per_rank = 1 + (options.is_output_labelled ? 2 : 0) + (options.plan.is_flat ? 2 : 0);
  const std::size_t spawn_count =
      options.is_output_labelled ? std::min(local_rank_count, agent::kMaxSpawnBatchSize) : 0;
  return kFixedCount + std::max<std::size_t>(local_rank_count * count_per_rank + spawn_count,
                                             std::size_t{2} * options.virtual_node_count);
}

}  // namespace rankscan::launcher
