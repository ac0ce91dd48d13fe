#include "transport/control_channel.hpp"

#include "system/clock.hpp"
#include "transport/epoch_link.hpp"
#include "transport/keys.hpp"
#include "transport/wire_format.hpp"
#include "unit/transport/loopback.hpp"
#include "unit/transport/test_support.hpp"

namespace rankscan::transport {
namespace {

using testing::HasSubstr;
using testing::Optional;

struct ControlChannelTest : testing::Test {
  std::string seal(ControlChannel& sender, std::string_view text) {
    sender.send(server_socket.address, to_bytes(text));
    return to_text(server_socket.receive().bytes);
  }

  std::optional<protocol::Datagram> open(std::string_view sealed) {
    return server.open({to_bytes(sealed), client_socket.address});
  }

  protocol::Key key = generate_key();
  LoopbackSocket client_socket;
  LoopbackSocket server_socket;
  ControlChannel client{client_socket.get(), key};
  ControlChannel server{server_socket.get(), key};
};

TEST_F(ControlChannelTest, DeliversEverySizeUpToTheLimit) {
  for (const std::size_t byte_count : {0U, 1U, 1400U, kMaxControlBytes}) {
    const std::string text(byte_count, 'x');
    EXPECT_EQ(to_text(open(seal(client, text)).value().bytes), text);
  }
  EXPECT_FALSE(server.describe_mismatch());
  EXPECT_THAT([&] { seal(client, std::string(kMaxControlBytes + 1, 'x')); },
              throws_error(StatusCode::kInvalidArgument, "exceeds"));
}

TEST_F(ControlChannelTest, EncryptsWithAFreshNonce) {
  const std::string sealed = seal(client, "confidential");
  EXPECT_THAT(sealed, testing::Not(HasSubstr("confidential")));
  EXPECT_NE(sealed, seal(client, "confidential"));
  EXPECT_FALSE(peek_epoch_id(to_bytes(sealed)));
}

TEST_F(ControlChannelTest, RejectsEveryModificationAndTruncationWithoutAllocating) {
  std::string sealed = seal(client, "payload");
  const std::size_t allocation_count = get_allocation_count();
  for (std::size_t index = 0; index < sealed.size(); ++index) {
    EXPECT_FALSE(open(std::string_view(sealed).substr(0, index)));
    sealed[index] ^= 1;
    EXPECT_FALSE(open(sealed));
    sealed[index] ^= 1;
  }
  EXPECT_EQ(get_allocation_count(), allocation_count);
  EXPECT_TRUE(open(sealed));
}

TEST_F(ControlChannelTest, BothSidesDiagnoseAWrongKey) {
  ControlChannel foreign(client_socket.get(), generate_key());
  EXPECT_FALSE(open(seal(foreign, "")));
  EXPECT_EQ(server.describe_mismatch(), format_address(client_socket.address) + " uses a different job key");

  const RawDatagram notice = client_socket.receive();
  EXPECT_LT(notice.bytes.size(), kControlOverheadBytes);
  EXPECT_FALSE(foreign.open(notice));
  EXPECT_TRUE(foreign.is_rejected());
  EXPECT_FALSE(server.is_rejected());
  EXPECT_EQ(foreign.describe_mismatch(), format_address(server_socket.address) + " uses a different job key");
  // The next datagram is this one, so the notice was not answered.
  EXPECT_TRUE(open(seal(client, "")));
}

TEST_F(ControlChannelTest, IgnoresARejectionNoticeWithoutItsCookie) {
  const RejectionNotice notice;
  EXPECT_FALSE(client.open({std::as_bytes(std::span(&notice, 1)), server_socket.address}));
  EXPECT_FALSE(client.is_rejected());
  EXPECT_FALSE(client.describe_mismatch());
}

TEST_F(ControlChannelTest, DiagnosesAnotherProtocolVersion) {
  std::string sealed = seal(client, "");
  sealed[offsetof(Preamble, version)] = 99;
  EXPECT_FALSE(open(sealed));
  EXPECT_THAT(server.describe_mismatch(), Optional(HasSubstr("protocol version 99")));
  EXPECT_EQ(protocol::read_header<Preamble>(client_socket.receive().bytes), Preamble{.kind = DatagramKind::kRejection});
}

TEST_F(ControlChannelTest, SealsTheEmulatedDeliveryTime) {
  constexpr Nanoseconds kDelayNs = 5'000'000'000;
  EXPECT_EQ(open(seal(client, "")).value().delivery_time, 0);
  ControlChannel delayed(client_socket.get(), key, {.delay_ns = kDelayNs});
  const Nanoseconds start_time = get_monotonic_time();
  EXPECT_GE(open(seal(delayed, "")).value().delivery_time, start_time + kDelayNs);
}

}  // namespace
}  // namespace rankscan::transport
