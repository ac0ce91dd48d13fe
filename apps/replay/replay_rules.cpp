#include "replay/replay_rules.hpp"

#include <algorithm>
#include <utility>

#include "replay/hash.hpp"
#include "replay/host_cache.hpp"

namespace rankscan::replay {
namespace {

// Up to this count a core touches most books in each step, so dense vectors are faster.
constexpr std::size_t kMaxDenseBookCount = 256;
static_assert(kMaxDenseBookCount >= kMaxListedBookCount);

// The parameters without a position limit. Their type shows the loop that they are constant.
struct NoSurcharge {
  friend bool operator==(NoSurcharge, NoSurcharge) = default;
};

std::span<const std::uint32_t> list_books(NoSurcharge /*parameters*/) { return {}; }
std::span<const std::uint32_t> list_books(const std::vector<std::uint32_t>& parameters) { return parameters; }

}  // namespace

ReplayRules::ReplayRules(const InputConfig& input, const Surcharge& surcharge)
    : kernel_(input), cache_path_(input.cache_path), surcharge_(surcharge), base_rate_(input.fee_rate) {}

StepLoopSummary ReplayRules::run_loop(Communicator& communicator, StepLoopOptions options,
                                      InputFailureHandler& input_handler, std::optional<StateSamples>& samples) {
  get_source().select_rank(options.step_count, communicator.size(), communicator.rank());
  options.on_start = [&, on_start = std::move(options.on_start)](std::uint64_t first_step) {
    if (on_start) on_start(first_step);
    if (samples && samples->get_boundaries() != nullptr) samples->get_boundaries()->find_own_boundary(communicator);
  };
  const auto run_with = [&](const auto& get_parameters) {
    return get_source().get_book_count() <= kMaxDenseBookCount
               ? run_loop_on<std::span<AffineMap>>(communicator, options, input_handler, samples, get_parameters)
               : run_loop_on<SparseView<AffineMap>>(communicator, options, input_handler, samples, get_parameters);
  };
  if (!surcharge_.is_enabled()) {
    return run_with([](std::uint64_t /*step*/, std::span<const AffineMap> /*carry*/) { return NoSurcharge(); });
  }
  return run_with(
      [this](std::uint64_t /*step*/, std::span<const AffineMap> carry) { return find_surcharged_books(carry); });
}

template <typename Maps, typename GetParameters>
StepLoopSummary ReplayRules::run_loop_on(Communicator& communicator, StepLoopOptions options,
                                         InputFailureHandler& input_handler, std::optional<StateSamples>& samples,
                                         const GetParameters& get_parameters) {
  using Parameters = std::invoke_result_t<GetParameters, std::uint64_t, std::span<const AffineMap>>;
  const std::uint64_t initial_key = hash_object(get_source().get_fingerprint(), get_source().get_book_count());
  const SharedArray<AffineMap> initial = load_cached_array<AffineMap>(cache_path_, initial_key, [this] {
    std::vector<AffineMap> maps;
    load_initial_value({.books = get_source().get_opening_books()}, maps);
    return maps;
  });
  // A map's coefficients have 64 bits, so a partition's map can overflow although its books do not.
  options.is_in_place = true;
  options.has_uniform_parameters = true;
  const Partition partition = get_source().make_partition(options.step_count, options.partition_count);
  const auto select_events = [this, partition, has_cells = options.input.has_value()](const StepContext& context) {
    const EventRange range = partition.get_range(context.step, context.partition);
    if (has_cells) get_source().select_cell(context.input, range);
    return range;
  };
  const auto needs_state = [&](const StepContext& context) {
    return samples && samples->needs_state(context.step, context.partition);
  };
  auto fold = [&](const StepContext& context, const Parameters& parameters, Maps maps) {
    // With a SparseView, `apply` can read only the books that `fold` has touched.
    if (std::is_same_v<Maps, SparseView<AffineMap>> && needs_state(context)) std::ignore = copy_state({}, maps);
    input_handler.run_guarded(context.step, [&] {
      kernel_.fold_events(select_events(context), get_fee_rates(list_books(parameters)), maps);
    });
  };
  auto apply = [&](const StepContext& context, const Parameters& parameters, Maps state, StepOutput& output) {
    if (needs_state(context)) {
      samples->add_state(context.step, context.partition, copy_state(list_books(parameters), state));
    }
    input_handler.run_guarded(context.step, [&] {
      const EventRange range = select_events(context);
      const std::span<const FeeRate> fee_rates = get_fee_rates(list_books(parameters));
      if (!output.is_stored()) return output.add_to_digest(kernel_.replay_events(range, fee_rates, state, nullptr));
      store_events(find_extent_events(partition, context, range, output.get_group()), fee_rates, state, output);
    });
    input_handler.record_applied_step(context.step);
  };
  return StepLoop(communicator, make_affine_operator(), std::move(options))
      .run_from(initial.elements, get_parameters, fold, apply);
}

template <typename Maps>
[[gnu::cold]] SequentialState ReplayRules::copy_state(std::span<const std::uint32_t> surcharged_books,
                                                      Maps state) const {
  const std::size_t book_count = get_source().get_book_count();
  SequentialState copy{{.record_count = static_cast<std::uint64_t>(state[kRecordCounter].counter)},
                       std::vector<bool>(book_count)};
  copy.snapshot.books.reserve(book_count);
  for (std::size_t book = 0; book < book_count; ++book) copy.snapshot.books.push_back(state[book].translation);
  for (const std::uint32_t book : surcharged_books) copy.is_surcharged[book] = true;
  return copy;
}

[[gnu::hot]] ReplayRules::SurchargedBooks ReplayRules::find_surcharged_books(std::span<const AffineMap> carry) const {
  SurchargedBooks books;
  const std::size_t book_count = surcharge_.is_enabled() ? get_source().get_book_count() : 0;
  for (std::uint32_t book = 0; book < book_count; ++book) {
    const Int128 position = carry[book].translation[kPosition];
    if (position > surcharge_.position_limit || position < -surcharge_.position_limit) {
      books.push_back(book);
    }
  }
  return books;
}

[[gnu::hot]] std::span<const FeeRate> ReplayRules::get_fee_rates(std::span<const std::uint32_t> surcharged_books) {
  if (surcharged_books.empty()) {
    return {&base_rate_, 1};
  }
  if (!std::ranges::equal(surcharged_books, surcharged_books_)) {
    book_rates_.resize(get_source().get_book_count(), base_rate_);
    for (const std::uint32_t book : surcharged_books_) book_rates_[book] = base_rate_;
    surcharged_books_.assign(surcharged_books.begin(), surcharged_books.end());
    for (const std::uint32_t book : surcharged_books) book_rates_[book].numerator += surcharge_.rate.numerator;
  }
  return book_rates_;
}

template <typename Maps>
[[gnu::hot]] void ReplayRules::store_events(const ExtentEvents& extent, std::span<const FeeRate> fee_rates, Maps state,
                                            StepOutput& output) {
  extent_writer_.begin_extent(get_source(), extent, base_rate_, fee_rates, state);
  const std::uint64_t digest = kernel_.replay_events(extent.events, fee_rates, state, nullptr);
  output.add_to_digest(digest);
  extent_writer_.end_extent(get_source(), state[kRecordCounter].counter, digest, output);
}

std::uint64_t ReplayRules::visit_step_records(EventRange events, std::span<AffineMap> carry,
                                              const std::function<void(std::span<const Record>)>& on_records) {
  constexpr std::uint64_t kChunkEventCount = 4096;
  const std::span<const FeeRate> fee_rates = get_fee_rates(find_surcharged_books(carry));
  std::uint64_t digest = 0;
  for (auto [begin, end] = events; begin < end; begin += kChunkEventCount) {
    records_.clear();
    digest += kernel_.replay_events({begin, std::min(begin + kChunkEventCount, end)}, fee_rates, carry, &records_);
    on_records(records_);
  }
  return digest;
}

}  // namespace rankscan::replay
