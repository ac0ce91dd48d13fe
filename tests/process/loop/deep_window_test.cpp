// A long loop on several hosts has four batches in flight. Faults and mispredictions then change no result.
#include <gmock/gmock.h>

#include <csignal>

#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

constexpr std::uint64_t kStepCount = 12'000;
constexpr std::uint64_t kPartitionCount = 60;

// Returns a hash of the state that results.
template <typename Maps>
std::uint64_t apply_event(const StepContext& context, std::int64_t price, Maps maps) {
  AffineMap& map = maps[(context.step * 7 + context.partition * context.partition) % maps.size()];
  AffineMap event{.translation = {100 * Int128{context.partition}, -1000 * price, 0}};
  event.linear[kFees][kPosition] = static_cast<std::int64_t>(context.step % 3);
  map = compose_maps(map, event);
  return static_cast<std::uint64_t>(map.translation[kFees] * 31 + map.translation[kCash]);
}

// It changes a few times.
std::int64_t get_price(std::uint64_t /*step*/, std::span<const AffineMap> carry) {
  return 5 + static_cast<std::int64_t>(carry[0].translation[kPosition] * std::ssize(carry) / 700'000'000);
}

template <typename Maps>
void run_with_kills(Communicator& communicator, std::size_t map_count) {
  const std::vector<AffineMap> initial(map_count, {.linear = {}});
  const auto step = [&](const StepContext& context, std::int64_t price, Maps maps, StepOutput& output) {
    const std::uint64_t epoch = communicator.get_recovery_count();
    if (epoch < 2 && std::cmp_equal(communicator.rank(), 2 + epoch) && context.step == 4'000 * (epoch + 1))
      std::raise(SIGKILL);
    output.add_to_digest(apply_event(context, price, maps));
  };
  StepLoop loop(communicator, make_affine_operator(),
                {.step_count = kStepCount, .partition_count = kPartitionCount, .window = 512});
  const auto result = loop.run(initial, get_price, step);
  EXPECT_EQ(communicator.get_recovery_count(), 2U);
  EXPECT_GT(result.statistics.parameter_change_count, 0U);
  std::vector<AffineMap> expected = initial;
  std::uint64_t digest = 0;
  for (StepContext context; context.step < kStepCount; ++context.step) {
    const std::int64_t price = get_price(context.step, expected);
    for (context.partition = 0; context.partition < kPartitionCount; ++context.partition)
      digest += apply_event(context, price, std::span(expected));
  }
  EXPECT_TRUE(result.carry == expected);
  EXPECT_EQ(result.digest, digest);
}

constexpr const char* kJob = "-n 6 --virtual-nodes 3 --cores 1 --max-restarts 2 --timeout 60s";

TEST(DeepWindow, SurvivesKilledRanksWithAShortCarry) {
  run_on_ranks(kJob, [](Communicator& communicator) { run_with_kills<std::span<AffineMap>>(communicator, 16); });
}

// Only lane leaders then get the snapshot, in its wire format.
TEST(DeepWindow, SurvivesKilledRanksWithALongCarry) {
  run_on_ranks(kJob, [](Communicator& communicator) { run_with_kills<SparseView<AffineMap>>(communicator, 200); });
}

}  // namespace
}  // namespace rankscan::test
