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

void spin_for(std::chrono::microseconds duration) noexcept {
  for (const auto end = std::chrono::steady_clock::now() + duration; std::chrono::steady_clock::now() < end;) {
  }
}

struct CountedComposition {
  bool is_exact;
  std::chrono::microseconds cost;
  std::uint64_t* application_count;
  std::uint64_t* identity_pair_count = nullptr;  // Applications whose operands are both the identity.

  Line operator()(const Line& lower, const Line& upper) const noexcept {
    ++*application_count;
    if (identity_pair_count != nullptr && lower == Line{} && upper == Line{}) ++*identity_pair_count;
    spin_for(cost);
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

// The reference is the same function as a whole-vector operator that is not declared element-wise. A loop cannot verify
// the has_exact_identity of a rounding operator, so it copies an element only if both operands are the identity.
// The plan determines how many such pairs there are, so the bound requires 95% of the reference's to be saved.
void compare_with_reference(Communicator& communicator, bool is_loop, const auto& run) {
  for (const bool is_exact : {true, false}) {
    std::array<std::uint64_t, 3> counts{};
    auto& [reference_count, identity_pair_count, count] = counts;
    const CountedComposition reference{is_exact, {}, &reference_count, &identity_pair_count};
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
    if (is_loop && !is_exact) {
      EXPECT_GT(identity_pair_count, reference_count / 4);
      EXPECT_LT(count, reference_count - identity_pair_count * 95 / 100);
    } else {
      EXPECT_LT(count, reference_count / 3) << "is_exact " << is_exact;
    }
  }
}

// 0 is neutral for all but the rare negative operands.
std::int64_t find_costly_maximum(std::int64_t lower, std::int64_t upper) noexcept {
  spin_for(std::chrono::microseconds(2));
  return std::max(lower, upper);
}

// Element 0 is the identity only on rank 1 in the last step.
void write_signed_input(std::uint64_t step, int rank, std::span<std::int64_t> input) {
  input[0] = step + 1 < kStepCount || rank != 1 ? -1 : 0;
  input[1 + (step + rank) % (kElementCount - 1)] = 1;
}

using Identities = LayoutTest;

TEST_P(Identities, AreCopiedInCalls) {
  run_on_ranks("-n 5 --timeout 30s " + GetParam(), [](Communicator& communicator) {
    compare_with_reference(communicator, /*is_loop=*/false,
                           [](auto&&... arguments) { return run_calls(arguments...); });
  });
}

TEST_P(Identities, AreCopiedInTheStepLoop) {
  run_on_ranks("-n 5 --timeout 30s " + GetParam(), [](Communicator& communicator) {
    compare_with_reference(communicator, /*is_loop=*/true, [](auto&&... arguments) { return run_loop(arguments...); });
  });
}

TEST_P(Identities, AreCombinedIfTheyAreNeutralOnlyForMostOperands) {
  run_on_ranks("-n 5 --timeout 30s " + GetParam(), [](Communicator& communicator) {
    const auto maximum = make_operator<std::int64_t>("maximum", 0, &find_costly_maximum, {.is_exact = true});
    const auto fold = [&](std::uint64_t step, int /*parameters*/, std::span<std::int64_t> input) {
      write_signed_input(step, communicator.rank(), input);
    };
    std::vector<std::int64_t> values;
    for (std::uint64_t step = 0; step < kStepCount; ++step) {
      values.assign(kElementCount, 0);
      fold(step, 0, values);
      communicator.all_reduce(values, values, maximum).throw_if_failed();
    }
    EXPECT_EQ(values[0], 0);

    const auto result = StepLoop(communicator, maximum, {.step_count = kStepCount})
                            .run(
                                std::vector<std::int64_t>(kElementCount, -1), [](auto&&... /*arguments*/) { return 0; },
                                fold, [](auto&&... /*arguments*/) {});
    EXPECT_EQ(result.carry[0], 0);
  });
}

TEST_P(Identities, AreCombinedOnceTheOperatorHasOtherParameters) {
  run_on_ranks("-n 5 --timeout 30s " + GetParam(), [](Communicator& communicator) {
    std::int64_t lower_bound = 0;
    const auto find_bounded_maximum = [&](std::int64_t lower, std::int64_t upper) noexcept {
      return std::max(find_costly_maximum(lower, upper), lower_bound);
    };
    const auto maximum = make_operator<std::int64_t>("maximum", 0, find_bounded_maximum, {.is_exact = true});
    for (std::uint64_t step = 0; step < kStepCount; ++step) {
      lower_bound = step + 1 < kStepCount ? 0 : 7;
      std::vector<std::int64_t> values(kElementCount);
      communicator.all_reduce(values, values, maximum).throw_if_failed();
      EXPECT_EQ(values.back(), lower_bound);
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Layouts, Identities, testing::ValuesIn(list_layouts()), make_layout_name);

}  // namespace
}  // namespace rankscan::test
