#include "replay/replay_rules.hpp"

#include <utility>

namespace rankscan::replay {

ReplayRules::ReplayRules(const ReplayConfig& config, int rank, int rank_count)
    : kernel_(config.input),
      partition_(kernel_.get_source().select_rank(config.step_count, rank_count, rank)),
      rank_(rank),
      surcharge_(config.surcharge),
      base_rates_(get_source().get_book_count(), config.input.fee_rate) {}

StepLoopSummary ReplayRules::run_loop(Communicator& communicator, StepLoopOptions options) {
  std::vector<AffineMap> initial;
  load_initial_value({.books = get_source().get_opening_books()}, initial);
  // A map's coefficients have 64 bits, so a rank's map can overflow although its books do not.
  options.is_in_place = true;
  auto get_parameters = [this](std::uint64_t /*step*/, std::span<const AffineMap> carry) {
    return find_surcharged_books(carry);
  };
  auto fold = [this](std::uint64_t step, const SurchargedBooks& books, std::span<AffineMap> maps) {
    kernel_.fold_events(partition_.get_range(step, rank_), get_fee_rates(books), maps);
  };
  auto apply = [this](std::uint64_t step, const SurchargedBooks& books, std::span<AffineMap> state,
                      StepOutput& output) { apply_step(step, rank_, books, state, output); };
  return StepLoop(communicator, make_affine_operator(), std::move(options))
      .run(std::move(initial), get_parameters, fold, apply);
}

[[gnu::hot]] ReplayRules::SurchargedBooks ReplayRules::find_surcharged_books(std::span<const AffineMap> carry) const {
  SurchargedBooks books;
  if (!surcharge_.is_enabled()) {
    return books;
  }
  for (std::uint32_t book = 0; book < base_rates_.size(); ++book) {
    const Int128 position = carry[book].translation[kPosition];
    if (position > surcharge_.position_limit || position < -surcharge_.position_limit) {
      books.push_back(book);
    }
  }
  return books;
}

[[gnu::hot]] std::span<const FeeRate> ReplayRules::get_fee_rates(const SurchargedBooks& books) {
  if (books.empty()) {
    return base_rates_;
  }
  surcharged_rates_ = base_rates_;
  for (const std::uint32_t book : books) {
    surcharged_rates_[book].numerator += surcharge_.rate.numerator;
  }
  return surcharged_rates_;
}

[[gnu::hot]] void ReplayRules::apply_step(std::uint64_t step, std::uint64_t rank, const SurchargedBooks& books,
                                          std::span<AffineMap> state, StepOutput& output) {
  records_.clear();
  output.add_to_digest(kernel_.replay_events(partition_.get_range(step, rank), get_fee_rates(books), state,
                                             output.is_stored() ? &records_ : nullptr));
  output.append_bytes(std::as_bytes(std::span(records_)));
}

}  // namespace rankscan::replay
