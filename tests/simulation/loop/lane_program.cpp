#include "simulation/loop/lane_program.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "base/assert.hpp"
#include "simulation/workload.hpp"

namespace rankscan::simulation {
namespace {

using detail::BatchScope;
using detail::TurnOrder;

std::span<const std::byte> get_bytes(const Vector& vector) { return std::as_bytes(std::span(vector)); }

Element combine_elements(const Element& lower, const Element& upper) {
  return {lower.scale * upper.scale, lower.offset * upper.scale + upper.offset};
}

Element make_carry(std::size_t batch) { return {2 * batch + 3, batch + 1}; }

// The report of an element is the carry after it.
class ElementChain final : public detail::BatchChain {
 public:
  ElementChain(std::size_t batch, const std::size_t& read_count) : batch_(batch), read_count_(read_count) {}

 private:
  static std::span<const Element> get_totals(const Slice& slice) {
    return {reinterpret_cast<const Element*>(slice.totals), slice.element_count};
  }
  void summarize_slice(const Slice& slice, std::byte* summary) override {
    const std::span<const Element> totals = get_totals(slice);
    new (summary) Element(std::accumulate(totals.begin() + 1, totals.end(), totals.front(), combine_elements));
  }
  [[nodiscard]] bool has_carry() const noexcept override { return read_count_ == batch_; }
  void resolve_slice(const Slice& slice, const std::byte* preceding, std::byte* carries, std::byte* reports) override {
    RANKSCAN_ASSERT(has_carry() && (preceding == nullptr) == (slice.first_element == 0));
    Element carry = make_carry(batch_);
    if (preceding != nullptr) carry = combine_elements(carry, *reinterpret_cast<const Element*>(preceding));
    for (std::size_t index = 0; index < slice.element_count; ++index) {
      reinterpret_cast<Element*>(carries)[index] = carry;
      reinterpret_cast<Element*>(reports)[index] = carry = combine_elements(carry, get_totals(slice)[index]);
    }
  }
  void restrict_prefixes(const std::byte* prefixes, const std::byte* /*inputs*/, std::byte* results,
                         std::size_t element_count) const override {
    std::copy_n(prefixes, element_count * sizeof(Element), results);
  }

  std::size_t batch_;
  const std::size_t& read_count_;
};

class LaneProgram {
 public:
  LaneProgram(Communicator& communicator, const LaneProgramSpec& spec, const std::function<void()>& on_work)
      : communicator_(communicator),
        lane_(communicator),
        spec_(spec),
        on_work_(on_work),
        context_{.on_application = [this](const Element&) { on_work_(); }},
        first_rank_(communicator.rank() - lane_.get_geometry().rank_index) {}

  LaneProgramOutcome run_batches() {
    try {
      for (std::size_t batch = 0; batch < spec_.batches.size(); ++batch) run_turn(batch);
      read_values(spec_.batches.size());
      requests_.push_back(communicator_.start_barrier());
      requests_.back().wait().throw_if_failed();
    } catch (const Error& error) {
      outcome_.status = error.status();
    }
    for (Request& request : requests_) outcome_.committed_call_count += request.wait().ok() ? 1 : 0;
    return outcome_;
  }

 private:
  void run_turn(std::size_t batch) {
    const LaneBatchSpec& spec = spec_.batches[batch];
    if (!lane_.is_leader()) lane_.wait_for_turn(spec.order).throw_if_failed();
    const bool follows_fence = batch != 0 && spec_.batches[batch - 1].concurrency == 1;
    read_values(batch + 1 - std::min<std::size_t>(follows_fence ? 1 : spec.concurrency, batch + 1));
    on_work_();
    if (communicator_.rank() == spec_.failing_rank && batch + 1 == spec_.batches.size()) {
      communicator_.fail_call({StatusCode::kInvalidArgument, "failure in a turn"}).throw_if_failed();
    }
    if (spec.scope == BatchScope::kLane) fold_input(batch);
    if (!lane_.is_leader()) start_batch(batch);
    lane_.advance_calls();
    on_work_();
    lane_.pass_turn(spec.order);
    if (!lane_.is_leader()) return;
    lane_.wait_for_followers().throw_if_failed();
    start_batch(batch);
  }

  // In a sequential turn all ranks fold onto the first vector of the lane's memory. Otherwise each has its own.
  void fold_input(std::size_t batch) {
    const int rank_index = lane_.get_geometry().rank_index;
    const bool is_sequential = spec_.batches[batch].order == TurnOrder::kSequential;
    const std::span<Element> shared = get_shared_vector(batch, is_sequential ? 0 : rank_index);
    Vector input = combine_inputs(batch, communicator_.rank(), communicator_.rank() + 1);
    if (is_sequential && rank_index != 0) input = combine_vectors(shared, input);
    on_work_();
    std::ranges::copy(input, shared.begin());
  }

  void start_batch(std::size_t batch) {
    const LaneBatchSpec& spec = spec_.batches[batch];
    const InputWriter write_input = [&](std::span<std::byte> slot) {
      Vector input;
      if (spec.scope == BatchScope::kLedRanks) {
        input = combine_inputs(batch, communicator_.rank(), communicator_.rank() + 1);
      } else if (lane_.is_leader()) {
        const int vector_count = spec.order == TurnOrder::kSequential ? 1 : lane_.get_geometry().rank_count;
        for (int index = 0; index < vector_count; ++index)
          input = combine_vectors(input, get_shared_vector(batch, index));
      }
      std::ranges::copy(get_bytes(input), slot.begin());
    };
    const Batch call{
        .operation = make_operator_view({}, context_), .count = spec.count, .concurrency = spec.concurrency};
    const detail::BatchPlanning planning{spec.chaining};
    if (spec.chaining != detail::Chaining::kNone && lane_.should_chain(call, spec.scope, planning)) {
      ++outcome_.chained_batch_count;
      ElementChain& chain = chains_.try_emplace(batch, batch, read_count_).first->second;
      requests_.push_back(lane_.start_batch(call, spec.scope, write_input, planning, &chain));
    } else {
      requests_.push_back(lane_.start_batch(call, spec.scope, write_input));
    }
  }

  void read_values(std::size_t end_batch) {
    for (; read_count_ < end_batch; ++read_count_) {
      const Provisional value = requests_[read_count_].wait_provisional();
      value.status.throw_if_failed();
      const bool is_lane_batch = spec_.batches[read_count_].scope == BatchScope::kLane;
      check_value("total", value.total, communicator_.size());
      check_value("prefix", value.prefix, is_lane_batch ? first_rank_ : communicator_.rank());
      for (int index = 0; !is_lane_batch && lane_.is_leader() && index < lane_.get_geometry().rank_count; ++index) {
        check_value("rank prefix", lane_.get_rank_prefix(requests_[read_count_], index), first_rank_ + index);
      }
    }
  }

  void check_value(const char* name, std::span<const std::byte> value, int end_rank) {
    Vector expected = combine_inputs(read_count_, 0, end_rank);
    if (chains_.contains(read_count_)) {
      Vector carries = combine_inputs(read_count_, 0, communicator_.size());
      Element carry = make_carry(read_count_);
      for (Element& element : carries) element = std::exchange(carry, combine_elements(carry, element));
      expected = expected.empty() ? carries : combine_vectors(carries, expected);
    }
    if (std::ranges::equal(value, get_bytes(expected))) return;
    outcome_.violation = fmt::format("batch {} has a wrong {} on rank {}", read_count_, name, communicator_.rank());
  }

  [[nodiscard]] std::span<Element> get_shared_vector(std::size_t batch, int index) const {
    const std::uint64_t count = spec_.batches[batch].count;
    return {reinterpret_cast<Element*>(lane_.get_memory().data()) + index * count, count};
  }

  // An empty `lower` is the identity.
  static Vector combine_vectors(std::span<const Element> lower, std::span<const Element> upper) {
    Vector result(upper.begin(), upper.end());
    for (std::size_t index = 0; index < lower.size(); ++index) {
      result[index] = combine_elements(lower[index], upper[index]);
    }
    return result;
  }

  [[nodiscard]] Vector combine_inputs(std::size_t batch, int first_rank, int end_rank) const {
    Vector result;
    Vector input(spec_.batches[batch].count);
    for (int rank = first_rank; rank < end_rank; ++rank) {
      Random random((batch << 32U) + rank);
      for (Element& element : input) element = {random.draw_bits() | 1U, random.draw_bits()};
      result = combine_vectors(result, input);
    }
    return result;
  }

  Communicator& communicator_;
  detail::Lane lane_;
  const LaneProgramSpec& spec_;
  const std::function<void()>& on_work_;
  OperatorContext context_;
  int first_rank_;
  std::size_t read_count_ = 0;
  LaneProgramOutcome outcome_;
  std::map<std::size_t, ElementChain> chains_;  // By batch.
  std::vector<Request> requests_;
};

}  // namespace

LaneProgramSpec draw_lane_program(Random& random) {
  LaneProgramSpec spec;
  const int change_percent = random.draw_one_of({0, 20, 100});
  const auto should_change = [&] { return spec.batches.empty() || random.draw_percent(change_percent); };
  LaneBatchSpec batch;
  for (int count = random.draw_one_of({2, 6, 14}); count > 0; --count) {
    if (should_change()) batch.scope = random.draw_percent(70) ? BatchScope::kLane : BatchScope::kLedRanks;
    if (should_change()) batch.order = random.draw_one_of({TurnOrder::kSequential, TurnOrder::kConcurrent});
    if (should_change()) batch.count = random.draw_one_of<std::uint64_t>({1, 1, 3, 50, 180, 700});
    if (should_change()) batch.concurrency = random.draw_between(1, kMaxBatchConcurrency);
    spec.batches.push_back(batch);
  }
  return spec;
}

LaneProgramOutcome run_lane_program(Communicator& communicator, const LaneProgramSpec& spec,
                                    const std::function<void()>& on_work) {
  return LaneProgram(communicator, spec, on_work).run_batches();
}

}  // namespace rankscan::simulation
