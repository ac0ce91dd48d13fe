// Step loops whose functions take a SparseView. The generated programs cover mispredictions, exceptions and faults.
#include <gmock/gmock.h>
#include <malloc.h>

#include "collectives/rank_job.hpp"
#include "simulation/random.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

// It has padding, and does not commute.
struct Line {
  std::uint64_t slope = 1;
  std::uint64_t offset = 0;
  std::uint32_t length = 0;

  bool operator==(const Line&) const = default;
};

Line compose_lines(const Line& lower, const Line& upper) noexcept {
  return {lower.slope * upper.slope, upper.slope * lower.offset + upper.offset, lower.length + upper.length};
}

struct SparseLoop {
  static constexpr Line kInitial{3, 5, 0};
  static constexpr std::uint64_t kEventCount = 4;

  std::size_t element_count = 1000;
  std::uint64_t step_count = 50;
  std::function<void(std::uint64_t step, SparseView<Line>)> on_fold = [](auto&&...) {};
  std::function<void(std::uint64_t step, SparseView<Line>)> on_apply = [](auto&&...) {};
  std::uint64_t application_count = 0;

  // No event changes element 0. Half of them change the three elements after it.
  std::uint64_t apply_events(std::uint64_t step, std::uint64_t rank, auto&& vector) const {
    simulation::Random random(step * 100 + rank);
    std::uint64_t digest = 0;
    for (std::uint64_t count = 0; count < kEventCount; ++count) {
      Line& line = vector[1 + random.draw_bits() % (count % 2 == 0 ? element_count - 1 : 3)];
      line = compose_lines(line, {random.draw_bits() | 1U, random.draw_bits(), 1});
      digest += simulation::mix_bits(line.offset);
    }
    return digest;
  }

  void run_and_check(Communicator& communicator) {
    const auto count_and_compose = [this](const Line& lower, const Line& upper) noexcept {
      ++application_count;
      return compose_lines(lower, upper);
    };
    std::vector<Line> expected(element_count, kInitial);
    StepLoop loop(communicator, make_operator("line", Line{}, count_and_compose, {.is_exact = true}),
                  {.step_count = step_count});
    const auto result = loop.run(
        expected, [](std::uint64_t /*step*/, std::span<const Line> /*carry*/) { return 0; },
        [&](std::uint64_t step, int /*parameters*/, SparseView<Line> input) {
          apply_events(step, communicator.rank(), input);
          on_fold(step, input);
        },
        [&](std::uint64_t step, int /*parameters*/, SparseView<Line> state, StepOutput& output) {
          output.add_to_digest(apply_events(step, communicator.rank(), state));
          on_apply(step, state);
        });
    std::uint64_t expected_digest = 0;
    for (std::uint64_t step = 0; step < step_count; ++step) {
      for (int rank = 0; rank < communicator.size(); ++rank) expected_digest += apply_events(step, rank, expected);
    }
    EXPECT_TRUE(result.carry == expected);
    EXPECT_EQ(result.digest, expected_digest);
  }
};

class SparseViews : public LayoutTest {
 protected:
  static constexpr int kRankCount = 5;

  static Records run_job(const std::function<void(Communicator&)>& body) {
    return run_on_ranks("-n " + std::to_string(kRankCount) + " --timeout 30s " + GetParam(), body);
  }

  // Rank 3 calls `misuse` in step 20, in the function that `hook` selects.
  static void expect_failure(auto hook, const std::function<void(SparseView<Line>)>& misuse,
                             const std::string& message) {
    const Records records = run_job([&](Communicator& communicator) {
      SparseLoop loop;
      loop.*hook = [&](std::uint64_t step, SparseView<Line> view) {
        if (step == 20 && communicator.rank() == 3) misuse(view);
      };
      const Status status = catch_error([&] { loop.run_and_check(communicator); });
      EXPECT_THAT(status.message(), testing::AllOf(HasSubstr("step 20"), HasSubstr(message)));
      print_record(describe_status(status));
    });
    expect_equal_records(records, kRankCount);
  }
};

TEST_P(SparseViews, ApplicationsDoNotGrowWithTheUntouchedElements) {
  run_job([](Communicator& communicator) {
    for (const std::size_t element_count : {4, 1000, 20'000}) {
      SparseLoop loop{.element_count = element_count};
      loop.run_and_check(communicator);
      EXPECT_LT(loop.application_count, 6 * loop.step_count * kRankCount * SparseLoop::kEventCount) << element_count;
    }
  });
}

TEST_P(SparseViews, ApplyReadsAnElementThatFoldHasOnlyTouched) {
  run_job([](Communicator& communicator) {
    SparseLoop loop{.on_fold = [](std::uint64_t /*step*/, auto input) { std::ignore = input[0]; },
                    .on_apply = [](std::uint64_t /*step*/, auto state) { EXPECT_EQ(state[0], SparseLoop::kInitial); }};
    loop.run_and_check(communicator);
  });
}

TEST_P(SparseViews, UntouchedElementFailsOnAllRanksAlthoughApplyCatchesTheException) {
  expect_failure(
      &SparseLoop::on_apply, [](SparseView<Line> state) { EXPECT_THROW(std::ignore = state[0], std::out_of_range); },
      "apply failed on rank 3: apply accesses element 0, which fold has not touched");
}

TEST_P(SparseViews, IndexOutOfRangeFailsOnAllRanks) {
  expect_failure(
      &SparseLoop::on_fold, [](SparseView<Line> input) { std::ignore = input[input.size()]; },
      "index 1000 is out of range");
}

// The operator returns its upper operand, so the identity 0 would erase every element that a rank does not touch.
TEST_P(SparseViews, AnUntouchedElementKeepsItsValueAlthoughTheIdentityIsNotNeutral) {
  run_job([](Communicator& communicator) {
    const auto select_upper = [](std::int64_t /*lower*/, std::int64_t upper) { return upper; };
    const auto run_loop = [&](bool reads_element) {
      const auto fold = [&](std::uint64_t step, int /*parameters*/, SparseView<std::int64_t> view) {
        if (step == 20 && communicator.rank() == 3) view[2] = 7;
        if (step == 30 && reads_element) std::ignore = view[1];
      };
      const auto apply = [&](std::uint64_t step, int parameters, SparseView<std::int64_t> state,
                             StepOutput& /*output*/) { fold(step, parameters, state); };
      return StepLoop(communicator, make_operator("upper", std::int64_t{0}, select_upper, {.is_exact = true}),
                      {.step_count = 50})
          .run(
              {0, 5, 0}, [](auto&&...) { return 0; }, fold, apply);
    };
    EXPECT_THAT(run_loop(false).carry, testing::ElementsAre(0, 5, 7));
    EXPECT_THAT(catch_error([&] { run_loop(true); }).message(), HasSubstr("step 30: verification failed"));
  });
}

INSTANTIATE_TEST_SUITE_P(Layouts, SparseViews, testing::ValuesIn(list_layouts()), make_layout_name);

TEST(SparseViewLimits, VectorThatExceedsALaneBatchGivesTheSameResult) {
  run_on_ranks("-n 2 --timeout 60s", [](Communicator& communicator) {
    SparseLoop{.element_count = 600'000, .step_count = 3}.run_and_check(communicator);
  });
}

// A lane's results are far larger than a follower's share of the memory.
TEST(SparseViewLimits, FollowerAllocatesNoCopyOfABatch) {
  run_on_ranks("-n 8 --virtual-nodes 2 --cores 1 --timeout 60s", [](Communicator& communicator) {
    const auto get_allocated_bytes = [] { return mallinfo2().hblkhd + mallinfo2().uordblks; };
    SparseLoop loop{.element_count = 10'000, .step_count = 1000};
    const std::size_t initial_bytes = get_allocated_bytes();
    std::size_t max_bytes = 0;
    loop.on_apply = [&](auto&&...) { max_bytes = std::max(max_bytes, get_allocated_bytes()); };
    loop.run_and_check(communicator);
    if (communicator.rank() % 4 == 3) {
      EXPECT_LT(max_bytes, initial_bytes + 20 * loop.element_count * sizeof(Line));
    }
  });
}

}  // namespace
}  // namespace rankscan::test
