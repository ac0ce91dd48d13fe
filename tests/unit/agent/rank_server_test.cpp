#include "agent/rank_server.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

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

}  // namespace
}  // namespace rankscan::agent
