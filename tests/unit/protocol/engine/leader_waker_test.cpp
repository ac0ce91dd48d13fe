// Interleaves the waits of several leaders in one thread. No timer expires, so a lost wake-up is a deadlock.
#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <random>

#include "linear_map.hpp"
#include "protocol/engine/rank_engine.hpp"
#include "rankscan/typed_call.hpp"
#include "system/shared_memory.hpp"
#include "thread_platform.hpp"

namespace rankscan::protocol {
namespace {

using test::LinearMap;

// Runs overlapping lane batches. Its steps are those of RankEpoch::wait_until, between which it can be preempted.
class SteppedLeader {
 public:
  SteppedLeader(const SharedRegion& region, int rank, const Call& call)
      : call_(call), engine_(region, rank, platform_, platform_, statistics_) {}

  [[nodiscard]] bool is_finished() const { return finished_count_ == calls_.size(); }
  [[nodiscard]] bool is_runnable() const {
    return !is_finished() && (phase_ != Phase::kAsleep || blocker_.word->value.load() != armed_value_);
  }

  void run_step() {
    PendingCall& oldest = calls_[finished_count_];
    if (phase_ == Phase::kSubscribed) {
      const std::uint64_t progress_count = engine_.get_progress_count();
      armed_value_ = blocker_.word->arm();
      const bool is_blocked = !engine_.poll(oldest, Goal::kValue) && engine_.get_progress_count() == progress_count &&
                              engine_.get_blocker() == blocker_;
      phase_ = is_blocked ? Phase::kAsleep : Phase::kRunning;
      return;
    }
    phase_ = Phase::kRunning;
    if (started_count_ < std::min(finished_count_ + kMaxBatchConcurrency, calls_.size())) {
      engine_.start(calls_[started_count_++], call_,
                    {kMaxBatchConcurrency, &write_input_, nullptr, detail::BatchScope::kLane});
    } else if (engine_.poll(oldest, Goal::kValue)) {
      EXPECT_TRUE(engine_.read_value(oldest).status.ok());
      ++finished_count_;
    } else {
      blocker_ = engine_.get_blocker();
      if (engine_.run_timers(oldest, kTime) > kTime) phase_ = Phase::kSubscribed;
    }
  }

 private:
  static constexpr Nanoseconds kTime = 1;
  enum class Phase : std::uint8_t { kRunning, kSubscribed, kAsleep };

  Call call_;
  InputWriter write_input_ = [](std::span<std::byte> input) { std::ranges::fill(input, std::byte{1}); };
  ThreadPlatform platform_;
  Statistics statistics_;
  RankEngine engine_;
  std::array<PendingCall, 12> calls_;
  std::size_t started_count_ = 0;
  std::size_t finished_count_ = 0;
  Phase phase_ = Phase::kRunning;
  Blocker blocker_;
  std::uint32_t armed_value_ = 0;
};

TEST(LeaderWaker, WakesALeaderAfterAnUnrelatedSignalHasEndedItsSubscription) {
  const auto operation = make_operator<LinearMap>("compose", {}, &test::compose_linear_maps, {.is_exact = true});
  for (int seed = 1; seed <= 200; ++seed) {
    const int lane_count = 2 + seed % 7;
    const EpochConfig config{.endpoints = {{.rank_count = lane_count, .lane_count = lane_count}}};
    const SharedMapping mapping(create_shared_memory(get_shared_region_bytes(config)));
    const SharedRegion region = SharedRegion::create(mapping.get_address(), config);
    const Call call{.collective = Collective::kExclusiveScanWithTotal,
                    .commit = Commit::kDeferred,
                    .count = seed % 2 == 0 ? 1U : 500U,
                    .operation = operation.get_view()};
    std::deque<SteppedLeader> leaders;
    for (int rank = 0; rank < lane_count; ++rank) leaders.emplace_back(region, rank, call);
    std::mt19937 random(seed);
    while (std::ranges::any_of(leaders, &SteppedLeader::is_runnable)) {
      if (SteppedLeader& leader = leaders[random() % leaders.size()]; leader.is_runnable()) leader.run_step();
    }
    ASSERT_TRUE(std::ranges::all_of(leaders, &SteppedLeader::is_finished)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace rankscan::protocol
