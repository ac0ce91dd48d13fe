#include "protocol/termination/idle_host_notice.hpp"

#include <gtest/gtest.h>

#include <random>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kIntervalNs = 1000;

std::vector<std::byte> make_bytes(std::size_t byte_count) {
  std::minstd_rand random(byte_count + 1);
  std::vector<std::byte> bytes(byte_count);
  for (std::byte& value : bytes) value = static_cast<std::byte>(random());
  return bytes;
}

// Two senders of one idle host.
class IdleHostNotice : public testing::Test {
 protected:
  IdleHostNotice() {
    for (NoticeSender& sender : senders) sender.set_receivers(now, {kReceiver});
  }

  void run_rounds(int round_count, unsigned loss_percent) {
    const auto is_lost = [&] { return random_() % 100 < loss_percent; };
    for (int round = 0; round < round_count; ++round, now += kIntervalNs) {
      for (NoticeSender& sender : senders) {
        for (auto [address, message] : sender.on_tick(now)) {
          if (is_lost() || std::get<NoticeChunk>(message.body).bytes.size() > max_chunk_bytes) continue;
          message.body = receiver.on_chunk(message.notice_id, std::get<NoticeChunk>(message.body));
          if (!is_lost()) sender.on_reply(now, message);
        }
      }
    }
  }

  static constexpr Peer kReceiver{.host_id = 7, .incarnation = 70};
  Nanoseconds now = 0;
  std::vector<NoticeSender> senders{2, NoticeSender({kIntervalNs, kIntervalNs})};
  NoticeReceiver receiver;
  std::size_t max_chunk_bytes = SIZE_MAX;  // The link drops longer chunks.

 private:
  std::minstd_rand random_;
};

TEST_F(IdleHostNotice, ArrivesOnceAndWholeDespiteLosses) {
  for (const std::size_t byte_count : {0, 1, 32 << 10, 1'000'003}) {
    for (NoticeSender& sender : senders) sender.set_notice(now, make_bytes(byte_count));
    run_rounds(300, 20);
    const NoticeReceiver::Notice notice = receiver.take_notice().value();
    EXPECT_TRUE(notice.bytes == make_bytes(byte_count)) << byte_count;
    run_rounds(50, 20);
    EXPECT_FALSE(receiver.take_notice());
    EXPECT_EQ(senders[0].get_verdict(), std::nullopt) << "a receiver that answers may take any time";
    receiver.record_verdict(notice.id, "");
    run_rounds(1, 0);
    for (const NoticeSender& sender : senders) EXPECT_EQ(sender.get_verdict(), "");
    EXPECT_EQ(senders[0].get_next_deadline(), kNever);
  }
}

TEST_F(IdleHostNotice, AnObjectionReachesOnlyTheSenderOfThatNotice) {
  senders[0].set_notice(now, make_bytes(10));
  run_rounds(2, 0);
  receiver.record_verdict(receiver.take_notice().value().id, "it differs");
  senders[1].set_notice(now, make_bytes(20));
  run_rounds(2, 0);
  EXPECT_EQ(senders[0].get_verdict(), "host 7, which has no ranks: it differs");
  EXPECT_EQ(senders[1].get_verdict(), std::nullopt);
}

TEST_F(IdleHostNotice, ASilentHostIsAwaitedOnceAndAgainAfterItsReturn) {
  NoticeSender& sender = senders[0];
  sender.set_notice(now, make_bytes(10));
  run_rounds(1, 100);
  now += 1'000'000 * kIntervalNs;  // The sender pauses.
  run_rounds(NoticeSender::kMaxUnansweredCount - 1, 100);
  EXPECT_EQ(sender.get_verdict(), std::nullopt);
  run_rounds(1, 100);
  EXPECT_EQ(sender.get_verdict(), "");
  sender.set_notice(now, make_bytes(20));
  EXPECT_EQ(sender.get_verdict(), "");
  run_rounds(1, 0);
  EXPECT_EQ(sender.get_verdict(), std::nullopt);
}

TEST_F(IdleHostNotice, ArrivesOverALinkThatDropsLongChunks) {
  max_chunk_bytes = 5000;
  senders[0].set_notice(now, make_bytes(1'000'003));
  for (int round = 0; round < 2000; ++round) {
    run_rounds(1, 0);
    ASSERT_EQ(senders[0].get_verdict(), std::nullopt) << round;
  }
  EXPECT_TRUE(receiver.take_notice().value().bytes == make_bytes(1'000'003));
}

// The receiver's socket adds up the fragments of equal messages.
TEST_F(IdleHostNotice, AChunkKeepsItsLengthForManyAttempts) {
  max_chunk_bytes = 30'000;
  senders[0].set_notice(now, make_bytes(32'000));
  run_rounds(30, 0);
  max_chunk_bytes = SIZE_MAX;
  run_rounds(2, 0);
  EXPECT_TRUE(receiver.take_notice());
}

TEST_F(IdleHostNotice, AHostThatAnswersWithoutProgressIsNotAwaitedUntilItHasTheNotice) {
  max_chunk_bytes = 0;
  senders[0].set_notice(now, make_bytes(100'000));
  run_rounds(NoticeSender::kMaxRetransmissionCount, 0);
  EXPECT_EQ(senders[0].get_verdict(), std::nullopt);
  run_rounds(3, 0);
  EXPECT_EQ(senders[0].get_verdict(), "");
  max_chunk_bytes = SIZE_MAX;
  run_rounds(300, 0);
  EXPECT_TRUE(receiver.take_notice());
  EXPECT_EQ(senders[0].get_verdict(), std::nullopt);
}

TEST_F(IdleHostNotice, AHostInACrashLoopIsNotAwaitedButCanObject) {
  NoticeSender& sender = senders[0];
  sender.set_notice(now, make_bytes(10));
  for (int count = 1; count <= NoticeSender::kMaxUndecidedAgentCount; ++count) {
    run_rounds(2, 0);
    EXPECT_EQ(sender.get_verdict(), std::nullopt);
    receiver = {};
    sender.set_receivers(now, {{kReceiver.host_id + count, kReceiver.incarnation + count}});
  }
  run_rounds(2, 0);
  EXPECT_EQ(sender.get_verdict(), "");
  receiver.record_verdict(receiver.take_notice().value().id, "it differs");
  run_rounds(1, 0);
  EXPECT_EQ(sender.get_verdict(), "host 10, which has no ranks: it differs");
}

TEST_F(IdleHostNotice, AFurtherHostRevokesTheVerdict) {
  NoticeSender& sender = senders[0];
  sender.set_notice(now, {});
  run_rounds(1, 0);
  receiver.record_verdict(receiver.take_notice().value().id, "");
  run_rounds(1, 0);
  ASSERT_EQ(sender.get_verdict(), "");
  sender.set_receivers(now, {kReceiver, {.host_id = 8, .incarnation = 80}});
  EXPECT_EQ(sender.get_verdict(), std::nullopt);
}

}  // namespace
}  // namespace rankscan::protocol
