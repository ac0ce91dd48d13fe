// Executes the rounds of a pattern between hosts. The payload is unspecified, and neither encrypted nor authenticated.
#pragma once

#include <netinet/in.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <vector>

#include "pattern_probe/pattern.hpp"

namespace rankscan::benchmarks {

struct MeshOptions {
  int host = 0;
  std::vector<sockaddr_in> addresses;  // Of all hosts.
  sockaddr_in listen_address{};
  bool is_spinning = false;
  std::chrono::milliseconds timeout{};  // Of the set-up, and of each round.
  // UDP only.
  std::chrono::milliseconds retransmission_interval{};
  std::size_t datagram_bytes = 0;
  double loss_probability = 0;
};

// All hosts execute the same sequence of rounds. Methods throw std::runtime_error.
class Mesh {
 public:
  virtual ~Mesh() = default;

  virtual void execute_round(const Round& round) = 0;
  // Stays until the other hosts need nothing more from this one.
  virtual void linger() {}
  [[nodiscard]] virtual std::uint64_t get_retransmission_request_count() const { return 0; }
};

std::unique_ptr<Mesh> make_udp_mesh(const MeshOptions& options);
std::unique_ptr<Mesh> make_tcp_mesh(const MeshOptions& options);

}  // namespace rankscan::benchmarks
