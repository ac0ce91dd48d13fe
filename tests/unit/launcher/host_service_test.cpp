#include "launcher/host_service.hpp"

#include <gtest/gtest.h>

#include <optional>

#include "harness/subprocess.hpp"
#include "transport/keys.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::launcher {
namespace {

TEST(HostService, ARequestWaitsUntilTheHostHasJoinedTheJob) {
  const protocol::Key key = transport::generate_key();
  const FileDescriptor agent_socket = transport::bind_udp_socket(transport::get_loopback_address());
  const protocol::Peer self{0, 7, transport::get_bound_address(agent_socket.get())};
  HostService service([](Bytes /*request*/) { return std::vector<std::byte>(); });
  service.start_server(key, agent_socket.get(), 1);
  const protocol::Membership earlier_membership{.version = {1, 1}, .hosts = {{0, 6, self.address}}};
  service.publish_hosts(&earlier_membership, self);

  const transport::WaitLimit limit{60'000'000'000};
  std::optional<transport::SecureStream> stream;
  const auto connect_client = [&] {
    try {
      stream = transport::SecureStream::connect(self.address, 0, transport::derive_stream_key(key), limit);
      return true;
    } catch (const transport::StreamError&) {
      return false;
    }
  };
  ASSERT_TRUE(test::wait_until(connect_client));
  EXPECT_THROW(transport::send_request(stream.value(), {}, 0, {100'000'000}), transport::StreamTimeout);

  const protocol::Membership membership{.version = {2, 1}, .hosts = {self}};
  service.publish_hosts(&membership, self);
  ASSERT_TRUE(connect_client());
  EXPECT_TRUE(transport::send_request(stream.value(), {}, 0, limit).empty());
}

}  // namespace
}  // namespace rankscan::launcher
