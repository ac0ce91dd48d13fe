#include "transport/udp_socket.hpp"

#include "unit/transport/loopback.hpp"
#include "unit/transport/test_support.hpp"

namespace rankscan::transport {
namespace {

TEST(Address, FormatsWhatItParsed) {
  for (const char* text : {"127.0.0.1:7000", "127.8.9.10:65535", "[::1]:1", "[fd00::1:2]:7000"}) {
    EXPECT_EQ(format_address(resolve_host_and_port(text)), text);
  }
}

TEST(Address, ClassifiesIpVersionAndLoopback) {
  EXPECT_EQ(resolve_host_and_port("localhost:9"), get_loopback_address(9));
  EXPECT_TRUE(is_loopback(resolve_address("127.0.1.1", 0)));
  EXPECT_TRUE(is_loopback(resolve_address("::1", 0)));
  EXPECT_FALSE(is_ipv4(resolve_address("::1", 0)));
  EXPECT_FALSE(is_loopback(get_wildcard_address(get_loopback_address())));
  EXPECT_EQ(format_address(get_wildcard_address(get_loopback_address(), 5)), "0.0.0.0:5");
  EXPECT_EQ(format_address(get_wildcard_address(resolve_address("::1", 0), 5)), "[::]:5");
}

TEST(Address, RejectsMalformedText) {
  for (const char* text : {"", "localhost", "localhost:", ":80", "localhost:0", "localhost:65536", "localhost:-1",
                           "localhost:80x", "::1:80", "[::1]", "[::1:80", "[]:80"}) {
    EXPECT_THAT([&] { resolve_host_and_port(text); }, throws_error(StatusCode::kInvalidArgument, "HOST:PORT")) << text;
  }
}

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
