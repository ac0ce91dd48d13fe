#include "replay/replay_rules.hpp"

#include <algorithm>
#include <utility>
#include <variant>

#include "replay/output/record_codec.hpp"

namespace rankscan::replay {
namespace {

// Up to this count a core touches most books in each step, and only dense states let a host log those of its neighbour.
constexpr std::size_t kMaxDenseBookCount = 256;

}  // namespace

ReplayRules::ReplayRules(const ReplayConfig& config, int rank, int rank_count)
    : kernel_(config.input),
      partition_(kernel_.get_source().select_rank(config.step_count, rank_count, rank)),
      rank_(rank),
      surcharge_(config.surcharge),
      base_rate_(config.input.fee_rate) {}

StepLoopSummary ReplayRules::run_loop(Communicator& communicator, StepLoopOptions options,
                                      InputFailureHandler& input_handler) {
  if (get_source().get_book_count() <= kMaxDenseBookCount) {
    return run_loop_on<std::span<AffineMap>>(communicator, std::move(options), input_handler);
  }
  return run_loop_on<SparseView<AffineMap>>(communicator, std::move(options), input_handler);
}

template <typename Maps>
StepLoopSummary ReplayRules::run_loop_on(Communicator& communicator, StepLoopOptions options,
                                         InputFailureHandler& input_handler) {
  std::vector<AffineMap> initial;
  load_initial_value({.books = get_source().get_opening_books()}, initial);
  // A map's coefficients have 64 bits, so a rank's map can overflow although its books do not.
  options.is_in_place = true;
  options.has_uniform_parameters = true;
  auto fold = [&](std::uint64_t step, const SurchargedBooks& books, Maps maps) {
    input_handler.run_guarded(
        step, [&] { kernel_.fold_events(partition_.get_range(step, rank_), get_fee_rates(books), maps); });
  };
  auto apply = [&](std::uint64_t step, const SurchargedBooks& books, Maps state, StepOutput& output) {
    input_handler.run_guarded(step, [&] { apply_events(partition_.get_range(step, rank_), books, state, output); });
    input_handler.record_applied_step(step);
  };
  StepLoop loop(communicator, make_affine_operator(), std::move(options));
  const auto get_parameters = [rule = make_surcharge_rule()](std::uint64_t /*step*/, std::span<const AffineMap> carry) {
    return rule.find_books(carry);
  };
  if (surcharge_.is_enabled()) return loop.run(std::move(initial), get_parameters, fold, apply);
  // A sparse loop chains its batches only if the type of its parameters is empty.
  return loop.run(
      std::move(initial), [](std::uint64_t /*step*/, std::span<const AffineMap> /*carry*/) { return std::monostate(); },
      [&](std::uint64_t step, std::monostate /*parameters*/, Maps maps) { fold(step, {}, maps); },
      [&](std::uint64_t step, std::monostate /*parameters*/, Maps state, StepOutput& output) {
        apply(step, {}, state, output);
      });
}

[[gnu::hot]] ReplayRules::SurchargedBooks ReplayRules::SurchargeRule::find_books(
    std::span<const AffineMap> carry) const {
  SurchargedBooks books;
  for (std::uint32_t book = 0; book < book_count; ++book) {
    const Int128 position = carry[book].translation[kPosition];
    if (position > position_limit || position < -position_limit) {
      books.push_back(book);
    }
  }
  return books;
}

[[gnu::hot]] std::span<const FeeRate> ReplayRules::get_fee_rates(const SurchargedBooks& books) {
  if (books.empty()) {
    return {&base_rate_, 1};
  }
  if (books != surcharged_books_) {
    book_rates_.resize(get_source().get_book_count(), base_rate_);
    for (const std::uint32_t book : surcharged_books_) book_rates_[book] = base_rate_;
    surcharged_books_ = books;
    for (const std::uint32_t book : books) book_rates_[book].numerator += surcharge_.rate.numerator;
  }
  return book_rates_;
}

template <typename Maps>
[[gnu::hot]] void ReplayRules::apply_events(EventRange range, const SurchargedBooks& books, Maps state,
                                            StepOutput& output) {
  const bool is_stored = output.is_stored();
  const auto first_offset = static_cast<std::uint64_t>(state[kRecordCounter].counter);
  records_.clear();
  output.add_to_digest(kernel_.replay_events(range, get_fee_rates(books), state, is_stored ? &records_ : nullptr));
  if (!is_stored) return;
  runs_.clear();
  for (EventRange rest = range; rest.begin < rest.end;) {
    const std::span<const Event> events = get_source().read_events(rest);
    append_event_run(events, runs_);
    rest.begin += events.size();
  }
  encode_records({range.begin, first_offset, base_rate_}, runs_, records_, extent_);
  output.append_bytes(extent_);
}

std::uint64_t ReplayRules::visit_step_records(std::uint64_t step, std::span<AffineMap> carry,
                                              const std::function<void(std::span<const Record>)>& on_records) {
  constexpr std::uint64_t kChunkEventCount = 4096;
  const std::span<const FeeRate> fee_rates = get_fee_rates(make_surcharge_rule().find_books(carry));
  std::uint64_t digest = 0;
  for (auto [begin, end] = partition_.get_range(step, rank_); begin < end; begin += kChunkEventCount) {
    records_.clear();
    digest += kernel_.replay_events({begin, std::min(begin + kChunkEventCount, end)}, fee_rates, carry, &records_);
    on_records(records_);
  }
  return digest;
}

}  // namespace rankscan::replay
