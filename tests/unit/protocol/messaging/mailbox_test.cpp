#include "protocol/messaging/mailbox.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint32_t kFragmentBytes = 32'768;

class MailboxTest : public ::testing::Test {
 protected:
  // Stores a message that has one fragment, and returns true if it is new.
  bool store_message(const MessageKey& key, std::uint32_t byte_count, DatagramKind kind = DatagramKind::kEager) {
    const FragmentHeader header{.kind = kind, .burst_end = byte_count, .key = key, .position = {byte_count, 0}};
    return mailbox_.store_fragment(header, std::vector<std::byte>(byte_count), 0).added_bytes != 0;
  }

  [[nodiscard]] Nanoseconds get_gap_delay() const { return loss_estimator_.get_reordering_delay(); }
  [[nodiscard]] const Mailbox& get_mailbox() const { return mailbox_; }

 private:
  EpochSettings settings_{.max_segment_bytes = 2048};
  std::vector<std::byte> memory_{get_mailbox_bytes(settings_)};
  LossEstimator loss_estimator_{settings_.costs};
  Mailbox mailbox_{memory_.data(), settings_, loss_estimator_};
};

TEST_F(MailboxTest, OnlyALaterExecutionOfTheSameSenderAndRoundOvertakesAMessage) {
  const MessageKey missing{.execution = 5, .sender = 1, .round = 2, .entry = 1};
  ASSERT_TRUE(store_message({.execution = 4, .sender = 1, .round = 2, .entry = 0}, 8));
  ASSERT_TRUE(store_message({.execution = 6, .sender = 3, .round = 2, .entry = 2}, 8));
  ASSERT_TRUE(store_message({.execution = 6, .sender = 1, .round = 1, .entry = 2}, 8));
  EXPECT_FALSE(get_mailbox().has_later_message(missing));
  ASSERT_TRUE(store_message({.execution = 7, .sender = 1, .round = 2, .entry = 3}, 8));
  EXPECT_TRUE(get_mailbox().has_later_message(missing));
}

TEST_F(MailboxTest, ALateDuplicateKeepsTheMessagesOfALaterExecution) {
  const MessageKey earlier{.execution = 1, .sender = 1};
  const MessageKey later{.execution = 5, .sender = 1};
  ASSERT_TRUE(store_message(earlier, 8));
  ASSERT_TRUE(store_message(later, 8));
  EXPECT_FALSE(store_message(earlier, 8));
  EXPECT_NE(get_mailbox().find(later), nullptr);
}

TEST_F(MailboxTest, NeedlessRetransmissionOfALongMessageDelaysGapRequestsUntilExecutionsPass) {
  const Nanoseconds base_delay = get_gap_delay();
  ASSERT_TRUE(store_message({.execution = 1}, kFragmentBytes));
  EXPECT_FALSE(store_message({.execution = 1}, kFragmentBytes, DatagramKind::kGranted));
  EXPECT_GT(get_gap_delay(), base_delay);
  for (ExecutionIndex execution = 2; execution < 10; ++execution)
    ASSERT_TRUE(store_message({.execution = execution}, 8));
  EXPECT_EQ(get_gap_delay(), base_delay);
}

TEST_F(MailboxTest, RepairsAndShortDuplicatesLeaveTheGapDelayUnchanged) {
  const Nanoseconds base_delay = get_gap_delay();
  ASSERT_TRUE(store_message({.execution = 1}, kFragmentBytes, DatagramKind::kGranted));
  ASSERT_TRUE(store_message({.execution = 1, .round = 1}, 8192));
  EXPECT_FALSE(store_message({.execution = 1, .round = 1}, 8192, DatagramKind::kGranted));
  EXPECT_EQ(get_gap_delay(), base_delay);
}

}  // namespace
}  // namespace rankscan::protocol
