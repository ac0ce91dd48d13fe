#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <barrier>
#include <thread>

#include "job/foreign_job.hpp"
#include "transport/keys.hpp"

namespace rankscan::job {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

TEST(BootstrapJob, TheAgentsOfAllMachinesGetOneKeyThatNoContributionContains) {
  constexpr int kRankCount = 5;
  constexpr int kMachineCount = 3;
  std::vector<std::string> contributions(kRankCount);
  std::string transcript;
  std::barrier barrier(kRankCount);
  std::array<std::optional<protocol::Key>, kRankCount> keys;
  const auto run_rank = [&](int rank) {
    const auto gather = [&](const std::string& contribution) {
      contributions[rank] = contribution;
      barrier.arrive_and_wait();
      std::vector<std::string> result = contributions;
      for (int source = 0; rank == 0 && source < kRankCount; ++source) transcript += result[source];
      barrier.arrive_and_wait();
      return result;
    };
    const auto get_variable = [rank](std::string_view name) {
      return name == "RANKSCAN_HOST" ? std::optional(std::to_string(rank % kMachineCount)) : std::nullopt;
    };
    keys[rank] = exchange_job_description({rank, kRankCount, gather}, get_variable).key;
  };
  std::vector<std::jthread> threads(kRankCount);
  for (int rank = 0; rank < kRankCount; ++rank) threads[rank] = std::jthread(run_rank, rank);
  threads.clear();

  ASSERT_TRUE(keys[0].has_value());
  for (int rank = 1; rank < kMachineCount; ++rank) EXPECT_EQ(keys[rank], keys[0]) << "rank " << rank;
  EXPECT_THAT(transcript, Not(HasSubstr(transport::format_key(*keys[0]))));
  EXPECT_THAT(transcript, Not(HasSubstr(std::string(keys[0]->begin(), keys[0]->end()))));
}

TEST(BootstrapJob, OnlyTheRecipientCanDecryptAnUnmodifiedKey) {
  const protocol::Key key = transport::generate_key();
  const transport::KeyRecipient recipient;
  std::string ciphertext = transport::encrypt_key(key, recipient.format_public_key());
  EXPECT_EQ(recipient.decrypt_key(ciphertext), key);
  EXPECT_THROW(static_cast<void>(transport::KeyRecipient().decrypt_key(ciphertext)), Error);
  ciphertext.back() = ciphertext.back() == '0' ? '1' : '0';
  EXPECT_THROW(static_cast<void>(recipient.decrypt_key(ciphertext)), Error);
  EXPECT_THROW(transport::encrypt_key(key, "not a key"), Error);
}

}  // namespace
}  // namespace rankscan::job
