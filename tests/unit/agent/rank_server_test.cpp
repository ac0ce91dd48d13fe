#include "agent/rank_server.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/field_codec.hpp"
#include "system/hangup_pipe.hpp"
#include "system/polling.hpp"

namespace rankscan::agent {
namespace {

TEST(RankServer, KeepsFewConnectionsOfAProcessThatSendsNoHello) {
  const std::string name = "rankscan-rank-server-test-" + std::to_string(::getpid());
  RankServer server(listen_on_unix_socket(name),
                    {.admit_process = [](const job::Hello&, pid_t) { return FileDescriptor(); }});
  std::vector<FileDescriptor> sockets;
  int open_count = 0;
  while (sockets.size() < 100) {
    sockets.push_back(connect_to_unix_socket(name));
    ASSERT_TRUE(sockets.back().is_open());
    server.process_events();
    open_count += wait_until_readable(sockets.back().get(), 0) ? 0 : 1;
  }
  EXPECT_EQ(open_count, 16);
}

TEST(RankServer, DeliversMoreRepliesThanTheSocketHolds) {
  const std::string name = "rankscan-rank-server-test-" + std::to_string(::getpid());
  RankServer server(listen_on_unix_socket(name),
                    {.admit_process = [](const job::Hello&, pid_t) { return FileDescriptor(); },
                     .on_message = [](int, const job::RankMessage&) {}});
  const FileDescriptor socket = connect_to_unix_socket(name);
  ASSERT_TRUE(send_packet(socket.get(), encode_fields(job::RankMessage(job::Hello{.job_rank = 3}))));
  while (!server.get_process(3)) server.process_events();
  constexpr std::uint64_t kReplyCount = 200;
  const std::string message(32768, 'x');
  for (std::uint64_t request_id = 1; request_id <= kReplyCount; ++request_id)
    server.send_reply(3, {.request_id = request_id, .message = message}, std::array{create_pipe().read_end.get()});
  for (std::uint64_t request_id = 1; request_id <= kReplyCount; ++request_id) {
    if (wait_until_readable(server.get_descriptor(), 0)) server.process_events();
    const std::optional<Packet> packet = receive_packet(socket.get());
    ASSERT_TRUE(packet) << "reply " << request_id << " is lost";
    EXPECT_EQ(decode_fields<job::AttachReply>(packet->bytes).value().request_id, request_id);
    EXPECT_EQ(packet->descriptors.size(), 1U);
  }
  EXPECT_FALSE(wait_until_readable(server.get_descriptor(), 0));
}

}  // namespace
}  // namespace rankscan::agent
