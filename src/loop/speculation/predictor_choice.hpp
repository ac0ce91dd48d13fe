// Chooses how later steps are predicted after a misprediction: from carries that include the totals of discarded scans,
// or from carries that omit them.
//
// Those totals are good estimates if the parameters hardly affect the values that they are derived from. Under true
// feedback they predict changes that never happen. Both predictors are therefore scored on steps where they disagree.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "rankscan/step_program.hpp"

namespace rankscan::loop {

class PredictorChoice {
 public:
  struct Disagreement {
    std::uint64_t step = 0;
    StepProgram::Parameters with_discarded_totals;
    StepProgram::Parameters without_discarded_totals;
  };

  [[nodiscard]] bool uses_discarded_totals() const noexcept { return score_ >= 0; }
  [[nodiscard]] bool needs_disagreement() const noexcept { return !disagreement_; }
  void set_disagreement(Disagreement disagreement) { disagreement_ = std::move(disagreement); }

  // `is_true(parameters)` compares its argument with the true parameters of `step`.
  void score_predictions(std::uint64_t step, const auto& is_true) {
    if (!disagreement_ || step < disagreement_->step) return;
    if (step == disagreement_->step) {
      if (is_true(disagreement_->with_discarded_totals)) score_ = std::min(score_ + 1, kMaxScore);
      if (is_true(disagreement_->without_discarded_totals)) score_ = std::max(score_ - 1, -kMaxScore);
    }
    disagreement_.reset();
  }

 private:
  // The choice follows a change of the program's behavior after this many disagreements.
  static constexpr int kMaxScore = 4;

  int score_ = 0;
  std::optional<Disagreement> disagreement_;
};

}  // namespace rankscan::loop
