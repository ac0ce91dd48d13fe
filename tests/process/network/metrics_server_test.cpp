// No client of --metrics can take the descriptors or the memory of the process that serves it.
#include "agent/monitoring/metrics_server.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <array>
#include <csignal>
#include <cstring>

#include "harness/subprocess.hpp"
#include "system/system_error.hpp"
#include "transport/address.hpp"

namespace rankscan::test {
namespace {

using agent::MetricsServer;
using ::testing::HasSubstr;

constexpr std::string_view kRequest = "GET /metrics HTTP/1.1\r\nHost: test\r\n\r\n";

bool send_text(const FileDescriptor& client, std::string_view text) {
  return ::send(client.get(), text.data(), text.size(), MSG_NOSIGNAL) == std::ssize(text);
}

bool is_closed_by_peer(const FileDescriptor& socket) {
  pollfd request{.fd = socket.get(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) == 1;
}

std::size_t count_open_descriptors() { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); }

// Returns the descriptor of this process that is connected to `client`, or -1.
int find_peer_descriptor(const FileDescriptor& client) {
  sockaddr_storage client_address{};
  socklen_t length = sizeof client_address;
  check_system_call(::getsockname(client.get(), reinterpret_cast<sockaddr*>(&client_address), &length), "getsockname");
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    sockaddr_storage peer_address{};
    socklen_t peer_length = sizeof peer_address;
    if (::getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer_address), &peer_length) == 0 &&
        std::memcmp(&peer_address, &client_address, length) == 0) {
      return descriptor;
    }
  }
  return -1;
}

class MetricsClients : public testing::Test {
 protected:
  void start_server(std::chrono::milliseconds connection_lifetime = 2 * kProcessTimeout) {
    std::signal(SIGPIPE, SIG_IGN);  // As in the agent.
    socklen_t length = address_.get_length();
    check_system_call(::bind(listener_.get(), address_.get_pointer(), length), "bind");
    check_system_call(::listen(listener_.get(), SOMAXCONN), "listen");
    check_system_call(::getsockname(listener_.get(), address_.get_pointer(), &length), "read the port");
    server_.emplace(listener_.get(), protocol::JobReport{.activities = {protocol::HostActivity{}}},
                    connection_lifetime);
  }

  FileDescriptor connect_client() {
    FileDescriptor client(::socket(AF_INET, SOCK_STREAM, 0));
    const timeval timeout{.tv_sec = kProcessTimeout.count()};
    ::setsockopt(client.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    check_system_call(::connect(client.get(), address_.get_pointer(), address_.get_length()), "connect");
    return client;
  }

  void expect_successful_scrape() {
    const FileDescriptor client = connect_client();
    ASSERT_TRUE(send_text(client, kRequest));
    std::array<char, 65'536> response{};
    EXPECT_GT(::recv(client.get(), response.data(), response.size() - 1, MSG_WAITALL), 0);
    EXPECT_THAT(response.data(), testing::AllOf(HasSubstr("200 OK"), HasSubstr("\nrankscan_running ")));
  }

 private:
  transport::SocketAddress address_{transport::get_loopback_address()};
  FileDescriptor listener_{::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)};
  std::optional<MetricsServer> server_;
};

TEST_F(MetricsClients, IdleConnectionsTakeFewDescriptorsAndBlockNoScrape) {
  start_server();
  const std::size_t initial_count = count_open_descriptors();
  std::vector<FileDescriptor> clients(3 * MetricsServer::kMaxConnectionCount);
  for (FileDescriptor& client : clients) client = connect_client();
  expect_successful_scrape();
  EXPECT_LE(count_open_descriptors(), initial_count + clients.size() + MetricsServer::kMaxConnectionCount);
}

TEST_F(MetricsClients, ClosedConnectionsDoNotCountTowardsTheLimit) {
  start_server();
  const FileDescriptor idle_client = connect_client();
  for (std::size_t index = 0; index < 2 * MetricsServer::kMaxConnectionCount; ++index) expect_successful_scrape();
  EXPECT_FALSE(is_closed_by_peer(idle_client));
}

TEST_F(MetricsClients, AClientThatOnlySendsIsDisconnected) {
  constexpr std::size_t kMaxSentBytes = 64 << 20;  // More than the kernel buffers.
  start_server();
  // Pipelined requests, and a chunk size that never ends.
  for (const auto& [header, repeated_text] : std::to_array<std::pair<std::string, std::string>>(
           {{"", std::string(kRequest)},
            {"GET /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", std::string(4096, '0')}})) {
    const FileDescriptor client = connect_client();
    ASSERT_TRUE(send_text(client, header));
    std::size_t sent_bytes = 0;
    while (sent_bytes < kMaxSentBytes && send_text(client, repeated_text)) sent_bytes += repeated_text.size();
    EXPECT_LT(sent_bytes, kMaxSentBytes) << header;
  }
  expect_successful_scrape();
}

TEST_F(MetricsClients, AClientCannotExtendItsConnectionBySendingSlowly) {
  start_server(std::chrono::milliseconds(300));
  const FileDescriptor client = connect_client();
  int sent_bytes = 0;
  EXPECT_TRUE(wait_until([&] {
    ++sent_bytes;
    return !send_text(client, "G");
  }));
  EXPECT_LT(sent_bytes, 8192);  // The limit on a request did not end it.
}

// A rank between fork and exec shares the server's sockets, so closing one does not end its epoll registration.
TEST_F(MetricsClients, TheServerDoesNotReadFromTheReusedDescriptorOfAClosedConnection) {
  start_server();
  std::array<int, 2> ends{};
  check_system_call(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, ends.data()), "create a socket pair");
  const FileDescriptor rank_socket(ends[0]);
  const FileDescriptor agent_socket(ends[1]);
  constexpr std::string_view kRankMessage = "attach";
  ASSERT_TRUE(send_text(rank_socket, kRankMessage));

  const FileDescriptor client = connect_client();
  int server_descriptor = -1;
  ASSERT_TRUE(wait_until([&] { return (server_descriptor = find_peer_descriptor(client)) >= 0; }));
  const FileDescriptor inherited_socket(::dup(server_descriptor));
  ASSERT_TRUE(send_text(client, kRequest));
  ASSERT_TRUE(wait_until([&] { return ::fcntl(server_descriptor, F_GETFD) < 0; }));
  const FileDescriptor reused_descriptor(::fcntl(agent_socket.get(), F_DUPFD, server_descriptor));
  ASSERT_EQ(reused_descriptor.get(), server_descriptor);

  ::shutdown(client.get(), SHUT_WR);
  ASSERT_TRUE(wait_until([&] { return is_closed_by_peer(inherited_socket); }));
  expect_successful_scrape();  // The server handles the earlier event first.
  std::array<char, 16> message{};
  EXPECT_EQ(::recv(agent_socket.get(), message.data(), message.size(), MSG_DONTWAIT), std::ssize(kRankMessage));
}

}  // namespace
}  // namespace rankscan::test
