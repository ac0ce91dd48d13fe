#include "transport/epoch_link.hpp"

#include <algorithm>
#include <set>

#include "system/clock.hpp"
#include "transport/keys.hpp"
#include "transport/wire_format.hpp"
#include "unit/transport/loopback.hpp"
#include "unit/transport/test_support.hpp"

namespace rankscan::transport {
namespace {

using protocol::Cipher;

struct EpochLinkTest : testing::TestWithParam<Cipher> {
  void SetUp() override {
    if (GetParam() > get_best_cipher()) GTEST_SKIP() << "not applicable: this CPU does not support the cipher";
  }

  [[nodiscard]] EpochLink make_sender(std::uint32_t sender_id = 0) const {
    return {sender_socket.get(), settings, sender_id};
  }
  [[nodiscard]] EpochLink make_receiver() const { return {socket.get(), settings, get_agent_sender_id(0)}; }

  void send(EpochLink& sender, std::string_view text) const { sender.send(socket.address, std::array{to_bytes(text)}); }
  void inject(std::string_view sealed) const { send_datagram(sender_socket.get(), socket.address, to_bytes(sealed)); }

  std::string seal(std::string_view text, std::uint32_t sender_id = 0) {
    EpochLink sender = make_sender(sender_id);
    send(sender, text);
    sender.flush();
    return to_text(socket.receive().bytes);
  }

  protocol::Datagram receive(EpochLink& receiver) const {
    while (true) {
      if (const auto datagram = receiver.receive()) return *datagram;
      socket.wait_for_datagram();
    }
  }

  protocol::Key job_key = generate_key();
  protocol::EpochSettings settings{.epoch_id = 7, .key = derive_epoch_key(job_key, 7), .cipher = GetParam()};
  LoopbackSocket sender_socket;
  LoopbackSocket socket;
};

INSTANTIATE_TEST_SUITE_P(Ciphers, EpochLinkTest, testing::Values(Cipher::kChaCha20Poly1305, Cipher::kAes256Gcm),
                         [](const auto& test) { return test.param == Cipher::kAes256Gcm ? "Aes" : "ChaCha"; });

TEST_P(EpochLinkTest, ConcatenatesPartsOfEverySize) {
  settings.max_datagram_bytes = kMaxUdpPayloadBytes - kEpochOverheadBytes;
  EpochLink sender = make_sender();
  EpochLink receiver = make_receiver();
  for (const std::size_t byte_count : {0U, 1U, 15U, 16U, 17U, 127U, 1400U, settings.max_datagram_bytes}) {
    const std::string head(byte_count / 3, 'h');
    const std::string tail(byte_count - head.size(), 't');
    sender.send(socket.address, std::array{to_bytes(head), Bytes(), to_bytes(tail)});
    sender.flush();
    const protocol::Datagram datagram = receive(receiver);
    EXPECT_EQ(to_text(datagram.bytes), head + tail);
    EXPECT_EQ(datagram.delivery_time, 0);
  }
  EXPECT_THAT([&] { send(sender, std::string(settings.max_datagram_bytes + 1, 'x')); },
              throws_error(StatusCode::kInvalidArgument, "max_datagram_bytes"));
}

TEST_P(EpochLinkTest, DeliversMoreThanOneBatchByCountAndByBytes) {
  settings.max_datagram_bytes = 30'000;
  EpochLink sender = make_sender();
  EpochLink receiver = make_receiver();
  for (const auto& [datagram_count, byte_count] : {std::pair{70, 10}, std::pair{5, 30'000}}) {
    for (int index = 0; index < datagram_count; ++index)
      send(sender, std::string(byte_count, static_cast<char>(index)));
    sender.flush();
    for (int index = 0; index < datagram_count; ++index) {
      EXPECT_EQ(to_text(receive(receiver).bytes), std::string(byte_count, static_cast<char>(index)));
    }
  }
}

TEST_P(EpochLinkTest, KeepsTheBoundariesOfFullDatagramsWithAndWithoutSegmentationOffload) {
  settings.max_datagram_bytes = 500;
  EpochLink sender = make_sender();
  EpochLink receiver = make_receiver();
  LoopbackSocket other_socket;
  // The kernel refuses the offload on a socket without checksums.
  for (const int is_checksum_disabled : {0, 1}) {
    ASSERT_EQ(::setsockopt(sender_socket.get(), SOL_SOCKET, SO_NO_CHECK, &is_checksum_disabled, sizeof(int)), 0);
    const auto make_text = [](int index) { return std::string(index == 3 ? 499 : 500, static_cast<char>(index)); };
    for (int index = 0; index < 80; ++index) send(sender, make_text(index));
    sender.send(other_socket.address, std::array{to_bytes("other")});
    sender.flush();
    for (int index = 0; index < 80; ++index) EXPECT_EQ(to_text(receive(receiver).bytes), make_text(index));
    EXPECT_EQ(to_text(receiver.open(other_socket.receive().bytes).value().bytes), "other");
  }
}

TEST_P(EpochLinkTest, AnUnreachableDestinationDoesNotAffectTheRestOfTheBatch) {
  EpochLink sender = make_sender();
  EpochLink receiver = make_receiver();
  sender.send(get_loopback_address(0), std::array{to_bytes("the kernel refuses port 0")});
  send(sender, "delivered");
  sender.flush();
  EXPECT_EQ(to_text(receive(receiver).bytes), "delivered");
}

TEST_P(EpochLinkTest, LinksThatTakeTurnsOnOneSocketLoseNothing) {
  EpochLink sender = make_sender();
  std::array<EpochLink, 2> receivers = {make_receiver(), make_receiver()};
  for (int datagram_count = 1; datagram_count <= 70; ++datagram_count) {
    for (int index = 0; index < datagram_count; ++index) send(sender, "x");
    sender.flush();
    int received_count = 0;
    for (int turn = datagram_count; received_count < datagram_count; ++turn) {
      socket.wait_for_datagram();
      while (receivers[turn % 2].receive()) ++received_count;
    }
    EXPECT_EQ(received_count, datagram_count);
  }
}

TEST_P(EpochLinkTest, EncryptsWithADistinctNonceForEachSenderAndDatagram) {
  const std::string text = "confidential";
  std::set<std::string> ciphertexts;
  for (const std::uint32_t sender_id : {0U, 1U, get_agent_sender_id(0)}) {
    EpochLink sender = make_sender(sender_id);
    for (int index = 0; index < 2; ++index) {
      send(sender, text);
      sender.flush();
      ciphertexts.insert(to_text(socket.receive().bytes.subspan(sizeof(EpochHeader), text.size())));
    }
  }
  EXPECT_EQ(ciphertexts.size(), 6);
  EXPECT_FALSE(ciphertexts.contains(text));
}

TEST_P(EpochLinkTest, SkipsModifiedTruncatedAndOversizedDatagramsWithoutAllocating) {
  const std::string valid = seal("valid");
  std::string sealed = seal("rejected", 1);
  const std::string oversized = seal(std::string(settings.max_datagram_bytes, 'x'), 2) + "y";
  EpochLink receiver = make_receiver();
  EXPECT_FALSE(receiver.receive());
  EXPECT_TRUE(receiver.open(to_bytes(valid)));

  const std::size_t allocation_count = get_allocation_count();
  const auto expect_rejection = [&](std::string_view invalid) {
    EXPECT_FALSE(receiver.open(to_bytes(invalid)));
    inject(invalid);
    inject(valid);
    EXPECT_TRUE(std::ranges::equal(receive(receiver).bytes, to_bytes("valid")));
  };
  for (std::size_t index = 0; index < sealed.size(); ++index) {
    expect_rejection(std::string_view(sealed).substr(0, index));
    sealed[index] ^= 1;
    expect_rejection(sealed);
    sealed[index] ^= 1;
  }
  expect_rejection(oversized);
  EXPECT_EQ(get_allocation_count(), allocation_count);
}

TEST_P(EpochLinkTest, RejectsAForeignJobWithTheSameEpochId) {
  EpochLink receiver = make_receiver();
  settings.key = derive_epoch_key(generate_key(), settings.epoch_id);
  EXPECT_FALSE(receiver.open(to_bytes(seal("foreign"))));
}

TEST_P(EpochLinkTest, RejectsAReplayFromAnEarlierEpochEvenIfRelabelled) {
  std::string sealed = seal("old");
  EXPECT_EQ(peek_epoch_id(to_bytes(sealed)), 7);
  settings.epoch_id = 8;
  settings.key = derive_epoch_key(job_key, 8);
  EpochLink receiver = make_receiver();
  EXPECT_FALSE(receiver.open(to_bytes(sealed)));
  sealed[offsetof(EpochHeader, epoch_id)] = 8;
  EXPECT_FALSE(receiver.open(to_bytes(sealed)));
}

TEST_P(EpochLinkTest, AllocatesNothingAfterFirstUse) {
  EpochLink link = make_receiver();
  std::size_t allocation_count = 0;
  for (int index = 0; index < 100; ++index) {
    send(link, "x");
    link.flush();
    receive(link);
    if (index == 0) allocation_count = get_allocation_count();
  }
  EXPECT_EQ(get_allocation_count(), allocation_count);
}

TEST_P(EpochLinkTest, AppliesLinkEmulation) {
  settings.link.loss_probability = 1;
  EpochLink lossy = make_sender(1);
  send(lossy, "lost");
  lossy.flush();

  settings.link = {.delay_ns = 5'000'000'000};
  const Nanoseconds start_time = get_monotonic_time();
  EpochLink receiver = make_receiver();
  const protocol::Datagram datagram = receiver.open(to_bytes(seal("delayed"))).value();
  EXPECT_EQ(to_text(datagram.bytes), "delayed");
  EXPECT_GE(datagram.delivery_time, start_time + settings.link.delay_ns);
}

}  // namespace
}  // namespace rankscan::transport
