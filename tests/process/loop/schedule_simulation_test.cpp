// A deterministic simulation of the speculation logic of all ranks. Real jobs reach only the schedules that the window
// policy selects; here a seed draws the window and the length of every batch, their overlap, and failures between any
// two events.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <functional>
#include <random>

#include "loop/model_program.hpp"
#include "loop/speculation/speculator.hpp"

namespace rankscan::test {
namespace {

constexpr std::uint64_t kMaxWindow = 32;
// It is not declared exact, so an exception in a scan is final. A sequential step would need a communicator.
const auto kOperation = make_operator("loaded", LoadedMap{}, &combine_maps);

template <auto kMethod>
using BoundMethod = decltype(std::bind_front(kMethod, std::declval<ModelRules>()));

struct SimulatedRank {
  SimulatedRank(const ModelRules& rules, const loop::Snapshot& start)
      : predict(std::bind_front(&ModelRules::predict_parameters, rules)),
        fold(std::bind_front(&ModelRules::fold_input, rules)),
        apply(std::bind_front(&ModelRules::apply_state, rules)),
        operation(kOperation.get_view(), start.carry.size()),
        partitions(program, operation, {}, rules.rank, rules.rank + 1),
        state{.program = program,
              .operation = operation,
              .partitions = partitions,
              .budget = budget,
              .rank = rules.rank,
              .parameters = {program, /*has_uniform_parameters=*/true},
              .memory = {operation, {.max_window = kMaxWindow, .frame_count = kMaxWindow + 1}, {}},
              .verifier = {operation, {}, {}, /*has_sparse_blocks=*/false, start.step}},
        applier(state, folder, nullptr, start.step),
        carry(operation, applier, start),
        lane(state, applier, start.step),
        speculator(state, applier, carry, lane, statistics, rules.program.step_count) {}

  [[nodiscard]] bool has_ended() const { return speculator.is_finished() || speculator.is_blocked(); }

  BoundMethod<&ModelRules::predict_parameters> predict;
  BoundMethod<&ModelRules::fold_input> fold;
  BoundMethod<&ModelRules::apply_state> apply;
  detail::TypedStepProgram<LoadedMap, decltype(predict), decltype(fold), decltype(apply)> program{predict, fold, apply};
  SpeculationStatistics statistics;
  loop::BlockOperator operation;
  loop::PartitionRunner partitions;
  loop::WorkBudget budget;
  loop::RankState state;
  loop::StepFolder folder{state};
  loop::StepApplier applier;
  loop::TrueCarry carry;
  loop::LaneScan lane;
  loop::Speculator speculator;
};

struct SimulatedBatch {
  std::vector<std::uint64_t> steps;
  std::vector<AlignedBuffer> inclusive_prefixes;  // By rank.
};

SimulatedBatch scan_batch(std::deque<SimulatedRank>& ranks, std::uint64_t window, std::uint64_t max_count) {
  SimulatedBatch batch;
  for (SimulatedRank& rank : ranks) {
    std::vector<std::uint64_t> steps;
    rank.speculator.select_steps(window, max_count, steps);
    AlignedBuffer blocks = rank.operation.allocate_blocks(kMaxWindow);
    rank.lane.order_folds(steps, rank.speculator.get_selected_parameters(), loop::StepLayout::kDirect);
    rank.folder.fold_steps(rank.speculator.get_selected_parameters(), rank.applier.has_backlog(), blocks.get());
    rank.lane.retain_direct_inputs(blocks.get());
    if (batch.inclusive_prefixes.empty()) {
      batch.steps = steps;
    } else {
      EXPECT_EQ(steps, batch.steps);
      const AlignedBuffer input = std::exchange(blocks, rank.operation.allocate_blocks(kMaxWindow));
      const OperatorView view = rank.operation.get_view();
      view.apply(view.context, batch.inclusive_prefixes.back().get(), input.get(), blocks.get(), steps.size());
    }
    batch.inclusive_prefixes.push_back(std::move(blocks));
  }
  return batch;
}

// Returns false if the epoch fails before the loop ends.
bool simulate_epoch(std::mt19937_64& random, std::deque<SimulatedRank>& ranks) {
  std::deque<SimulatedBatch> batches;
  const auto has_backlog = [](const SimulatedRank& rank) { return rank.applier.has_backlog(); };
  while (!ranks.front().has_ended()) {
    // A rank with a backlog skips its folds, so the loop cannot end. Any number of batches can precede the step
    // decision.
    if (batches.empty() && std::ranges::any_of(ranks, has_backlog) && random() % 2 == 0) break;
    if (random() % 50 == 0) return false;
    if (batches.empty() || (batches.size() < 4 && random() % 2 == 0)) {
      const std::uint64_t window = 1 + random() % kMaxWindow;
      SimulatedBatch batch = scan_batch(ranks, window, 1 + random() % window);
      EXPECT_FALSE(batches.empty() && batch.steps.empty()) << "deadlock";
      if (!batch.steps.empty()) batches.push_back(std::move(batch));
      continue;
    }
    const std::vector<AlignedBuffer>& prefixes = batches.front().inclusive_prefixes;
    for (std::size_t rank = 0; rank < ranks.size(); ++rank) {
      const std::byte* const prefix = prefixes[std::max<std::size_t>(rank, 1) - 1].get();
      ranks[rank].speculator.validate_steps(batches.front().steps, {{&prefix, 1}, prefixes.back().get()});
      EXPECT_EQ(ranks[rank].has_ended(), ranks.front().has_ended());
    }
    batches.pop_front();
  }
  return true;
}

std::string describe_failure(const loop::StepFailure& failure, const std::deque<SimulatedRank>& ranks) {
  if (!failure.is_provisional) return loop::convert_to_status(failure).message();
  for (const SimulatedRank& rank : ranks) {
    if (const Status error = rank.operation.find_error(failure.step); !error.ok()) {
      return loop::convert_to_status(loop::make_step_failure(failure.step, failure.phase, 0, error)).message();
    }
  }
  return "no rank has the exception";
}

ModelResult simulate_loop(std::mt19937_64& random, const ModelProgram& program, const SequentialRun& expected,
                          int rank_count) {
  std::vector<LoadedMap> carry(program.element_count, {3, program.seed});
  const std::span<std::byte> carry_bytes = std::as_writable_bytes(std::span(carry));
  loop::Snapshot snapshot{.carry = {carry_bytes.begin(), carry_bytes.end()}};
  for (bool is_finished = false; !is_finished && !testing::Test::HasFailure();) {
    std::deque<SimulatedRank> ranks;
    for (int rank = 0; rank < rank_count; ++rank) ranks.emplace_back(ModelRules{program, expected, rank}, snapshot);
    is_finished = simulate_epoch(random, ranks);
    loop::StepFailure failure;
    std::uint64_t digest = snapshot.digest;
    for (SimulatedRank& rank : ranks) {
      rank.applier.apply_steps(rank.carry.get_next_step());
      failure = loop::select_earlier_failure(failure, rank.applier.find_first_failure());
      digest += rank.applier.get_digest();
    }
    if (!failure.has_failed()) {
      const std::span<const std::byte> vector = ranks.back().carry.get_vector();
      snapshot = {ranks.back().applier.get_applied_step_count(), digest, {}, {vector.begin(), vector.end()}};
    } else if (is_finished) {
      return {describe_failure(failure, ranks)};
    }
  }
  std::ranges::copy(snapshot.carry, carry_bytes.begin());
  return {"", carry, snapshot.digest};
}

TEST(LoopSimulation, EveryScheduleOfBatchesHasTheSequentialResultOrError) {
  for (std::uint64_t seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    const int rank_count = 2 + static_cast<int>(random() % 4);
    ModelProgram program = generate_program(random);
    if (seed % 2 == 0) add_random_failures(random, rank_count, program);
    const SequentialRun expected = run_sequentially(program, rank_count);
    EXPECT_EQ(simulate_loop(random, program, expected, rank_count), expected.result) << "seed " << seed;
  }
}

}  // namespace
}  // namespace rankscan::test
