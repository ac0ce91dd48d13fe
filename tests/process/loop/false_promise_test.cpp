// False promises that a loop cannot detect. The journal files that the tests name have the arguments.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

using Step = std::uint64_t;
using Vector = std::span<std::int64_t>;

int get_no_parameters(Step /*step*/, std::span<const std::int64_t> /*carry*/) { return 0; }
void add_one(Step /*step*/, int /*parameters*/, Vector input) { ++input[0]; }

// Each rank's `run_loop` returns a number that differs from that of the sequential program.
void expect_wrong_value(std::int64_t expected, const std::function<std::int64_t(Communicator&)>& run_loop) {
  const Records records = run_on_ranks("-n 3 --cores 1 --timeout 30s", [&](Communicator& communicator) {
    print_record(std::to_string(run_loop(communicator)));
  });
  if (is_rank_process()) return;
  ASSERT_NO_FATAL_FAILURE(expect_equal_records(records, 3));
  const std::int64_t value = std::stoll(records.begin()->second.at(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, expected), "value");
}

// See journal/loop-false-in-place-promise.md. The digest is the sum of the states 0 to 29.
TEST(KnownIssueFalsePromise, ErrorsThatCancelEscapeACheckIntervalAbove1) {
  expect_wrong_value(435, [](Communicator& communicator) {
    const auto apply = [&](Step step, int /*parameters*/, Vector state, StepOutput& output) {
      output.add_to_digest(state[0]);
      state[0] += step == 5 ? 2 - communicator.rank() : 1;
    };
    StepLoop loop(communicator, make_sum_operator<std::int64_t>(),
                  {.step_count = 10, .is_in_place = true, .in_place_check_interval = 128});
    return static_cast<std::int64_t>(loop.run({0}, get_no_parameters, add_one, apply).digest);
  });
}

// See journal/loop-stale-parameters.md.
TEST(KnownIssueFalsePromise, ParametersOfOneRankAreReusedIfDeclaredUniform) {
  expect_wrong_value(7, [](Communicator& communicator) {
    const auto get_amount = [&](Step step, auto /*carry*/) { return step == 5 && communicator.rank() == 1 ? 7 : 0; };
    const auto fold = [](Step /*step*/, int amount, Vector input) { input[0] += amount; };
    StepLoop loop(communicator, make_sum_operator<std::int64_t>(),
                  {.step_count = 64, .window = 64, .has_uniform_parameters = true});
    return loop.run({0}, get_amount, fold, [](auto&&... /*arguments*/) {}).carry[0];
  });
}

// See journal/loop-false-exactness.md. One by one, the inputs give 0 - 1 - 1 - 1.
TEST(KnownIssueFalsePromise, AnIntegerOperatorIsTakenForAssociative) {
  expect_wrong_value(-3, [](Communicator& communicator) {
    StepLoop loop(communicator, make_operator<std::int64_t>("subtract", 0, std::minus<>(), {.is_exact = true}),
                  {.step_count = 1});
    return loop.run({0}, get_no_parameters, add_one, [](auto&&... /*arguments*/) {}).carry[0];
  });
}

// See the same file. The result depends on the layout.
TEST(KnownIssueFalsePromise, APlainCallTakesAnExactOperatorForAssociative) {
  const auto reduce_on_layout = [](const std::string& layout) {
    return run_on_ranks("-n 6 --timeout 30s " + layout, [](Communicator& communicator) {
      std::array<std::int64_t, 1> value{1 << communicator.rank()};
      communicator
          .all_reduce(value, value, make_operator<std::int64_t>("subtract", 0, std::minus<>(), {.is_exact = true}))
          .throw_if_failed();
      print_record(std::to_string(value[0]));
    });
  };
  const Records one_host = reduce_on_layout("--cores 1");
  const Records two_hosts = reduce_on_layout("--cores 1 --virtual-nodes 2");
  ASSERT_NO_FATAL_FAILURE(expect_equal_records(one_host, 6));
  ASSERT_NO_FATAL_FAILURE(expect_equal_records(two_hosts, 6));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(one_host.at(0), two_hosts.at(0)), "two_hosts");
}

}  // namespace
}  // namespace rankscan::test
