#include "protocol/mailbox.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "protocol/shared_region.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint32_t kFragmentBytes = 32'768;

class MailboxTest : public ::testing::Test {
 protected:
  struct alignas(kCacheLineBytes) CacheLine {
    std::array<std::byte, kCacheLineBytes> bytes;
  };

  // Stores a message that has one fragment.
  bool store_message(const MessageKey& key, std::uint32_t byte_count, DatagramKind kind = DatagramKind::kOriginal) {
    const FragmentHeader header{.kind = kind, .key = key, .message_bytes = byte_count};
    std::vector<std::byte> datagram(sizeof header + byte_count);
    std::ranges::copy(get_header_bytes(header), datagram.begin());
    return mailbox_.store({datagram});
  }

  [[nodiscard]] Nanoseconds get_gap_delay() const {
    return mailbox_.get_loss_estimator().get_gap_request_delay(settings_);
  }
  [[nodiscard]] const Mailbox& get_mailbox() const { return mailbox_; }

 private:
  EpochSettings settings_{.max_datagram_bytes = sizeof(FragmentHeader) + kFragmentBytes, .max_segment_bytes = 2048};
  std::vector<CacheLine> memory_{Mailbox::get_memory_bytes(settings_) / kCacheLineBytes};
  Mailbox mailbox_{memory_.front().bytes.data(), settings_, 0};
};

TEST_F(MailboxTest, OnlyALaterStepOfTheSameSenderAndRoundOvertakesAMessage) {
  const MessageKey missing{.step = 5, .sender = 1, .round = 2, .entry = 1};
  ASSERT_TRUE(store_message({.step = 4, .sender = 1, .round = 2, .entry = 0}, 8));
  ASSERT_TRUE(store_message({.step = 6, .sender = 3, .round = 2, .entry = 2}, 8));
  ASSERT_TRUE(store_message({.step = 6, .sender = 1, .round = 1, .entry = 2}, 8));
  EXPECT_FALSE(get_mailbox().has_later_message(missing));
  ASSERT_TRUE(store_message({.step = 7, .sender = 1, .round = 2, .entry = 3}, 8));
  EXPECT_TRUE(get_mailbox().has_later_message(missing));
}

TEST_F(MailboxTest, NeedlessRetransmissionOfALongMessageDelaysGapRequestsUntilStepsPass) {
  const Nanoseconds base_delay = get_gap_delay();
  ASSERT_TRUE(store_message({.step = 1}, kFragmentBytes));
  EXPECT_FALSE(store_message({.step = 1}, kFragmentBytes, DatagramKind::kRetransmission));
  EXPECT_GT(get_gap_delay(), base_delay);
  for (Step step = 2; step < 10; ++step) ASSERT_TRUE(store_message({.step = step}, 8));
  EXPECT_EQ(get_gap_delay(), base_delay);
}

TEST_F(MailboxTest, RepairsAndShortDuplicatesLeaveTheGapDelayUnchanged) {
  const Nanoseconds base_delay = get_gap_delay();
  ASSERT_TRUE(store_message({.step = 1}, kFragmentBytes, DatagramKind::kRetransmission));
  ASSERT_TRUE(store_message({.step = 1, .round = 1}, 8192));
  EXPECT_FALSE(store_message({.step = 1, .round = 1}, 8192, DatagramKind::kRetransmission));
  EXPECT_EQ(get_gap_delay(), base_delay);
}

}  // namespace
}  // namespace rankscan::protocol
