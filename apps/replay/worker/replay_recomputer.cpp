#include "replay/worker/replay_recomputer.hpp"

#include <optional>
#include <utility>

#include "replay/replay_rules.hpp"

namespace rankscan::replay {
namespace {

class ReplayRecomputer final : public OutputRecomputer {
 public:
  ReplayRecomputer(ReplayConfig config, int own_rank, int rank_count)
      : config_(std::move(config)), own_rank_(own_rank), rank_count_(rank_count) {}

  StepProgram::Parameters get_parameters(std::uint64_t /*step*/, std::span<const std::byte> carry) override {
    return std::make_shared<const ReplayRules::SurchargedBooks>(get_rules().find_surcharged_books(
        {reinterpret_cast<const AffineMap*>(carry.data()), carry.size() / sizeof(AffineMap)}));
  }

  void select_steps(int rank, std::uint64_t first_step, std::uint64_t end_step) override {
    get_rules().get_source().select_steps(config_.step_count, rank_count_, rank, first_step, end_step);
  }

  void apply(int rank, std::uint64_t step, const void* parameters, std::span<std::byte> state,
             StepOutput& output) override {
    get_rules().apply_step(step, rank, *static_cast<const ReplayRules::SurchargedBooks*>(parameters),
                           std::span(reinterpret_cast<AffineMap*>(state.data()), state.size() / sizeof(AffineMap)),
                           output);
  }

 private:
  ReplayRules& get_rules() { return rules_ ? *rules_ : rules_.emplace(config_, own_rank_, rank_count_); }

  ReplayConfig config_;
  int own_rank_;
  int rank_count_;
  std::optional<ReplayRules> rules_;  // The loop's thread has its own.
};

}  // namespace

std::shared_ptr<OutputRecomputer> make_replay_recomputer(const ReplayConfig& config, int rank, int rank_count) {
  return std::make_shared<ReplayRecomputer>(config, rank, rank_count);
}

}  // namespace rankscan::replay
