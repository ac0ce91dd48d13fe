// Rounds over TCP, with one connection for each pair of hosts.
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <stdexcept>
#include <thread>

#include "pattern_probe/mesh.hpp"
#include "pattern_probe/sockets.hpp"

namespace rankscan::benchmarks {
namespace {

constexpr std::size_t kBufferBytes = std::size_t{1} << 20U;
// Stands for a message's header, so that an empty message is transferred too.
constexpr std::size_t kHeaderBytes = 24;

class TcpMesh final : public Mesh {
 public:
  explicit TcpMesh(const MeshOptions& options)
      : options_(options), connections_(options.addresses.size()), buffer_(kBufferBytes) {
    const FileDescriptor listener = open_bound_socket(SOCK_STREAM, options.listen_address);
    check_call(listen(listener.get(), SOMAXCONN) == 0, "listen");
    for (int peer = 0; peer < options.host; ++peer) {
      connect_to_peer(peer);
    }
    for (int peer = options.host + 1; peer < std::ssize(connections_); ++peer) {
      accept_peer(listener);
    }
    const int is_enabled = 1;
    for (const FileDescriptor& connection : connections_) {
      setsockopt(connection.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
    }
  }

  void execute_round(const Round& round) override {
    for (const Transfer& send : round.sends) {
      add_operation(send, POLLOUT);
    }
    for (const Transfer& receive : round.receives) {
      add_operation(receive, POLLIN);
    }
    const Clock::time_point deadline = Clock::now() + options_.timeout;
    while (advance_operations()) {
      check_deadline(deadline, "waiting for a stream");
      poll(operations_.data(), operations_.size(), options_.is_spinning ? 0 : get_timeout_ms());
    }
    operations_.clear();
    remaining_bytes_.clear();
  }

 private:
  [[nodiscard]] int get_timeout_ms() const { return static_cast<int>(options_.timeout.count()); }

  void connect_to_peer(int peer) {
    const Clock::time_point deadline = Clock::now() + options_.timeout;
    while (true) {
      connections_[peer] = open_socket(SOCK_STREAM);
      if (connect(connections_[peer].get(), get_generic_address(options_.addresses[peer]), sizeof(sockaddr_in)) == 0) {
        break;
      }
      check_deadline(deadline, "connecting");
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
    check_call(send(connections_[peer].get(), &options_.host, sizeof options_.host, MSG_NOSIGNAL) > 0, "send");
  }

  void accept_peer(const FileDescriptor& listener) {
    pollfd descriptor{listener.get(), POLLIN, 0};
    if (poll(&descriptor, 1, get_timeout_ms()) != 1) {
      throw std::runtime_error("timeout while accepting connections");
    }
    FileDescriptor connection(accept(listener.get(), nullptr, nullptr));
    int peer = -1;
    check_call(recv(connection.get(), &peer, sizeof peer, MSG_WAITALL) == sizeof peer, "recv");
    connections_.at(peer) = std::move(connection);
  }

  // `revents` starts set, so that the first attempt needs no poll.
  void add_operation(const Transfer& transfer, short events) {
    operations_.push_back({connections_[transfer.peer].get(), events, events});
    remaining_bytes_.push_back(kHeaderBytes + transfer.bytes);
  }

  // Returns true if an operation is incomplete. A complete one has a negative descriptor, which poll ignores.
  bool advance_operations() {
    for (std::size_t index = 0; index < operations_.size(); ++index) {
      pollfd& operation = operations_[index];
      if (operation.fd < 0 || operation.revents == 0) {
        continue;
      }
      const std::size_t bytes = std::min(remaining_bytes_[index], buffer_.size());
      const ssize_t result = operation.events == POLLOUT
                                 ? send(operation.fd, buffer_.data(), bytes, MSG_DONTWAIT | MSG_NOSIGNAL)
                                 : recv(operation.fd, buffer_.data(), bytes, MSG_DONTWAIT);
      if (result == 0) {
        throw std::runtime_error("a peer closed its connection");
      }
      check_call(result > 0 || errno == EAGAIN, "stream transfer");
      remaining_bytes_[index] -= std::max<ssize_t>(result, 0);
      if (remaining_bytes_[index] == 0) {
        operation.fd = -1;
      }
    }
    return std::any_of(operations_.begin(), operations_.end(), [](const pollfd& entry) { return entry.fd >= 0; });
  }

  MeshOptions options_;
  std::vector<FileDescriptor> connections_;
  std::vector<std::byte> buffer_;
  std::vector<pollfd> operations_;
  std::vector<std::size_t> remaining_bytes_;  // Parallel to operations_.
};

}  // namespace

std::unique_ptr<Mesh> make_tcp_mesh(const MeshOptions& options) { return std::make_unique<TcpMesh>(options); }

}  // namespace rankscan::benchmarks
