#include "loop/recovery/snapshot.hpp"

#include <gtest/gtest.h>

#include <stdexcept>

namespace rankscan::loop {
namespace {

std::size_t count_snapshots(const SnapshotHistory& history) {
  std::size_t count = 0;
  for (auto* snapshot = history.find_latest(UINT64_MAX); snapshot != nullptr; ++count) {
    snapshot = history.find_latest(snapshot->step - 1);
  }
  return count;
}

TEST(SnapshotHistory, RepeatedStepsAreProportionalToTheRollbackDistance) {
  constexpr std::uint64_t kLastStep = 10'000;
  SnapshotHistory history;
  for (std::uint64_t step = 1; step <= kLastStep; ++step) history.add_snapshot({.step = step});
  EXPECT_LE(count_snapshots(history), 24U);
  for (const std::uint64_t distance : {0, 1, 10, 100, 1000}) {
    const Snapshot* snapshot = history.find_latest(kLastStep - distance);
    ASSERT_NE(snapshot, nullptr);
    EXPECT_LE(snapshot->step, kLastStep - distance);
    EXPECT_GE(snapshot->step, kLastStep - 3 * distance);
  }
}

TEST(SnapshotHistory, KeepsTwoLargeSnapshotsIncludingTheLatest) {
  SnapshotHistory history;
  for (const std::uint64_t step : {1, 2, 9, 3, 4}) {
    history.add_snapshot({.step = step, .carry = std::vector<std::byte>(1'000'000)});
  }
  EXPECT_EQ(count_snapshots(history), 2U);
  EXPECT_EQ(history.find_latest(UINT64_MAX)->step, 9U);
}

TEST(CheckpointState, ReadsAndWritesVersion1AndRefusesOthers) {
  std::vector<std::byte> state(18);
  state[0] = std::byte{1};
  state[8] = std::byte{42};
  state[17] = std::byte{7};
  const Snapshot snapshot = decode_checkpoint_state(5, state);
  EXPECT_EQ(snapshot.digest, 42U);
  EXPECT_EQ(snapshot.carry, (std::vector{std::byte{0}, std::byte{7}}));
  EXPECT_EQ(encode_checkpoint_state(snapshot), state);
  EXPECT_THROW(std::ignore = decode_checkpoint_state(5, std::span(state).first(15)), std::runtime_error);
  state[0] = std::byte{2};
  EXPECT_THROW(std::ignore = decode_checkpoint_state(5, state), std::runtime_error);
}

}  // namespace
}  // namespace rankscan::loop
