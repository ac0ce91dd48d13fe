#include "protocol/engine/plan_tuner.hpp"

#include <algorithm>
#include <utility>

namespace rankscan::protocol {

PlanTuner::PlanTuner(const TuningSchedule& schedule, int candidate_count) : schedule_(schedule) {
  for (int candidate = 0; candidate < candidate_count; ++candidate) trials_.push_back({candidate});
}

std::uint32_t PlanTuner::find_slowest_candidate() const {
  const auto compute_median = [](const Trial& trial) {
    std::vector<Nanoseconds> sorted = trial.intervals_ns;
    std::ranges::sort(sorted);
    return sorted.empty() ? kNever : sorted[sorted.size() / 2];
  };
  return std::ranges::max_element(trials_, {}, compute_median)->candidate;
}

void PlanTuner::record_step(Nanoseconds now, std::uint32_t agreed_proposal) {
  Trial& trial = trials_[get_trial_index()];
  // The first step of a block still pays for the skew between the ranks that the previous candidate left.
  if (std::exchange(previous_candidate_, trial.candidate) == trial.candidate) {
    trial.intervals_ns.push_back(now - previous_time_);
  }
  previous_time_ = now;
  const auto is_proposed = [&](const Trial& other) { return std::cmp_equal(other.candidate, agreed_proposal); };
  step_count_ = needs_proposal() && std::erase_if(trials_, is_proposed) > 0 ? 0 : step_count_ + 1;
}

}  // namespace rankscan::protocol
