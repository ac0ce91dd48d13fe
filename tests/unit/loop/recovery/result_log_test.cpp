#include "loop/recovery/result_log.hpp"

#include <gtest/gtest.h>

namespace rankscan::loop {
namespace {

// Returns the index of the loop that a call with `key` selects, and passes that loop.
std::uint64_t call_loop(ResultLog& log, std::uint64_t key) {
  const std::uint64_t index = log.select_loop(key);
  if (index < log.get_end_index()) {
    EXPECT_EQ(log.replay_loop(index).key, key);
  }
  return index;
}

ResultLog make_received_log(std::vector<LoopOutcome> outcomes, std::uint64_t running_key) {
  ResultLog log;
  log.add_received_outcomes(std::move(outcomes), running_key);
  return log;
}

TEST(ResultLog, DistinctKeysAreReplayedInOrder) {
  ResultLog log = make_received_log({{10}, {11}, {12}}, 13);
  for (const std::uint64_t index : {0, 1, 2, 3}) EXPECT_EQ(call_loop(log, 10 + index), index);
}

TEST(ResultLog, AKeySelectsALaterLoopButNoEarlierOne) {
  ResultLog log = make_received_log({{10}, {11}, {12}}, 13);
  EXPECT_EQ(call_loop(log, 11), 1U);
  EXPECT_EQ(call_loop(log, 10), 3U);
}

TEST(ResultLog, AnUnknownKeyGetsNoResult) {
  ResultLog log = make_received_log({{10}}, 11);
  EXPECT_EQ(call_loop(log, 99), 1U);
}

TEST(ResultLog, EqualKeysSelectNoLoop) {
  ResultLog log = make_received_log({{10}, {10}, {11}, {12}}, 12);
  EXPECT_THROW(call_loop(log, 10), std::runtime_error);
  EXPECT_THROW(call_loop(log, 12), std::runtime_error);
  EXPECT_EQ(call_loop(log, 11), 2U);
}

TEST(ResultLog, AProcessThatHasRunTheLoopsMayRepeatAKey) {
  ResultLog log = make_received_log({{10}}, 11);
  log.add_own_outcome({11});
  EXPECT_EQ(call_loop(log, 11), 2U);
  EXPECT_EQ(call_loop(log, 10), 2U);
}

TEST(ResultLog, TheKeyOfALoopThatWasJoinedAfterItsLastStepIsNotAcceptedAgain) {
  ResultLog log;
  log.record_late_join(10);
  log.add_own_outcome({10});
  EXPECT_THROW(call_loop(log, 10), std::runtime_error);
  EXPECT_EQ(call_loop(log, 11), 1U);
}

TEST(ResultLog, AFailurePrecedesItsRetryAndBelongsToNoOtherLoop) {
  const std::vector<LoopOutcome> outcomes{{10, StatusCode::kOperatorFailed}, {10}};
  ResultLog log = make_received_log(outcomes, 11);
  EXPECT_EQ(call_loop(log, 10), 0U);
  EXPECT_EQ(call_loop(log, 10), 1U);
  EXPECT_EQ(call_loop(log, 11), 2U);
  log = make_received_log(outcomes, 11);
  EXPECT_EQ(call_loop(log, 11), 2U);
}

TEST(ResultLog, MemoryAndTransfersAreBounded) {
  constexpr std::size_t kRecordBytes = 1000;
  ResultLog log(10 * kRecordBytes);
  for (int index = 0; index < 100; ++index) {
    log.add_own_outcome({.carry = std::vector<std::byte>(kRecordBytes - sizeof(LoopOutcome))});
  }
  EXPECT_EQ(log.get_end_index(), 100U);
  EXPECT_EQ(log.get_first_index(), 86U);
  EXPECT_EQ(log.copy_outcomes(86, 1).size(), 1U);
  EXPECT_EQ(log.copy_outcomes(86, 3 * kRecordBytes).size(), 3U);
  EXPECT_EQ(log.copy_outcomes(98, 3 * kRecordBytes).size(), 2U);
}

}  // namespace
}  // namespace rankscan::loop
