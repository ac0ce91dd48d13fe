// The replay's three functions for rankscan::StepLoop.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "rankscan/affine.hpp"
#include "rankscan/step_loop.hpp"
#include "replay/config.hpp"
#include "replay/input_failure.hpp"
#include "replay/kernel/step_kernel.hpp"

namespace rankscan::replay {

// The carry has one constant map for each book, so the translations of carry·prefix are the books that a rank inherits.
class ReplayRules {
 public:
  // Throws InputError if this rank's input is unusable.
  ReplayRules(const ReplayConfig& config, int rank, int rank_count);

  [[nodiscard]] const EventSource& get_source() const noexcept { return kernel_.get_source(); }
  [[nodiscard]] EventSource& get_source() noexcept { return kernel_.get_source(); }

  // Collective. Throws rankscan::Error.
  StepLoopSummary run_loop(Communicator& communicator, StepLoopOptions options, InputFailureHandler& input_handler);

  // A step's parameters: the books whose absolute position exceeds the limit at its start, in ascending order.
  using SurchargedBooks = std::vector<std::uint32_t>;

  // Applies a step in a job of one rank, with bounded memory. Passes the records to `on_records`, and returns their
  // digest.
  std::uint64_t visit_step_records(std::uint64_t step, std::span<AffineMap> carry,
                                   const std::function<void(std::span<const Record>)>& on_records);

 private:
  // All that the parameters depend on, beside the carry.
  struct SurchargeRule {
    std::int64_t position_limit = 0;
    std::uint64_t book_count = 0;  // 0 without a surcharge.

    [[nodiscard]] SurchargedBooks find_books(std::span<const AffineMap> carry) const;
  };

  [[nodiscard]] SurchargeRule make_surcharge_rule() const noexcept {
    return {surcharge_.position_limit, surcharge_.is_enabled() ? get_source().get_book_count() : 0};
  }
  // `Maps` is a span or a SparseView.
  template <typename Maps>
  StepLoopSummary run_loop_on(Communicator& communicator, StepLoopOptions options, InputFailureHandler& input_handler);
  template <typename Maps>
  void apply_events(EventRange range, const SurchargedBooks& books, Maps state, StepOutput& output);
  std::span<const FeeRate> get_fee_rates(const SurchargedBooks& books);

  StepKernel kernel_;
  Partition partition_;
  std::uint64_t rank_;
  Surcharge surcharge_;
  FeeRate base_rate_;
  SurchargedBooks surcharged_books_;  // The latest nonempty argument of get_fee_rates.
  std::vector<FeeRate> book_rates_;   // Its result.
  std::vector<Record> records_;
  std::vector<std::byte> runs_;
  std::vector<std::byte> extent_;
};

}  // namespace rankscan::replay
