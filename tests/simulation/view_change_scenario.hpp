// One fault of a minority among many hosts, and what its view change costs the majority.
#pragma once

#include <array>
#include <string_view>

#include "unit/protocol/view_change/view_change_cluster.hpp"

namespace rankscan::protocol {

enum class MinorityFault : std::uint8_t { kDown, kPartition, kInboundPartition, kReceivesNothing, kOutboundPartition };
enum class MinorityShape : std::uint8_t { kNone, kFirstHost, kLowestTenth, kLowestHalf, kRandom, kRandomHalf };
enum class FaultTime : std::uint8_t {
  kCallStart,  // A call's deadline before the view change, so heartbeats have revealed the fault.
  kFreeze,     // When all hosts time out.
  // At a random instant of the view change. With an even seed, one host of the minority has been down since the call
  // started, so the view change needs a coordinator.
  kViewChange,
};

struct ViewChangeScenario {
  std::string_view name;
  MinorityShape shape = MinorityShape::kNone;
  MinorityFault fault = MinorityFault::kDown;
  FaultTime time = FaultTime::kCallStart;
  double loss_probability = 0;
};

inline constexpr auto kViewChangeScenarios = std::to_array<ViewChangeScenario>({
    {"AllAnswer"},
    {"AllAnswerWithLoss", MinorityShape::kNone, MinorityFault::kDown, FaultTime::kCallStart, 0.1},
    {"FirstHostDown", MinorityShape::kFirstHost},
    {"FirstHostDownAtFreeze", MinorityShape::kFirstHost, MinorityFault::kDown, FaultTime::kFreeze},
    {"LowestHalfDown", MinorityShape::kLowestHalf},
    {"RandomHalfDown", MinorityShape::kRandomHalf},
    {"RandomHalfDownMidway", MinorityShape::kRandomHalf, MinorityFault::kDown, FaultTime::kViewChange},
    {"TenthCannotReceive", MinorityShape::kLowestTenth, MinorityFault::kInboundPartition},
    {"LowestHalfCannotSend", MinorityShape::kLowestHalf, MinorityFault::kOutboundPartition, FaultTime::kFreeze},
    {"InboundPartitionMidway", MinorityShape::kRandom, MinorityFault::kInboundPartition, FaultTime::kViewChange},
    {"HalfReceivesNothingMidway", MinorityShape::kRandomHalf, MinorityFault::kReceivesNothing, FaultTime::kViewChange},
    {"OutboundPartitionMidway", MinorityShape::kRandom, MinorityFault::kOutboundPartition, FaultTime::kViewChange},
    {"PartitionWithLoss", MinorityShape::kRandom, MinorityFault::kPartition, FaultTime::kCallStart, 0.1},
    {"HalfPartitionWithLossMidway", MinorityShape::kRandomHalf, MinorityFault::kPartition, FaultTime::kViewChange, 0.1},
});

struct ViewChangeResult {
  int violation_count = 0;  // Hosts of the majority that lack the decision, and any hosts that have another.
  int excluded_count = 0;   // Hosts of the majority that the decision names as silent.
  Nanoseconds duration_ns = 0;
  int max_datagram_count = 0;
};

inline std::vector<bool> draw_minority(MinorityShape shape, int host_count, std::mt19937_64& random) {
  const int max_count = (host_count - 1) / 2;
  const std::array counts = {
      0, 1, (host_count + 9) / 10, max_count, static_cast<int>(random() % (max_count + 1)), max_count};
  std::vector<bool> is_minority(host_count);
  std::fill_n(is_minority.begin(), std::min(counts[static_cast<int>(shape)], max_count), true);
  if (shape >= MinorityShape::kRandom) std::shuffle(is_minority.begin(), is_minority.end(), random);
  return is_minority;
}

inline void inject_fault(ViewChangeCluster& cluster, MinorityFault fault, const std::vector<bool>& is_minority) {
  for (std::size_t host = 0; host < is_minority.size(); ++host) {
    if (fault == MinorityFault::kDown && is_minority[host]) cluster.hosts[host].paused_until = kNever;
  }
  cluster.is_link_up = [=](int source, int destination) -> bool {
    if (fault == MinorityFault::kReceivesNothing) return !is_minority[destination];
    if (is_minority[source] == is_minority[destination]) return true;
    return fault == (is_minority[source] ? MinorityFault::kInboundPartition : MinorityFault::kOutboundPartition);
  };
}

inline ViewChangeResult run_view_change_scenario(const ViewChangeScenario& scenario, int host_count,
                                                 std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const std::vector<bool> is_minority = draw_minority(scenario.shape, host_count, random);
  ViewChangeCluster cluster(host_count, seed);
  cluster.loss_probability = scenario.loss_probability;
  cluster.jitter_ns = ViewChangeCluster::kHopNs / 2;
  for (int host = 0; host < host_count; ++host) {
    cluster.hosts[host].report.leader_ranks = {host * ViewChangeCluster::kRanksPerHost};
    cluster.hosts[host].report.prepared_call = LaneCall{.rank = host * ViewChangeCluster::kRanksPerHost};
  }
  if (scenario.time != FaultTime::kViewChange) inject_fault(cluster, scenario.fault, is_minority);
  const auto early_host = std::ranges::find(is_minority, true) - is_minority.begin();
  const bool has_early_fault = scenario.time == FaultTime::kViewChange && seed % 2 == 0 && early_host < host_count;
  if (has_early_fault) cluster.hosts[early_host].paused_until = kNever;
  if (scenario.time == FaultTime::kCallStart || has_early_fault) cluster.run_for(ViewChangeCluster::kCallDeadlineNs);
  const Nanoseconds start_time = cluster.now;
  cluster.reset_counters();
  cluster.start_all_hosts();
  if (scenario.time == FaultTime::kViewChange) {
    const auto hop_count =
        (has_early_fault ? 6 : 2) * static_cast<Nanoseconds>(std::bit_width(static_cast<unsigned>(host_count)));
    cluster.run_for(static_cast<Nanoseconds>(random() % (hop_count * ViewChangeCluster::kHopNs)));
    inject_fault(cluster, scenario.fault, is_minority);
  }

  ViewChangeResult result;
  const Nanoseconds end_time = start_time + cluster.get_view_change_timeout();
  Decision expected;
  for (int host = 0; host < host_count; ++host) {
    if (is_minority[host]) continue;
    cluster.run_until_decided(host, end_time);
    if (expected.code != StatusCode::kTimeout) expected = cluster.get_decision(host);
  }
  result.duration_ns = cluster.now - start_time;
  result.max_datagram_count = cluster.get_max_datagram_count();
  for (int host = 0; host < host_count; ++host) {
    const Decision decision = cluster.get_decision(host);
    const bool is_correct = decision.code == StatusCode::kTimeout ? decision == expected : is_minority[host];
    const bool is_silent =
        std::ranges::binary_search(expected.failed_ranks, host * ViewChangeCluster::kRanksPerHost + 1);
    result.violation_count += is_correct ? 0 : 1;
    result.excluded_count += is_silent && !is_minority[host] ? 1 : 0;
  }
  return result;
}

}  // namespace rankscan::protocol
