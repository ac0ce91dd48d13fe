// The rules by which a host counts as slow. Pure functions and values.
//
// All hosts complete the same steps in the same time. So if one is occupied all the time and its peers a fifth of it,
// the job would be about five times as fast without it.
#pragma once

#include <span>

#include "protocol/status/status_messages.hpp"

namespace rankscan::protocol {

struct HostMeasurement {
  HostLoad load;
  std::uint32_t round_trip_us = 0;
  double rank_load = 1;  // See compute_rank_loads.
  std::optional<StageWork> stage_work;
};

struct Slowness {
  SlowCause cause = SlowCause::kCompute;
  double ratio = 0;        // The host's time for the same work or round trip, relative to that of its median peer.
  double slowdown = 0;     // The estimated factor by which that lengthens each step.
  bool is_paused = false;  // The ratio is that of the times in which the hosts run at all.
};

// A host compares itself with this many answers of its peers, of which each observation renews one.
inline constexpr int kPeerAnswerCount = 5;

// True if the host seldom waits for others, so that it may limit the job.
bool is_saturated(const HostLoad& load);

// The ratio is 0 if the host does not limit the job, or if `peers` is empty.
Slowness compare_with_peers(const HostMeasurement& host, std::span<const HostMeasurement> peers);

// Separates lasting slowness from stalls and sampling noise. A greater ratio needs a shorter observation.
class SlownessEvidence {
 public:
  // `has_progress` is true if the job has completed steps since the previous observation.
  void add_observation(Nanoseconds duration_ns, const Slowness& slowness, bool has_progress);

  // Present if the host may be confirmed soon, or has been.
  [[nodiscard]] std::optional<SlowCause> get_suspected_cause() const;
  [[nodiscard]] bool is_confirmed() const;
  // Confirmed, and not by a single long step or a stopped rank, which say nothing about the remaining steps.
  [[nodiscard]] bool is_recurring() const;
  // For how long the least ratio has held, apart from brief interruptions.
  [[nodiscard]] Nanoseconds get_duration() const { return duration_ns_; }
  [[nodiscard]] std::string format_scores() const;

 private:
  struct Level {
    double least_ratio = 0;
    Nanoseconds confirmation_ns = 0;
    Nanoseconds score_ns = 0;
    int progress_count = 0;           // Observations of the ratio with progress, since the score was 0.
    int later_observation_count = 0;  // Observations of the ratio after the first of those.
  };

  // Healthy virtual machines stall for some hundred milliseconds, and their processors differ by up to a factor of 2.
  std::array<Level, 4> levels_{{{6, 1'250'000'000}, {4, 2'250'000'000}, {3, 5'000'000'000}, {2.5, 15'000'000'000}}};
  SlowCause cause_ = SlowCause::kCompute;
  int pause_count_ = 0;  // The latest consecutive observations with Slowness::is_paused.
  Nanoseconds duration_ns_ = 0;
};

}  // namespace rankscan::protocol
