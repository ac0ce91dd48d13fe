#include "transport/udp_socket.hpp"

#include "system/clock.hpp"
#include "system/polling.hpp"
#include "unit/transport/loopback.hpp"
#include "unit/transport/test_support.hpp"

namespace rankscan::transport {
namespace {

TEST(UdpSocket, DeliversTheLargestDatagramWithItsSource) {
  const LoopbackSocket sender;
  LoopbackSocket receiver;
  const std::string text(kMaxUdpPayloadBytes, 'x');
  send_datagram(sender.get(), receiver.address, to_bytes(text));
  const RawDatagram datagram = receiver.receive();
  EXPECT_EQ(to_text(datagram.bytes), text);
  EXPECT_EQ(datagram.source, sender.address);
  EXPECT_GE(get_receive_buffer_bytes(receiver.get()), kMaxUdpPayloadBytes);
}

TEST(UdpSocket, DeliversOverIpv6) {
  std::optional<LoopbackSocket> socket;
  try {
    socket.emplace(resolve_address("::1", 0));
  } catch (const Error& error) {
    GTEST_SKIP() << error.what();
  }
  send_datagram(socket->get(), socket->address, to_bytes("six"));
  const RawDatagram datagram = socket->receive();
  EXPECT_EQ(to_text(datagram.bytes), "six");
  EXPECT_EQ(datagram.source, socket->address);
  EXPECT_EQ(find_route(socket->address).local.ip, socket->address.ip);
}

TEST(UdpSocket, SkipsADatagramThatExceedsTheBuffer) {
  LoopbackSocket socket;
  socket.buffer.resize(4);
  send_datagram(socket.get(), socket.address, to_bytes("12345"));
  send_datagram(socket.get(), socket.address, to_bytes("abcd"));
  EXPECT_EQ(to_text(socket.receive().bytes), "abcd");
}

TEST(UdpSocket, ReportsAnAddressInUse) {
  const LoopbackSocket socket;
  EXPECT_THAT([&] { bind_udp_socket(socket.address); },
              throws_error(StatusCode::kUnavailable, format_address(socket.address)));
}

TEST(UdpSocket, SkipsUsedPortsOfARange) {
  const LoopbackSocket first;
  const FileDescriptor second = bind_udp_socket(first.address, {first.address.port, UINT16_MAX});
  EXPECT_GT(get_bound_address(second.get()).port, first.address.port);
  EXPECT_THAT([&] { bind_udp_socket(first.address, {9, 8}); }, throws_error(StatusCode::kInvalidArgument, "9-8"));
}

TEST(UdpSocket, FindsTheLoopbackRoute) {
  const LoopbackSocket socket;
  const Route route = find_route(socket.address);
  EXPECT_EQ(route.local, get_loopback_address());
  EXPECT_THAT(route.max_payload_bytes, testing::AllOf(testing::Ge(1252), testing::Le(kMaxUdpPayloadBytes)));
}

TEST(UdpSocket, WaitOnAnEmptySocketEndsAtTheDeadline) {
  LoopbackSocket socket;
  EXPECT_FALSE(wait_until_readable(socket.get(), 0));
  EXPECT_FALSE(wait_until_readable(socket.get(), get_monotonic_time() + 1'000'000));
  EXPECT_FALSE(receive_datagram(socket.get(), socket.buffer));
}

}  // namespace
}  // namespace rankscan::transport
