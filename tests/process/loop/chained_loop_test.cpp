// Loops whose batches chain the carry, on several hosts, with whole vectors and with touched elements.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <array>
#include <stdexcept>
#include <utility>

#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

// An affine map modulo 2^64, which does not commute.
struct CountedMap {
  std::uint64_t scale = 1;
  std::uint64_t offset = 0;
  std::uint64_t event_count = 0;

  friend bool operator==(const CountedMap&, const CountedMap&) = default;
};

CountedMap combine_maps(const CountedMap& lower, const CountedMap& upper) {
  return {upper.scale * lower.scale, upper.scale * lower.offset + upper.offset, lower.event_count + upper.event_count};
}

// Only a loop with uniform parameters chains its carry.
StepLoopOptions make_chained_options(std::uint64_t step_count, std::uint64_t window, bool is_in_place = true) {
  return {.step_count = step_count, .window = window, .is_in_place = is_in_place, .has_uniform_parameters = true};
}

// In each step, the first event of a rank is on element 0.
struct ChainedProgram {
  static constexpr std::uint64_t kElementCount = 100;

  StepLoopOptions options = make_chained_options(640, 32);
  std::uint64_t rank_event_count = 2;
  std::uint64_t events_per_parameter = UINT64_MAX;  // Of element 0.
  std::uint64_t failure_period = 0;                 // If nonzero, the operator throws for one in this many results.
  std::uint64_t application_count = 0;

  // A sparse loop chains its carry only with an empty type.
  struct ZeroParameter {
    bool operator==(const ZeroParameter&) const = default;
    operator std::uint64_t() const { return 0; }
  };

  template <typename Parameter>
  [[nodiscard]] auto make_parameter_function() const {
    return [this](std::uint64_t /*step*/, [[maybe_unused]] std::span<const CountedMap> carry) {
      if constexpr (std::is_empty_v<Parameter>) {
        return Parameter();
      } else {
        return carry[0].event_count / events_per_parameter;
      }
    };
  }

  template <typename Vector>
  std::uint64_t add_events(std::uint64_t step, int rank, std::uint64_t parameter, Vector vector) const {
    const std::uint64_t bits = (step * 1000 + rank + 1 + (parameter << 32U)) * 0x9E3779B97F4A7C15;
    std::uint64_t digest = 0;
    for (std::uint64_t event = 0; event < rank_event_count; ++event) {
      const std::uint64_t index = (event * bits >> 40U) % kElementCount;
      vector[index] = combine_maps(vector[index], {bits | 1U, bits >> 7U, 1});
      digest += vector[index].offset;
    }
    return digest;
  }

  template <typename Vector, typename Parameter = std::uint64_t>
  SpeculationStatistics run_and_check(Communicator& communicator) {
    const auto combine = [this](const CountedMap& lower, const CountedMap& upper) {
      ++application_count;
      const CountedMap result = combine_maps(lower, upper);
      if (failure_period != 0 && result.offset % failure_period == 1) throw std::overflow_error("a chosen result");
      return result;
    };
    const int rank = communicator.rank();
    std::vector<CountedMap> carry(kElementCount, {5, 7, 0});
    const auto result =
        StepLoop(communicator, make_operator("counted", CountedMap{}, combine, {.is_exact = true}), options)
            .run(
                carry, make_parameter_function<Parameter>(),
                [&](std::uint64_t step, std::uint64_t parameter, Vector input) {
                  add_events(step, rank, parameter, input);
                },
                [&](std::uint64_t step, std::uint64_t parameter, Vector state, StepOutput& output) {
                  output.add_to_digest(add_events(step, rank, parameter, state));
                });
    std::uint64_t digest = 0;
    for (std::uint64_t step = 0; step < options.step_count; ++step) {
      const std::uint64_t parameter = make_parameter_function<Parameter>()(step, std::span(carry));
      for (int other = 0; other < communicator.size(); ++other)
        digest += add_events(step, other, parameter, std::span(carry));
    }
    EXPECT_EQ(result.digest, digest);
    EXPECT_TRUE(result.carry == carry);
    return result.statistics;
  }

  std::array<SpeculationStatistics, 2> run_in_both_forms(Communicator& communicator) {
    using Sparse = SparseView<CountedMap>;
    return {run_and_check<std::span<CountedMap>>(communicator), events_per_parameter == UINT64_MAX
                                                                    ? run_and_check<Sparse, ZeroParameter>(communicator)
                                                                    : run_and_check<Sparse>(communicator)};
  }
};

void run_chained(const std::string& layout, const std::function<void(Communicator&)>& body) {
  run_on_ranks(layout + " --timeout 60s --algorithm chained-tree", body);
}

void count_step(std::uint64_t /*step*/, bool /*parameters*/, std::span<std::uint64_t> input) { ++input[0]; }
void ignore_state(std::uint64_t /*step*/, bool /*parameters*/, std::span<std::uint64_t> /*state*/,
                  StepOutput& /*output*/) {}

using ChainedLoop = LayoutTest;

TEST_P(ChainedLoop, RareChangesOfTheParametersInterruptTheChain) {
  run_chained(GetParam(), [](Communicator& communicator) {
    ChainedProgram program{.events_per_parameter = std::uint64_t{211} * communicator.size()};
    const auto [dense, sparse] = program.run_in_both_forms(communicator);
    for (const SpeculationStatistics& statistics : {dense, sparse}) {
      EXPECT_EQ(statistics.parameter_change_count, 3U);
      EXPECT_EQ(statistics.scanned_step_count, 640 + statistics.discarded_step_count);
    }
    EXPECT_THAT(dense.chained_step_count, testing::AllOf(testing::Gt(320U), testing::Lt(640U)));
    EXPECT_EQ(sparse.chained_step_count, 0U);
  });
}

// The exceptions occur in totals, summaries, carries and states.
TEST_P(ChainedLoop, StepsWhosePartialResultsThrowRunRankAfterRank) {
  run_chained(GetParam(), [](Communicator& communicator) {
    ChainedProgram program{.options = make_chained_options(300, 8), .failure_period = 3001};
    for (const SpeculationStatistics& statistics : program.run_in_both_forms(communicator)) {
      EXPECT_GT(statistics.sequential_step_count, 0U);
      EXPECT_GT(statistics.chained_step_count, 0U);
    }
  });
}

// The rank never takes the result of its older batch in flight, from which the newer one would get its carry.
TEST_P(ChainedLoop, ALocalExceptionWithTwoBatchesInFlightFailsAllRanksWithoutATimeout) {
  run_chained(GetParam(), [](Communicator& communicator) {
    ChainedProgram program{.options = make_chained_options(640, 64)};
    program.options.on_progress = [&](const StepLoopProgress& progress) {
      if (communicator.rank() == 0 && progress.step_count > 200) throw std::runtime_error("a chosen step");
    };
    const Status status = catch_error([&] { program.run_and_check<std::span<CountedMap>>(communicator); });
    EXPECT_THAT(status.message(), testing::HasSubstr("a chosen step"));
    EXPECT_EQ(communicator.get_recovery_count(), 0U);
  });
}

// Only one leader validates a step, and only its own prediction.
TEST_P(ChainedLoop, ParametersThatChangeOnOneHostOnlyFailAllRanks) {
  run_chained(GetParam(), [](Communicator& communicator) {
    for (const int deviating_host : {0, 2}) {
      for (const std::uint64_t change_step : {66, 250}) {
        const auto get_parameters = [&](std::uint64_t /*step*/, std::span<const std::uint64_t> carry) {
          return communicator.get_host_index() == deviating_host && carry[0] >= change_step * communicator.size();
        };
        StepLoop loop(communicator, make_sum_operator<std::uint64_t>(), make_chained_options(256, 64, false));
        const Status status = catch_error([&] { loop.run({0}, get_parameters, count_step, ignore_state); });
        EXPECT_THAT(status.message(), testing::HasSubstr("returned different values on different ranks"));
      }
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Layouts, ChainedLoop,
                         testing::Values("-n 6 --virtual-nodes 3 --cores 2", "-n 23 --virtual-nodes 5 --cores 2"),
                         make_layout_name);

// Step 1 is the last in lockstep, where each host may parenthesise the total differently. An operator that
// throws once on one rank stands for an overflow in that rank's parenthesisation.
TEST(ChainedLoopAfterLockstep, AllLeadersChainAlikeAfterTheTotalOfOneHasFailed) {
  run_chained("-n 3 --virtual-nodes 3 --cores 1 --radix 3", [](Communicator& communicator) {
    bool must_throw = false;
    const auto add = [&](std::uint64_t lower, std::uint64_t upper) {
      if (lower == 2 && std::exchange(must_throw, false)) throw std::overflow_error("a chosen total");
      return lower + upper;
    };
    bool has_folded = false;
    const auto fold = [&](std::uint64_t step, bool parameters, std::span<std::uint64_t> input) {
      must_throw = communicator.rank() == 1 && step == 1 && !std::exchange(has_folded, true);
      count_step(step, parameters, input);
    };
    StepLoop loop(communicator, make_operator("sum", std::uint64_t{0}, add, {.is_exact = true}),
                  make_chained_options(400, kAutoWindow, false));
    const auto result = loop.run(
        {0}, [](std::uint64_t /*step*/, std::span<const std::uint64_t> /*carry*/) { return true; }, fold, ignore_state);
    EXPECT_THAT(result.carry, testing::ElementsAre(1200));
    EXPECT_EQ(result.statistics.sequential_step_count, 1U);
    EXPECT_GT(result.statistics.chained_step_count, 0U);
  });
}

// Of all ranks. It is 0 in a rank.
template <typename Vector>
double count_sent_bytes(const char* algorithm, std::uint64_t rank_event_count) {
  const std::string launch =
      fmt::format("-n 16 --virtual-nodes 8 --cores 1 --radix 8 --timeout 60s --algorithm {}", algorithm);
  const Records records = run_on_ranks(launch, [&](Communicator& communicator) {
    ChainedProgram{.options = make_chained_options(640, 128), .rank_event_count = rank_event_count}
        .run_and_check<Vector, ChainedProgram::ZeroParameter>(communicator);
    print_record(std::to_string(communicator.get_statistics().bytes));
  });
  double byte_count = 0;
  for (const auto& [rank, texts] : records) byte_count += std::stod(texts.at(0));
  return byte_count;
}

TEST(ChainedLoopBytes, WholeVectorsOmitTheTotal) {
  const double chained = count_sent_bytes<std::span<CountedMap>>("chained-tree", 200);
  EXPECT_LT(chained, 0.8 * count_sent_bytes<std::span<CountedMap>>("sliced-tree", 200));
}

TEST(ChainedLoopBytes, AHostReceivesOnlyTheElementsThatItTouched) {
  const double chained = count_sent_bytes<SparseView<CountedMap>>("chained-tree", 2);
  EXPECT_LT(chained, 0.6 * count_sent_bytes<SparseView<CountedMap>>("sliced-tree", 2));
}

}  // namespace
}  // namespace rankscan::test
