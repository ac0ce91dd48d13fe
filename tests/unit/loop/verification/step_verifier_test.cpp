#include "loop/verification/step_verifier.hpp"

#include <gtest/gtest.h>

#include <array>

#include "rankscan/builtin_operators.hpp"

namespace rankscan::loop {
namespace {

constexpr int kLaneCount = 3;

// Each lane's start state, end state and next carry, for a vector of one element.
using LaneValues = std::array<std::array<std::uint64_t, 3>, kLaneCount>;

constexpr LaneValues kSequentialValues{{{10, 11, 13}, {11, 11, 13}, {11, 13, 13}}};

Hash128 sum_lanes(const LaneValues& values) {
  const auto sum_operator = make_sum_operator<std::uint64_t>();
  const BlockOperator operation(sum_operator.get_view(), sizeof(std::uint64_t));
  const AlignedBuffer block = operation.allocate_blocks(1);
  const auto make_block = [&](const std::uint64_t& value) {
    operation.seed_state(0, reinterpret_cast<const std::byte*>(&value), nullptr, nullptr, block.get());
    return block.get();
  };
  Hash128 sum;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    StepVerifier verifier(operation, {}, {lane, lane + 1, kLaneCount}, /*has_sparse_blocks=*/false, 0);
    const auto& [start, end, next_carry] = values.at(lane);
    verifier.record_start_state(0, make_block(start));
    verifier.record_end_state(0, make_block(end));
    const std::byte* const carry = make_block(next_carry);
    verifier.record_own_carry(0, verifier.describe_next_carry(carry, operation.get_vector(carry)));
    sum += verifier.sum_steps(1);
  }
  return sum;
}

TEST(StepVerifier, AnyWrongStateOrCarryChangesTheSum) {
  EXPECT_TRUE(sum_lanes(kSequentialValues).is_zero());
  // The first lane's start state is a copy of the previous step's carry.
  for (int index = 1; index < 3 * kLaneCount; ++index) {
    LaneValues values = kSequentialValues;
    ++values.at(index / 3).at(index % 3);
    EXPECT_FALSE(sum_lanes(values).is_zero()) << index;
  }
}

TEST(StepVerifier, AWrongStateThatALaneLeavesUnchangedChangesTheSum) {
  LaneValues values = kSequentialValues;
  values[1] = {99, 99, 13};
  EXPECT_FALSE(sum_lanes(values).is_zero());
}

}  // namespace
}  // namespace rankscan::loop
