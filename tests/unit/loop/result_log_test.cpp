#include "loop/result_log.hpp"

#include <gtest/gtest.h>

namespace rankscan::loop {
namespace {

// Returns the digest of the replayed record, or 0.
std::uint64_t replay_digest(ResultLog& log, const LoopKey& key) {
  const LoopRecord* record = log.replay_loop(key, 1);
  return record != nullptr ? record->summary.digest : 0;
}

// Three loops with one configuration, whose directories and digests are 1 to 3. The running loop has directory 4.
ResultLog make_received_log() {
  ResultLog log(1);
  for (std::uint64_t day = 1; day <= 3; ++day)
    log.add_received_record({.key = {7, day}, .summary = {.digest = day}}, {7, 4});
  return log;
}

TEST(ResultLog, ARankWithItsOwnPathsReplaysInOrder) {
  ResultLog log = make_received_log();
  for (const std::uint64_t expected : {1, 2, 3, 0}) EXPECT_EQ(replay_digest(log, {7, 99}), expected);
}

TEST(ResultLog, AnEqualPathSelectsALaterLoop) {
  ResultLog log = make_received_log();
  EXPECT_EQ(replay_digest(log, {7, 2}), 2U);
  EXPECT_EQ(replay_digest(log, {7, 4}), 0U);
}

TEST(ResultLog, AnotherConfigurationGetsNoResult) {
  ResultLog log = make_received_log();
  EXPECT_EQ(replay_digest(log, {8, 1}), 0U);
}

TEST(ResultLog, AFailureIsReplayedUnlessThisProcessGotItFromAnotherCall) {
  const auto is_replayed = [](std::uint64_t first_recovery_count, std::uint64_t call_recovery_count) {
    ResultLog log(first_recovery_count);
    log.add_received_record({.recovery_count = 5, .code = StatusCode::kMismatch}, {});
    return log.replay_loop({}, call_recovery_count) != nullptr;
  };
  EXPECT_TRUE(is_replayed(6, 6));  // The process was started after the failure.
  EXPECT_TRUE(is_replayed(0, 5));  // It was evicted in that loop, and is still in it.
  EXPECT_FALSE(is_replayed(5, 6));
}

TEST(ResultLog, MemoryAndTransfersAreBounded) {
  constexpr std::size_t kRecordBytes = 1000;
  ResultLog log(0, 10 * kRecordBytes);
  for (int index = 0; index < 100; ++index) {
    log.add_own_record({.carry = std::vector<std::byte>(kRecordBytes - sizeof(LoopRecord))});
  }
  EXPECT_EQ(log.get_end_index(), 100U);
  EXPECT_EQ(log.get_first_index(), 86U);
  EXPECT_EQ(log.copy_records(86, 1).size(), 1U);
  EXPECT_EQ(log.copy_records(86, 3 * kRecordBytes).size(), 3U);
  EXPECT_EQ(log.copy_records(98, 3 * kRecordBytes).size(), 2U);
}

}  // namespace
}  // namespace rankscan::loop
