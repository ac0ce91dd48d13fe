#include "loop/result_log.hpp"

#include <gtest/gtest.h>

namespace rankscan::loop {
namespace {

constexpr std::uint64_t kConfiguration = 7;

LoopKey make_key(RankSignature signature) { return {kConfiguration, 1, true, {}, {signature}}; }

// Returns the digest of the replayed record, or 0.
std::uint64_t replay_digest(ResultLog& log, RankSignature signature, std::uint64_t configuration = kConfiguration) {
  const auto matches = [&](const LoopKey& key, MatchLevel level) {
    return key.configuration == configuration &&
           (level < MatchLevel::kInput || (!key.signatures.empty() && key.signatures[0].input == signature.input));
  };
  const LoopRecord* record = log.replay_loop(matches, 1);
  return record != nullptr ? record->summary.digest : 0;
}

// The finished loops have one configuration, and digests from 1 on.
ResultLog make_received_log(const std::vector<RankSignature>& signatures = {{1}, {2}, {3}},
                            const LoopKey& running_key = make_key({4})) {
  std::vector<LoopRecord> records;
  records.reserve(signatures.size());
  for (const RankSignature& signature : signatures) {
    records.push_back({.key = make_key(signature), .summary = {.digest = records.size() + 1}});
  }
  ResultLog log(1);
  log.add_received_records(records, running_key);
  return log;
}

TEST(ResultLog, ARankWithItsOwnPathsReplaysInOrder) {
  ResultLog log = make_received_log();
  for (const std::uint32_t path : {1, 2, 3, 4}) EXPECT_EQ(replay_digest(log, {path}), path % 4);
}

TEST(ResultLog, AnEqualPathSelectsALaterLoop) {
  ResultLog log = make_received_log();
  EXPECT_EQ(replay_digest(log, {2}), 2U);
  EXPECT_EQ(replay_digest(log, {4}), 0U);
}

TEST(ResultLog, AnotherConfigurationGetsNoResult) {
  ResultLog log = make_received_log();
  EXPECT_EQ(replay_digest(log, {1}, kConfiguration + 1), 0U);
}

TEST(ResultLog, AnUnknownInputSelectsNoneOfSeveralLoops) {
  ResultLog log = make_received_log();
  EXPECT_THROW(replay_digest(log, {99}), std::runtime_error);
  EXPECT_EQ(replay_digest(log, {3}), 3U);
  EXPECT_THROW(replay_digest(log, {5}), std::runtime_error);  // The program has omitted the running loop.
}

TEST(ResultLog, EqualInputsSelectNoLoop) {
  ResultLog log = make_received_log({{1}, {1}, {2}});
  EXPECT_THROW(replay_digest(log, {1}), std::runtime_error);
  EXPECT_EQ(replay_digest(log, {2}), 3U);
}

TEST(ResultLog, ALoopThatTheRankHadNotReachedIsExcludedOnlyByItsPath) {
  ResultLog log = make_received_log({{1}}, {.configuration = kConfiguration, .step_count = 1});
  EXPECT_THROW(replay_digest(log, {1}), std::runtime_error);
  EXPECT_THROW(replay_digest(log, {2}), std::runtime_error);
  log = make_received_log({{1}}, {.configuration = kConfiguration, .step_count = 1, .signatures = {{2}}});
  EXPECT_EQ(replay_digest(log, {1}), 1U);
  EXPECT_EQ(replay_digest(log, {2}), 0U);
}

// The first loop has failed and its retry has returned. The digests 1 and 2 stand for those records.
ResultLog make_retry_log(const LoopKey& failed_key) {
  ResultLog log(1);
  log.add_received_records({{.key = failed_key, .code = StatusCode::kOperatorFailed, .summary = {.digest = 1}},
                            {.key = make_key({1}), .summary = {.digest = 2}}},
                           make_key({2}));
  return log;
}

TEST(ResultLog, AFailurePrecedesItsRetryAndBelongsToNoOtherLoop) {
  const LoopKey entry_key{.configuration = kConfiguration};
  for (const LoopKey& failed_key : {make_key({1}), entry_key}) {
    ResultLog log = make_retry_log(failed_key);
    EXPECT_EQ(replay_digest(log, {1}), 1U);
    EXPECT_EQ(replay_digest(log, {1}), 2U);
    EXPECT_EQ(replay_digest(log, {2}), 0U);
  }
  ResultLog log = make_retry_log(make_key({1}));
  EXPECT_EQ(replay_digest(log, {2}), 0U);
  log = make_retry_log(entry_key);
  EXPECT_THROW(replay_digest(log, {2}), std::runtime_error);
  log = make_retry_log({.configuration = kConfiguration + 1});
  EXPECT_EQ(replay_digest(log, {2}), 0U);
}

TEST(ResultLog, AFailureIsReplayedUnlessThisProcessGotItFromAnotherCall) {
  const auto is_replayed = [](std::uint64_t first_recovery_count, std::uint64_t call_recovery_count) {
    ResultLog log(first_recovery_count);
    log.add_received_records({{.recovery_count = 5, .code = StatusCode::kMismatch}}, {});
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
