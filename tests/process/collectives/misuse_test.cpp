// Mistakes in the use of the C++ API give an error, or do not compile. None gives a wrong value or a memory error.
#include <gmock/gmock.h>

#include <cfenv>
#include <cmath>
#include <thread>

#include "collectives/checked_call.hpp"
#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

using ::testing::HasSubstr;
using Vector = std::vector<long>;
using Sum = decltype(make_sum_operator<long>());

template <typename Input>
constexpr bool kCanStartWithInput = requires(Communicator& world, Vector& output, Sum sum) {
  world.start_all_reduce(std::declval<Input>(), output, sum);
};
template <typename Initial>
constexpr bool kCanStartWithInitial = requires(Communicator& world, Vector& buffer, Sum sum) {
  world.start_exclusive_scan(buffer, buffer, sum, with_initial(std::declval<Initial>()));
};
template <typename Buffer>
constexpr bool kCanStartBroadcast = requires(Communicator& world) {
  world.start_broadcast(std::declval<Buffer>(), 0);
};
template <typename Buffer>
constexpr bool kCanRun = requires(Communicator& world, Vector& output, Sum sum) {
  world.exclusive_scan(std::declval<Buffer>(), output, sum, with_initial(std::declval<Buffer>()));
};

static_assert(kCanStartWithInput<Vector&> && kCanStartWithInput<const Vector&> && kCanStartWithInput<std::span<long>>);
static_assert(!kCanStartWithInput<Vector> && !kCanStartWithInput<const std::array<long, 1>>);
static_assert(kCanStartWithInitial<Vector&> && kCanStartWithInitial<std::span<long>> && !kCanStartWithInitial<Vector>);
static_assert(kCanStartBroadcast<Vector&> && kCanStartBroadcast<std::span<long>> && !kCanStartBroadcast<Vector>);
static_assert(kCanRun<Vector>);

TEST(Misuse, ARequestKeepsATemporaryOperatorAlive) {
  run_on_ranks("-n 2 --timeout 20s", [](Communicator& world) {
    auto table = std::make_shared<long>(100);
    const std::weak_ptr<long> observer = table;
    Vector buffer{world.rank() + 1};
    Request request = world.start_all_reduce(
        buffer, buffer, make_operator<long>("add", 0, [captured = std::move(table)](long lower, long upper) {
          return lower * *captured + upper;
        }));
    ASSERT_FALSE(observer.expired());
    request.wait().throw_if_failed();
    EXPECT_EQ(buffer, Vector{102});
    request = {};
    EXPECT_TRUE(observer.expired());
  });
}

TEST(Misuse, AViewOfAnotherTypeThrowsAndNamesBothTypes) {
  run_on_ranks("-n 2 --timeout 20s", [](Communicator& world) {
    for (const Commit commit : {Commit::kDeferred, Commit::kBlocking}) {
      Vector buffer{21};
      Request request = world.start_all_reduce(buffer, buffer, make_sum_operator<long>(), commit);
      const Provisional value = request.wait_provisional();
      const Status status = catch_error([&] { static_cast<void>(value.get_total<double>()); });
      EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
      EXPECT_THAT(status.message(), ::testing::AllOf(HasSubstr("double"), HasSubstr("long")));
      EXPECT_EQ(value.get_total<long>()[0], 42);
      EXPECT_EQ(value.get_total<std::byte>().size(), sizeof(long));
    }
  });
}

using ExactFlag = LayoutTest;
INSTANTIATE_TEST_SUITE_P(Layouts, ExactFlag,
                         ::testing::Values("", "--cores 1", "--cores 2", "--flat", "--virtual-nodes 2",
                                           "--virtual-nodes 3", "--virtual-nodes 4", "--virtual-nodes 13",
                                           "--flat --algorithm star", "--flat --algorithm circulant"),
                         make_layout_name);

TEST_P(ExactFlag, AFalseFlagFailsAllRanksOnceTheOperatorRounds) {
  const auto body = [](Communicator& world) {
    const auto add = make_operator<double>("add", 0, [](double lower, double upper) noexcept { return lower + upper; },
                                           {.is_exact = true});
    std::array<double, 2> input{world.rank() + 1.0, std::nan("")};
    std::array<double, 2> prefix{};
    std::array<double, 2> total{};
    world.exclusive_scan_with_total(input, prefix, total, add).throw_if_failed();
    EXPECT_EQ(total[0], 91);
    input[0] = 1.0 / (world.rank() + 3) * (world.rank() % 2 != 0 ? 1e8 : 1);
    const Status status = world.exclusive_scan_with_total(input, prefix, total, add);
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    EXPECT_THAT(status.message(), HasSubstr("is_exact"));
    EXPECT_EQ(total[0], 91);
    print_record(describe_status(status));
  };
  expect_equal_records(run_on_ranks("-n 13 --timeout 20s " + GetParam(), body), 13);
}

// The default for a long vector can be a chain, in which no core has three operands to compare.
TEST_P(ExactFlag, ALongScanWithAFalseFlagFailsOrEqualsTheSequentialFold) {
  run_on_ranks("-n 13 --timeout 20s " + GetParam(), [](Communicator& world) {
    const auto get_element = [](int rank, std::size_t index) { return 1.0 / static_cast<double>(3 + rank + index); };
    std::vector<double> buffer(300'000);
    std::vector<double> expected(buffer.size());
    for (std::size_t index = 0; index < buffer.size(); ++index) {
      buffer[index] = get_element(world.rank(), index);
      for (int rank = 0; rank < world.rank(); ++rank) expected[index] += get_element(rank, index);
    }
    const auto add = make_operator<double>("add", 0, std::plus<double>(), {.is_exact = true});
    const Status status = world.exclusive_scan(buffer, buffer, add);
    EXPECT_TRUE(status.ok() ? buffer == expected : status.code() == StatusCode::kInvalidArgument) << status.message();
  });
}

struct Interval {
  double first = 0;
  double last = 0;
  double max_gap = 0;  // Between consecutive ranks' values, divided by 3.

  bool operator==(const Interval&) const = default;
};

TEST_P(ExactFlag, ATrueFlagPassesAlthoughTheOperatorRoundsAndRequiresAdjacentOperands) {
  run_on_ranks("-n 13 --timeout 20s " + GetParam(), [](Communicator& world) {
    const auto join_intervals = [](const Interval& lower, const Interval& upper) {
      EXPECT_EQ(upper.first, lower.last + 1);
      return Interval{lower.first, upper.last,
                      std::max({lower.max_gap, upper.max_gap, (upper.first - lower.last) / 3})};
    };
    const auto join = make_operator<Interval>("join", {}, join_intervals, {.is_exact = true});
    const auto rank = static_cast<double>(world.rank());
    for (int call = 0; call < 20; ++call) {
      std::array buffer{Interval{rank, rank}};
      world.all_reduce(buffer, buffer, join).throw_if_failed();
      EXPECT_EQ(buffer[0], (Interval{0, 12, 1.0 / 3}));
    }
  });
}

TEST(Misuse, TheExactnessCheckTakesTwoApplicationsWithoutRoundingAndKeepsTheInexactFlag) {
  run_on_ranks("-n 13 --cores 1 --timeout 20s", [](Communicator& world) {
    const auto add = make_operator<double>("add", 0, std::plus<double>(), {.is_exact = true});
    for (int call = 0; call < 20; ++call) {
      std::array buffer{1.0};
      std::feraiseexcept(FE_INEXACT);
      world.all_reduce(buffer, buffer, add).throw_if_failed();
      EXPECT_NE(std::fetestexcept(FE_INEXACT), 0);
    }
    EXPECT_EQ(world.get_statistics().max_applications, world.rank() == 0 ? 12U + 2 : 0);
  });
}

TEST(Misuse, ACallEndsBeforeAnExceptionOfTheIdleCallbackReachesTheCaller) {
  run_processes("-n 2 --timeout 20s", [] {
    bool should_throw = false;
    Communicator world = Communicator::connect({.on_idle = [&] {
      if (std::exchange(should_throw, false)) throw std::domain_error("cancelled");
      return true;
    }});
    Communicator control = world.split(0).value();
    Vector buffer{21};
    if (world.rank() == 0) {
      should_throw = true;
      EXPECT_THROW(static_cast<void>(world.all_reduce(buffer, buffer, make_sum_operator<long>())), std::domain_error);
    }
    control.barrier().throw_if_failed();
    if (world.rank() == 1) {
      EXPECT_EQ(world.all_reduce(buffer, buffer, make_sum_operator<long>()).code(), StatusCode::kInterrupted);
    }
    world.recover().throw_if_failed();
    EXPECT_EQ(buffer, Vector{21});
    expect_success(world, {});
  });
}

TEST(Misuse, ACallAfterAFailureNamesRecover) {
  run_on_ranks("-n 2 --timeout 20s", [](Communicator& world) {
    const Status first =
        world.rank() == 1 ? world.fail_call({StatusCode::kInvalidArgument, "no input"}) : world.barrier();
    EXPECT_THAT(first.message(), ::testing::EndsWith("no input"));
    EXPECT_THAT(world.barrier().message(), ::testing::AllOf(HasSubstr("no input"), HasSubstr("recover()")));
    world.recover().throw_if_failed();
  });
}

}  // namespace
}  // namespace rankscan::test
