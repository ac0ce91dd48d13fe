// An agent retransmits each message in the form that the lane's leader has sent: encoded or unencoded.
#include <xxhash.h>

#include <array>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

// The map x -> factor * x + offset, modulo 2^64.
struct LinearMap {
  std::uint64_t factor = 1;
  std::uint64_t offset = 0;

  bool operator==(const LinearMap&) const = default;
};

constexpr auto kComposeMaps = [](const LinearMap& lower, const LinearMap& upper) noexcept {
  return LinearMap{upper.factor * lower.factor, upper.factor * lower.offset + upper.offset};
};

constexpr std::uint64_t kStepCount = 400;
constexpr std::size_t kElementCount = 1024;

std::uint64_t hash_words(std::array<std::uint64_t, 3> words) { return XXH3_64bits(words.data(), sizeof words); }

// Composes a rank's input onto `maps`, and returns a hash of the result. In random runs of steps and on random ranks,
// the input is incompressible; otherwise it has one element.
std::uint64_t apply_input(std::uint64_t step, std::uint64_t rank, std::span<LinearMap> maps) {
  const bool is_dense = hash_words({step / 5, rank}) % 4 == 0;
  for (std::size_t index = 0; index < maps.size(); ++index) {
    if (!is_dense && index != step % maps.size()) continue;
    const std::uint64_t word = hash_words({step, rank, index});
    maps[index] = kComposeMaps(maps[index], {word | 1U, word * word});
  }
  return XXH3_64bits(maps.data(), maps.size_bytes());
}

void check_loop(Communicator& communicator) {
  std::vector<LinearMap> expected(kElementCount);
  std::uint64_t expected_digest = 0;
  for (std::uint64_t step = 0; step < kStepCount; ++step) {
    for (int rank = 0; rank < communicator.size(); ++rank) expected_digest += apply_input(step, rank, expected);
  }
  const auto fold = [&](std::uint64_t step, int /*parameters*/, std::span<LinearMap> input) {
    apply_input(step, communicator.rank(), input);
  };
  const auto apply = [&](std::uint64_t step, int /*parameters*/, std::span<LinearMap> state, StepOutput& output) {
    output.add_to_digest(apply_input(step, communicator.rank(), state));
  };
  for (const std::uint32_t window : {1U, 8U, 64U}) {
    StepLoop loop(communicator, make_operator("linear", LinearMap{}, kComposeMaps, {.is_exact = true}),
                  {.step_count = kStepCount, .window = window});
    const auto result = loop.run(
        std::vector<LinearMap>(kElementCount), [](auto&&...) { return 0; }, fold, apply);
    EXPECT_EQ(result.digest, expected_digest) << window;
    EXPECT_TRUE(std::ranges::equal(result.carry, expected)) << window;
  }
  std::array request_count{communicator.get_statistics().retransmission_requests};
  communicator.all_reduce(request_count, request_count, make_sum_operator<std::uint64_t>()).throw_if_failed();
  EXPECT_GT(request_count[0], 0U);
  EXPECT_EQ(communicator.get_recovery_count(), 0U);
}

TEST(EncodedMessages, ALossyLinkCarriesBothFormsWithoutARecovery) {
  run_on_ranks("-n 8 --virtual-nodes 4 --cores 1 --link-loss 5 --link-jitter 200us --timeout 30s", check_loop);
}

}  // namespace
}  // namespace rankscan::test
