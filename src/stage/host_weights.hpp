// Gives slow hosts fewer partitions, since a loop waits for the host that takes longest for its own.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "input/host_layout.hpp"
#include "stage/task_coordinator.hpp"

namespace rankscan::stage {

// The rate at which `host` has finished costs, divided by the median host's. Returns nullopt if the stage was too short
// to tell.
[[nodiscard]] std::optional<double> estimate_host_speed(std::span<const HostTimes> hosts, std::size_t host);

// `speeds` are relative to the median, and by host index. Slow hosts give quarters of their shares to the fastest ones,
// each of which gets one at most.
[[nodiscard]] RankWeights choose_rank_weights(const input::HostLayout& layout, std::span<const double> speeds);

}  // namespace rankscan::stage
