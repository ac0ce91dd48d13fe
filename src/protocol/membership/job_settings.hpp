// The settings that must be equal on all hosts of a job.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <tuple>

#include "base/field_codec.hpp"
#include "base/job_scale.hpp"
#include "context/relocation.hpp"
#include "protocol/epoch_config.hpp"

namespace rankscan::protocol {

inline constexpr Nanoseconds kDefaultTakeoverAfterNs = 2'000'000'000;

// The least silence that a job of `host_count` hosts takes for a loss, unless the user has set a duration.
//
// Healthy machines of a shared cluster are silent for up to 0.2 s, and a job must tolerate a pause of 0.2 s more. The
// load of a large job begins at once, and no earlier delay predicts it.
constexpr Nanoseconds compute_min_suspicion_timeout(std::size_t host_count) {
  constexpr Nanoseconds kSmallJobTimeoutNs = 440'000'000;
  constexpr Nanoseconds kMaxTimeoutNs = 8'000'000'000;
  return std::min(kSmallJobTimeoutNs + compute_extra_delay(host_count), kMaxTimeoutNs);
}

struct JobSettings {
  int rank_count = 1;
  int host_count = 0;  // At the start of the job. 0 under a foreign launcher.
  plan::PlanSettings plan;
  bool is_flat = false;
  Nanoseconds timeout_ns = 0;
  // A host that joins a running job inherits the remaining settings.
  Nanoseconds takeover_after_ns = kNever;
  bool should_evict_slow_hosts = true;  // False for --evict-slow-hosts never.
  bool needs_node_majority = false;     // The hosts with ranks must always include a majority of the node ranks.
  bool has_default_takeover = false;    // --takeover-after is not given.
  bool is_takeover_automatic = false;   // --takeover-after is `auto`.
  bool has_default_timeout = false;     // Neither --timeout nor ConnectOptions::timeout is given.

  [[nodiscard]] bool moves_ranks_by_default(Relocation relocation) const {
    return has_default_takeover && relocation == Relocation::kAllowed;
  }
  // A suspected host loses its ranks without the takeover delay.
  [[nodiscard]] bool has_automatic_takeover(Relocation relocation) const {
    return is_takeover_automatic || moves_ranks_by_default(relocation);
  }
  // kNever if survivors get no ranks.
  [[nodiscard]] Nanoseconds get_takeover_delay(Relocation relocation) const {
    return moves_ranks_by_default(relocation) ? kDefaultTakeoverAfterNs : takeover_after_ns;
  }
  bool operator==(const JobSettings&) const = default;
  static auto get_fields(auto& self) {
    // A copy of the whole PlanSettings would include its uninitialized padding.
    auto& [algorithm, agreement, max_ports, radix, lane_shape, lane_radix, segment_bytes, parenthesisation] = self.plan;
    return std::tuple_cat(
        std::tie(self.rank_count, self.host_count, algorithm, agreement, max_ports, radix, lane_shape, lane_radix,
                 segment_bytes, parenthesisation, self.is_flat, self.timeout_ns, self.takeover_after_ns),
        std::tuple(mark_added_in<2>(pack_flags(self.should_evict_slow_hosts, self.needs_node_majority,
                                               self.has_default_takeover, self.is_takeover_automatic,
                                               self.has_default_timeout))));
  }
};

// Returns `settings` with the rules of `job` for moving ranks.
JobSettings inherit_placement_settings(JobSettings settings, const JobSettings& job);

// How long a finished host stays for the others. It covers their last call's timeout, and the agreement on its failure.
Nanoseconds get_linger_time(const JobSettings& settings);

// Names the first setting that differs and both values, or returns nullopt.
std::optional<std::string> describe_difference(const JobSettings& first, const std::string& first_owner,
                                               const JobSettings& second, const std::string& second_owner);

}  // namespace rankscan::protocol
