// Rounds over UDP. A receiver requests each missing fragment after an interval. The payload is unspecified, so a
// sender keeps no log: it answers any request for a round that it has reached.
#include <poll.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <set>
#include <tuple>

#include "pattern_probe/mesh.hpp"
#include "pattern_probe/sockets.hpp"

namespace rankscan::benchmarks {
namespace {

constexpr int kReceiveBufferBytes = 32 << 20;
constexpr int kLingerIntervals = 25;

struct Header {
  std::uint64_t sequence;  // Of the round, among all that the mesh executes.
  std::uint64_t offset;
  std::int32_t sender;
  std::uint16_t payload_bytes;
  std::uint16_t is_request;
};

class UdpMesh final : public Mesh {
 public:
  explicit UdpMesh(const MeshOptions& options)
      : options_(options),
        socket_(open_bound_socket(SOCK_DGRAM, options.listen_address)),
        buffer_(options.datagram_bytes),
        random_(options.host),
        is_lost_(options.loss_probability) {
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof kReceiveBufferBytes);
  }

  void execute_round(const Round& round) override {
    ++sequence_;
    for (const Transfer& send : round.sends) {
      visit_fragments(send, [&](const Header& header) { send_datagram(send.peer, header); });
    }
    const Clock::time_point deadline = Clock::now() + options_.timeout;
    Clock::time_point request_time = Clock::now() + options_.retransmission_interval;
    for (const Transfer& receive : round.receives) {
      visit_fragments(receive, [&](const Header& header) {
        while (!received_.contains({sequence_, receive.peer, header.offset})) {
          if (!receive_datagram(request_time)) {
            check_deadline(deadline, "waiting for a datagram");
            request_missing_fragments(round);
            request_time = Clock::now() + options_.retransmission_interval;
          }
        }
      });
    }
    received_.erase(received_.begin(), received_.lower_bound({sequence_ + 1, 0, 0}));
  }

  void linger() override {
    while (receive_datagram(Clock::now() + kLingerIntervals * options_.retransmission_interval)) {
    }
  }

  [[nodiscard]] std::uint64_t get_retransmission_request_count() const override { return request_count_; }

 private:
  // An empty message has one fragment.
  template <typename Visitor>
  void visit_fragments(const Transfer& transfer, Visitor visit) {
    const std::size_t capacity = buffer_.size() - sizeof(Header);
    for (std::size_t offset = 0; offset == 0 || offset < transfer.bytes; offset += capacity) {
      const auto payload_bytes = static_cast<std::uint16_t>(std::min(capacity, transfer.bytes - offset));
      visit(Header{sequence_, offset, options_.host, payload_bytes, 0});
    }
  }

  void request_missing_fragments(const Round& round) {
    for (const Transfer& receive : round.receives) {
      visit_fragments(receive, [&](Header header) {
        if (!received_.contains({sequence_, receive.peer, header.offset})) {
          header.is_request = 1;
          send_datagram(receive.peer, header);
          ++request_count_;
        }
      });
    }
  }

  // A failed send is a loss.
  void send_datagram(int peer, const Header& header) {
    if (!is_lost_(random_)) {
      std::memcpy(buffer_.data(), &header, sizeof header);
      const std::size_t bytes = sizeof header + (header.is_request != 0 ? 0 : header.payload_bytes);
      sendto(socket_.get(), buffer_.data(), std::min(bytes, buffer_.size()), 0,
             get_generic_address(options_.addresses[peer]), sizeof(sockaddr_in));
    }
  }

  // Handles one datagram. Returns false if none has arrived by `deadline`.
  bool receive_datagram(Clock::time_point deadline) {
    while (recv(socket_.get(), buffer_.data(), buffer_.size(), MSG_DONTWAIT) < static_cast<ssize_t>(sizeof(Header))) {
      const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
      if (remaining.count() <= 0) {
        return false;
      }
      if (!options_.is_spinning) {
        pollfd descriptor{socket_.get(), POLLIN, 0};
        poll(&descriptor, 1, static_cast<int>(remaining.count()));
      }
    }
    Header header{};
    std::memcpy(&header, buffer_.data(), sizeof header);
    if (header.sender < 0 || header.sender >= std::ssize(options_.addresses)) {
      return true;
    }
    if (header.is_request == 0) {
      received_.emplace(header.sequence, header.sender, header.offset);
    } else if (header.sequence <= sequence_) {
      send_datagram(header.sender, {header.sequence, header.offset, options_.host, header.payload_bytes, 0});
    }
    return true;
  }

  MeshOptions options_;
  FileDescriptor socket_;
  std::vector<std::byte> buffer_;
  std::minstd_rand random_;
  std::bernoulli_distribution is_lost_;
  std::uint64_t sequence_ = 0;
  std::uint64_t request_count_ = 0;
  std::set<std::tuple<std::uint64_t, int, std::uint64_t>> received_;  // Sequence, sender and offset.
};

}  // namespace

std::unique_ptr<Mesh> make_udp_mesh(const MeshOptions& options) { return std::make_unique<UdpMesh>(options); }

}  // namespace rankscan::benchmarks
