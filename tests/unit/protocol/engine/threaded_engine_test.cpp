// Runs the engines of one host as threads on one mapping, so that ThreadSanitizer sees the shared-memory protocol.
#include <gtest/gtest.h>

#include <atomic>
#include <cstring>
#include <functional>
#include <thread>
#include <tuple>
#include <vector>

#include "linear_map.hpp"
#include "protocol/engine/host_control.hpp"
#include "protocol/engine/rank_engine.hpp"
#include "rankscan/typed_call.hpp"
#include "system/clock.hpp"
#include "system/futex.hpp"
#include "system/shared_memory.hpp"
#include "thread_platform.hpp"

namespace rankscan::protocol {
namespace {

using test::compose_linear_maps;
using test::LinearMap;

std::vector<LinearMap> make_input(int rank, std::uint64_t iteration, std::size_t count) {
  std::vector<LinearMap> input(count);
  for (std::size_t index = 0; index < count; ++index) input[index] = {2 * (rank + index) + 3, iteration + 7 * rank};
  return input;
}

std::vector<LinearMap> fold_inputs(int end_rank, std::uint64_t iteration, std::size_t count) {
  std::vector<LinearMap> result(count);
  for (int rank = 0; rank < end_rank; ++rank) {
    std::ranges::transform(result, make_input(rank, iteration, count), result.begin(), compose_linear_maps);
  }
  return result;
}

// Sleeps without a timeout, so a lost wake-up hangs the test. Only overlapping batches need timers.
void wait_until(RankEngine& engine, PendingCall& pending, Goal goal) {
  while (!engine.poll(pending, goal)) {
    const Blocker blocker = engine.get_blocker();
    const std::uint64_t progress_count = engine.get_progress_count();
    const std::uint32_t expected = blocker.word->arm();
    if (engine.poll(pending, goal)) return;
    if (engine.get_progress_count() == progress_count && engine.get_blocker() == blocker) {
      const bool needs_timers = pending.batch.concurrency > 1;
      wait_on_futex(blocker.word->value, expected,
                    needs_timers ? engine.run_timers(pending, get_monotonic_time()) : kNever);
    }
  }
}

// Parameters: rank count, lane count, element count, commit.
class ThreadedEngineTest : public testing::TestWithParam<std::tuple<int, int, std::size_t, Commit>> {
 protected:
  static EpochConfig make_config() {
    return {.endpoints = {{.rank_count = std::get<0>(GetParam()), .lane_count = std::get<1>(GetParam())}}};
  }

  // Returns the number of calls that succeeded before the first failure.
  std::uint64_t run_rank(int rank, std::uint64_t iteration_count) {
    const auto [rank_count, lane_count, count, commit] = GetParam();
    const auto operation = make_operator<LinearMap>("compose", {}, &compose_linear_maps, {.is_exact = true});
    Statistics statistics;
    RankEngine engine(SharedRegion(mapping_.get_address()), rank, platform_, platform_, statistics);
    PendingCall pending;
    for (std::uint64_t iteration = 0; iteration < iteration_count; ++iteration) {
      const std::vector<LinearMap> input = make_input(rank, iteration, count);
      std::vector<LinearMap> prefix(count);
      std::vector<LinearMap> total(count);
      engine.start(pending,
                   detail::make_call(Collective::kExclusiveScanWithTotal, input, prefix, total, operation, commit));
      wait_until(engine, pending, Goal::kOutcome);
      const bool is_ok = engine.complete(pending).ok();
      EXPECT_TRUE(prefix == fold_inputs(is_ok ? rank : 0, iteration, count)) << "rank " << rank;
      EXPECT_TRUE(total == fold_inputs(is_ok ? rank_count : 0, iteration, count)) << "rank " << rank;
      if (!is_ok) return iteration;
      finished_call_count_.fetch_add(1, std::memory_order_relaxed);
    }
    return iteration_count;
  }

  std::vector<std::uint64_t> run_ranks(std::uint64_t iteration_count, const std::function<void()>& run_agent) {
    std::vector<std::uint64_t> success_counts(std::get<0>(GetParam()));
    std::vector<std::jthread> threads;
    threads.reserve(success_counts.size());
    for (std::size_t rank = 0; rank < success_counts.size(); ++rank) {
      threads.emplace_back([&, rank] { success_counts[rank] = run_rank(static_cast<int>(rank), iteration_count); });
    }
    run_agent();
    threads.clear();
    return success_counts;
  }

  [[nodiscard]] HostControl& get_control() { return control_; }
  [[nodiscard]] int get_finished_call_count() const { return finished_call_count_.load(std::memory_order_relaxed); }

 private:
  SharedMapping mapping_{create_shared_memory(get_shared_region_bytes(make_config()))};
  ThreadPlatform platform_;
  HostControl control_{mapping_.get_address(), make_config(), platform_, platform_};
  std::atomic<int> finished_call_count_ = 0;
};

TEST_P(ThreadedEngineTest, EveryCallEqualsTheSequentialFold) {
  const std::uint64_t iteration_count = std::get<2>(GetParam()) > 1000 ? 3 : 300;
  for (const std::uint64_t success_count : run_ranks(iteration_count, [] {})) EXPECT_EQ(success_count, iteration_count);
}

TEST_P(ThreadedEngineTest, FreezeDuringCallsGivesAllRanksOneOutcome) {
  const std::vector<std::uint64_t> success_counts = run_ranks(UINT64_MAX, [&] {
    while (get_finished_call_count() < 10) std::this_thread::yield();
    get_control().publish({.commit_index = get_control().freeze().prepared, .code = StatusCode::kTimeout});
  });
  EXPECT_GT(success_counts.front(), 0U);
  for (const std::uint64_t success_count : success_counts) EXPECT_EQ(success_count, success_counts.front());
}

void run_overlapping_batches(const SharedRegion& region, int rank, ThreadPlatform& platform) {
  constexpr std::uint64_t kBatchCount = 60;
  constexpr int kConcurrency = 3;
  const auto get_count = [](std::uint64_t index) { return index % 5 < 2 ? 2000 : 1 + index % 7; };
  const auto operation = make_operator<LinearMap>("compose", {}, &compose_linear_maps, {.is_exact = true});
  Statistics statistics;
  RankEngine engine(region, rank, platform, platform, statistics);
  std::vector<PendingCall> calls(kBatchCount);
  for (std::uint64_t index = 0; index < kBatchCount + kConcurrency; ++index) {
    if (const std::uint64_t oldest = index - kConcurrency; index >= kConcurrency) {
      wait_until(engine, calls[oldest], Goal::kValue);
      const Provisional value = engine.read_value(calls[oldest]);
      const int rank_count = region.get_topology().get_rank_count();
      EXPECT_TRUE(std::ranges::equal(value.get_prefix<LinearMap>(), fold_inputs(rank, oldest, get_count(oldest))));
      EXPECT_TRUE(std::ranges::equal(value.get_total<LinearMap>(), fold_inputs(rank_count, oldest, get_count(oldest))));
    }
    if (index >= kBatchCount) continue;
    const InputWriter write_input = [&](std::span<std::byte> input) {
      std::memcpy(input.data(), make_input(rank, index, get_count(index)).data(), input.size());
    };
    const Call call{.collective = Collective::kExclusiveScanWithTotal,
                    .commit = Commit::kDeferred,
                    .count = get_count(index),
                    .operation = operation.get_view()};
    engine.start(calls[index], call, {kConcurrency, &write_input});
    wait_until(engine, calls[index], Goal::kInputWritten);
  }
}

void run_on_each_layout(const std::function<void(const SharedRegion&, int, ThreadPlatform&)>& run_rank) {
  constexpr int kRankCount = 6;
  for (const int lane_count : {1, 2, kRankCount}) {
    const EpochConfig config{.endpoints = {{.rank_count = kRankCount, .lane_count = lane_count}}};
    const SharedMapping mapping(create_shared_memory(get_shared_region_bytes(config)));
    const SharedRegion region = SharedRegion::create(mapping.get_address(), config);
    ThreadPlatform platform;
    std::vector<std::jthread> threads(kRankCount);
    for (int rank = 0; rank < kRankCount; ++rank) {
      threads[rank] = std::jthread([&, rank] { run_rank(region, rank, platform); });
    }
  }
}

TEST(ThreadedBatches, EveryOverlappingBatchEqualsTheSequentialFold) { run_on_each_layout(run_overlapping_batches); }

// The clock is constant and a sleep has no timeout, so a lost wake-up hangs the test.
void wait_without_timers(RankEngine& engine, PendingCall& pending, Goal goal) {
  constexpr Nanoseconds kTime = 1;
  while (!engine.poll(pending, goal)) {
    const Blocker blocker = engine.get_blocker();
    if (engine.run_timers(pending, kTime) == kTime) continue;
    const std::uint64_t progress_count = engine.get_progress_count();
    const std::uint32_t expected = blocker.word->arm();
    if (engine.poll(pending, goal)) return;
    if (engine.get_progress_count() == progress_count && engine.get_blocker() == blocker) {
      wait_on_futex(blocker.word->value, expected, kNever);
    }
  }
}

// In each sequential turn, the ranks of a lane compose their inputs onto the lane's input of one batch.
void run_lane_batches(const SharedRegion& region, int rank, ThreadPlatform& platform) {
  constexpr std::uint64_t kBatchCount = 60;
  const auto get_count = [](std::uint64_t index) { return index % 5 < 2 ? 2000 : 1 + index % 7; };
  const auto operation = make_operator<LinearMap>("compose", {}, &compose_linear_maps, {.is_exact = true});
  const int leader_rank = region.find_lane(rank).first_rank;
  Statistics statistics;
  RankEngine engine(region, rank, platform, platform, statistics);
  const auto wait_in_turn = [&](TurnWait wait) {
    wait_without_timers(engine, engine.begin_turn_wait(wait), Goal::kTurn);
    EXPECT_TRUE(engine.end_turn_wait().ok());
  };
  std::vector<PendingCall> calls(kBatchCount);
  for (std::uint64_t index = 0; index < kBatchCount + kMaxBatchConcurrency; ++index) {
    if (rank != leader_rank) wait_in_turn(TurnWait::kPreviousRank);
    if (const std::uint64_t oldest = index - kMaxBatchConcurrency; index >= kMaxBatchConcurrency) {
      if (rank == leader_rank) wait_without_timers(engine, calls[oldest], Goal::kValue);
      ASSERT_TRUE(engine.poll(calls[oldest], Goal::kValue));
      const Provisional value = engine.read_value(calls[oldest]);
      const std::size_t count = get_count(oldest);
      const int rank_count = region.get_topology().get_rank_count();
      EXPECT_TRUE(std::ranges::equal(value.get_prefix<LinearMap>(),
                                     fold_inputs(leader_rank, oldest, leader_rank == 0 ? 0 : count)));
      EXPECT_TRUE(std::ranges::equal(value.get_total<LinearMap>(), fold_inputs(rank_count, oldest, count)));
    }
    const InputWriter write_input = [&](std::span<std::byte> input) {
      const std::span maps(reinterpret_cast<LinearMap*>(input.data()), get_count(index));
      if (rank == leader_rank) std::ranges::fill(maps, LinearMap{});
      std::ranges::transform(maps, make_input(rank, index, maps.size()), maps.begin(), compose_linear_maps);
    };
    if (index < kBatchCount) {
      const Call call{.collective = Collective::kExclusiveScanWithTotal,
                      .commit = Commit::kDeferred,
                      .count = get_count(index),
                      .operation = operation.get_view()};
      engine.start(calls[index], call, {kMaxBatchConcurrency, &write_input, nullptr, detail::BatchScope::kLane});
      ASSERT_TRUE(engine.poll(calls[index], Goal::kInputWritten));
    }
    engine.pass_turn(detail::TurnOrder::kSequential);
    if (rank == leader_rank) wait_in_turn(TurnWait::kFollowers);
  }
}

TEST(ThreadedBatches, EveryLaneBatchEqualsTheSequentialFold) { run_on_each_layout(run_lane_batches); }

TEST(OverlappingBatches, ARankWhoseBatchIsInvalidStillFinishesAnEarlierCommittedOne) {
  const EpochConfig config{.endpoints = {{.rank_count = 2, .lane_count = 1}}};
  const SharedMapping mapping(create_shared_memory(get_shared_region_bytes(config)));
  ThreadPlatform platform;
  HostControl control(mapping.get_address(), config, platform, platform);
  Statistics statistics;
  RankEngine leader(SharedRegion(mapping.get_address()), 0, platform, platform, statistics);
  RankEngine follower(SharedRegion(mapping.get_address()), 1, platform, platform, statistics);
  const auto operation = make_operator<LinearMap>("compose", {}, &compose_linear_maps, {.is_exact = true});
  const InputWriter write_input = [](std::span<std::byte> input) { new (input.data()) LinearMap{3, 1}; };
  Call call{.collective = Collective::kExclusiveScanWithTotal,
            .commit = Commit::kDeferred,
            .count = 1,
            .operation = operation.get_view()};
  PendingCall leader_call;
  PendingCall first;
  PendingCall second;
  follower.start(first, call, {2, &write_input});
  leader.start(leader_call, call, {2, &write_input});
  const ExecutionIndex commit_index = control.freeze().prepared;
  call.count = 0;
  follower.start(second, call, {2, &write_input});
  control.publish({.commit_index = commit_index, .code = StatusCode::kInvalidArgument});

  ASSERT_TRUE(follower.poll(second, Goal::kOutcome));
  const Provisional value = follower.read_value(first);
  ASSERT_EQ(value.status.code(), StatusCode::kOk);
  EXPECT_EQ(value.get_total<LinearMap>()[0], (LinearMap{9, 4}));
  EXPECT_EQ(follower.complete(second).code(), StatusCode::kInvalidArgument);
}

INSTANTIATE_TEST_SUITE_P(Layouts, ThreadedEngineTest,
                         testing::Combine(testing::Values(5, 8), testing::Values(1, 2, 5), testing::Values(3, 100'003),
                                          testing::Values(Commit::kBlocking, Commit::kDeferred)));

}  // namespace
}  // namespace rankscan::protocol
