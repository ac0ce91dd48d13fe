#include "transport/address.hpp"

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

}  // namespace
}  // namespace rankscan::transport
