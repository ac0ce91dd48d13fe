#include "protocol/messaging/mailbox.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <string>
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
  [[nodiscard]] Mailbox& get_mailbox() { return mailbox_; }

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

TEST_F(MailboxTest, FindsEachOfManySendersAndNoneOfAnEarlierExecution) {
  for (std::uint32_t sender = 0; sender < 200; ++sender)
    ASSERT_TRUE(store_message({.execution = 1, .sender = sender}, 8));
  for (std::uint32_t sender = 200; sender > 0; sender -= 2)
    ASSERT_TRUE(store_message({.execution = 2, .sender = sender}, 8));
  for (std::uint32_t sender = 1; sender <= 200; ++sender) {
    EXPECT_EQ(get_mailbox().find({.execution = 1, .sender = sender}), nullptr);
    EXPECT_EQ(get_mailbox().find({.execution = 2, .sender = sender}) != nullptr, sender % 2 == 0) << sender;
  }
}

TEST_F(MailboxTest, APostedReceiveGetsEachByteOnceUnlessTheMessageHasAnotherSize) {
  std::string first = "....";
  std::string second = "....";
  const std::array parts{reinterpret_cast<std::byte*>(first.data()), reinterpret_cast<std::byte*>(second.data())};
  const auto store_text = [&](const MessageKey& key, FragmentPosition position, std::string_view text) {
    const FragmentHeader header{.burst_end = position.message_bytes, .key = key, .position = position};
    get_mailbox().store_fragment(header, std::as_bytes(std::span(text)), 0);
  };
  const MessageKey encoded{.execution = 1, .sender = 1};
  const MessageKey plain{.execution = 1, .sender = 2};
  for (const MessageKey& key : {encoded, plain}) get_mailbox().post_receive(key, parts, 4);
  store_text(encoded, {3, 0}, "xyz");
  EXPECT_FALSE(get_mailbox().find(encoded)->content.is_redirected());
  store_text(plain, {8, 3}, "defgh");
  EXPECT_EQ(first + second, "...defgh");
  store_text(plain, {8, 0}, "abcDE");
  EXPECT_EQ(first + second, "abcdefgh");
  EXPECT_TRUE(get_mailbox().find(plain)->content.is_complete());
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
