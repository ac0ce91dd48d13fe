// The replay's three functions for rankscan::StepLoop.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "rankscan/affine.hpp"
#include "rankscan/step_loop.hpp"
#include "replay/config.hpp"
#include "replay/input_failure.hpp"
#include "replay/kernel/step_kernel.hpp"
#include "replay/output/extent_writer.hpp"
#include "replay/state_samples.hpp"

namespace rankscan::replay {

// The carry has one constant map for each book, so the translations of carry·prefix are the books that a partition
// inherits.
class ReplayRules {
 public:
  // Throws InputError if the input is unusable.
  ReplayRules(const InputConfig& input, const Surcharge& surcharge);

  [[nodiscard]] const EventSource& get_source() const noexcept { return kernel_.get_source(); }
  [[nodiscard]] EventSource& get_source() noexcept { return kernel_.get_source(); }

  // Collective. `options` has the step and partition counts, and the event set if there is one. While `samples` has a
  // value, it gets this rank's; only on_start may give it one. Throws rankscan::Error.
  StepLoopSummary run_loop(Communicator& communicator, StepLoopOptions options, InputFailureHandler& input_handler,
                           std::optional<StateSamples>& samples);

  // Applies all events of a step, with bounded memory. Passes the records to `on_records`, and returns their digest.
  std::uint64_t visit_step_records(EventRange events, std::span<AffineMap> carry,
                                   const std::function<void(std::span<const Record>)>& on_records);

 private:
  // A step's parameters: the books whose absolute position exceeds the limit at its start, in ascending order.
  using SurchargedBooks = std::vector<std::uint32_t>;

  // `Maps` is a span or a SparseView.
  template <typename Maps, typename GetParameters>
  StepLoopSummary run_loop_on(Communicator& communicator, StepLoopOptions options, InputFailureHandler& input_handler,
                              std::optional<StateSamples>& samples, const GetParameters& get_parameters);
  template <typename Maps>
  [[nodiscard]] SequentialState copy_state(std::span<const std::uint32_t> surcharged_books, Maps state) const;
  template <typename Maps>
  void store_events(const ExtentEvents& extent, std::span<const FeeRate> fee_rates, Maps state, StepOutput& output);
  [[nodiscard]] SurchargedBooks find_surcharged_books(std::span<const AffineMap> carry) const;
  std::span<const FeeRate> get_fee_rates(std::span<const std::uint32_t> surcharged_books);

  StepKernel kernel_;
  std::string cache_path_;
  Surcharge surcharge_;
  FeeRate base_rate_;
  SurchargedBooks surcharged_books_;  // The latest nonempty argument of get_fee_rates.
  std::vector<FeeRate> book_rates_;   // Its result.
  std::vector<Record> records_;
  ExtentWriter extent_writer_;
};

}  // namespace rankscan::replay
