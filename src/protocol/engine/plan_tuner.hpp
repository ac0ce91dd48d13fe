// Chooses among plans that give the same bits, by the times of the calls that use them. See journal/plan-tuning.md.
//
// The candidates take turns in blocks of steps, so that a drift of the network affects them equally. At the end of a
// stage, one rank proposes the slowest, a step's messages carry its proposal to all ranks, and all remove it. The
// schedule depends only on the step count and on these proposals, so all ranks run the same candidate in every step.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/epoch_config.hpp"

namespace rankscan::protocol {

class PlanTuner {
 public:
  PlanTuner(const TuningSchedule& schedule, int candidate_count);

  // The candidate of the next step.
  [[nodiscard]] int get_candidate() const { return trials_[get_trial_index()].candidate; }
  [[nodiscard]] bool is_finished() const { return trials_.size() == 1; }
  // The next step must agree on a proposal.
  [[nodiscard]] bool needs_proposal() const { return step_count_ >= schedule_.stage_step_count; }
  // The candidate with the greatest median time on this rank.
  [[nodiscard]] std::uint32_t find_slowest_candidate() const;

  // The step has ended at `now`. If it needed a proposal and `agreed_proposal` is no candidate, the next step needs
  // one.
  void record_step(Nanoseconds now, std::uint32_t agreed_proposal);

 private:
  struct Trial {
    int candidate = 0;
    // From the end of one step to that of the next. The time inside a call would depend on the rank's role in the plan.
    std::vector<Nanoseconds> intervals_ns;
  };

  [[nodiscard]] std::size_t get_trial_index() const {
    return step_count_ / schedule_.block_step_count % trials_.size();
  }

  TuningSchedule schedule_;
  std::vector<Trial> trials_;
  std::uint32_t step_count_ = 0;  // In this stage.
  int previous_candidate_ = -1;
  Nanoseconds previous_time_ = 0;
};

}  // namespace rankscan::protocol
