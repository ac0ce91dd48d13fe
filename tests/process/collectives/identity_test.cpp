// A costly operator is not applied to identities, in calls and in the step loop, and the results keep their bits.
#include <chrono>

#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

constexpr std::size_t kElementCount = 64;
constexpr std::uint64_t kStepCount = 200;

struct Line {
  std::uint64_t slope = 1;
  std::uint64_t offset = 0;

  bool operator==(const Line&) const = default;
};

struct CountedComposition {
  bool is_exact;
  std::chrono::microseconds cost;
  std::uint64_t* application_count;

  Line operator()(const Line& lower, const Line& upper) const noexcept {
    ++*application_count;
    for (const auto end = std::chrono::steady_clock::now() + cost; std::chrono::steady_clock::now() < end;) {
    }
    // The product depends on the parenthesisation, and is 0 for an identity.
    const std::uint64_t error = is_exact ? 0 : lower.offset * upper.offset;
    return {lower.slope * upper.slope, upper.slope * lower.offset + upper.offset + error};
  }
};

// Changes element 0 and one other.
void write_input(std::uint64_t step, std::uint64_t rank, std::span<Line> input) {
  input[0] = input[(step * 7 + rank * rank) % kElementCount] = {2 * (step + rank) + 3, step * rank + 1};
}

std::uint64_t hash_lines(std::span<const Line> lines, std::uint64_t hash = 0) {
  for (const Line& line : lines) hash = (hash * 1'000'003 + line.slope) * 999'983 + line.offset;
  return hash;
}

std::uint64_t run_calls(Communicator& communicator, const auto& operation) {
  std::uint64_t hash = 0;
  for (std::uint64_t step = 0; step < kStepCount; ++step) {
    std::vector<Line> values(kElementCount);
    write_input(step, communicator.rank(), values);
    communicator.exclusive_scan(values, values, operation).throw_if_failed();
    hash = hash_lines(values, hash);
  }
  return hash;
}

std::uint64_t run_loop(Communicator& communicator, const auto& operation) {
  const auto result =
      StepLoop(communicator, operation, {.step_count = kStepCount})
          .run(
              std::vector<Line>(kElementCount, {3, 5}), [](std::uint64_t /*step*/, auto /*carry*/) { return 0; },
              [&](std::uint64_t step, int /*parameters*/, auto input) {
                write_input(step, communicator.rank(), input);
              },
              [](std::uint64_t step, int /*parameters*/, auto state, StepOutput& output) {
                output.add_to_digest(hash_lines(state, step));
              });
  return hash_lines(result.carry, result.digest);
}

// The reference is the same function as a whole-vector operator that is not declared element-wise.
void compare_with_reference(Communicator& communicator, const auto& run) {
  for (const bool is_exact : {true, false}) {
    std::array<std::uint64_t, 2> counts{};
    auto& [reference_count, count] = counts;
    const CountedComposition reference{is_exact, {}, &reference_count};
    const auto compose_vectors = [&](std::span<const Line> lower, std::span<const Line> upper,
                                     std::span<Line> result) noexcept {
      std::ranges::transform(lower, upper, result.begin(), reference);
    };
    const std::uint64_t expected =
        run(communicator, make_operator("reference", Line{}, compose_vectors, {.is_exact = is_exact}));
    EXPECT_EQ(run(communicator,
                  make_operator("costly", Line{}, CountedComposition{is_exact, std::chrono::microseconds(5), &count},
                                {.is_exact = is_exact, .has_exact_identity = true})),
              expected);
    communicator.all_reduce(counts, counts, make_sum_operator<std::uint64_t>()).throw_if_failed();
    EXPECT_LT(count, reference_count / 3) << "is_exact " << is_exact;
  }
}

using Identities = LayoutTest;

TEST_P(Identities, AreCopiedInCalls) {
  run_on_ranks("-n 5 --timeout 30s " + GetParam(), [](Communicator& communicator) {
    compare_with_reference(communicator, [](auto&&... arguments) { return run_calls(arguments...); });
  });
}

TEST_P(Identities, AreCopiedInTheStepLoop) {
  run_on_ranks("-n 5 --timeout 30s " + GetParam(), [](Communicator& communicator) {
    compare_with_reference(communicator, [](auto&&... arguments) { return run_loop(arguments...); });
  });
}

INSTANTIATE_TEST_SUITE_P(Layouts, Identities, testing::ValuesIn(list_layouts()), make_layout_name);

}  // namespace
}  // namespace rankscan::test
