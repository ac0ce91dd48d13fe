// The division of the ordered events into steps, and of a step's events among the ranks.
#pragma once

#include <cstdint>

namespace rankscan::replay {

// Byte offsets of records fit 63 bits, and a rank keeps 4 bytes of timing for each step.
inline constexpr std::uint64_t kMaxEventCount = std::uint64_t{1} << 48U;
inline constexpr std::uint64_t kMaxStepCount = std::uint64_t{1} << 24U;

struct EventRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// The ranges of all (step, rank) pairs, in that order, cover [0, event_count) exactly once.
struct Partition {
  std::uint64_t event_count = 0;
  std::uint64_t step_count = 1;
  std::uint64_t rank_count = 1;
  // If set, a quarter of the ranks are idle in each step and one in 16 has four times the mean load.
  bool is_uneven = false;

  [[nodiscard]] EventRange get_range(std::uint64_t step, std::uint64_t rank) const noexcept;
  // The first event of `step`, which may be step_count.
  [[nodiscard]] std::uint64_t get_step_begin(std::uint64_t step) const noexcept;
  // Requires event_index < event_count.
  [[nodiscard]] std::uint64_t find_step(std::uint64_t event_index) const noexcept;
};

// Steps of about 150,000 events, for results that depend on the steps and must not depend on the job.
[[nodiscard]] std::uint64_t get_standard_step_count(std::uint64_t event_count) noexcept;

// The standard steps, or more of them if a rank would otherwise get over 4,096 events in a step.
// With more than 256 books a rank gets at least one event for each book, since it scans a map for each in every step.
[[nodiscard]] std::uint64_t choose_step_count(std::uint64_t event_count, std::uint64_t rank_count,
                                              std::uint64_t book_count = 0) noexcept;

}  // namespace rankscan::replay
