// The in-memory network of one epoch. Socket i is endpoint i's; the agents' sockets follow the endpoints'.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "protocol/platform.hpp"
#include "simulation/idle_path_model.hpp"
#include "simulation/scenario.hpp"
#include "system/polling.hpp"

namespace rankscan::simulation {

struct Payload : std::vector<std::byte> {
  Nanoseconds queueing_delay_ns = 0;
};

inline protocol::Address make_address(int socket) { return {.port = static_cast<std::uint16_t>(socket)}; }

class SimulatedNetwork {
 public:
  SimulatedNetwork(const Job& job, const EpochScript& script, Scheduler& scheduler, Random& random);

  void send_datagram(int source_host, const protocol::Address& destination, Payload payload);
  std::optional<Payload> receive_datagram(int socket);
  // Gives `process` a turn as soon as the socket has a datagram.
  void wait_until_readable(int socket, Process& process);

  // `is_isolated` is by host. Datagrams in flight still arrive.
  void add_partition(FaultKind kind, std::vector<bool> is_isolated, Nanoseconds end_time);
  void add_loss_burst(Nanoseconds end_time);

 private:
  struct Socket {
    int host = 0;
    std::deque<Payload> queue;
    std::vector<Process*> waiters;
  };
  struct Partition {
    FaultKind kind;
    std::vector<bool> is_isolated;
    Nanoseconds end_time;
  };

  Nanoseconds find_departure_time(int source_host, std::size_t socket);
  bool is_lost(int source_host, int destination_host);
  void wake_waiters(Socket& socket);

  const EpochScript& script_;
  Scheduler& scheduler_;
  Random& random_;
  Nanoseconds latency_ns_;
  bool has_idle_paths_;
  Nanoseconds loss_burst_end_time_ = 0;
  std::size_t endpoint_count_;
  IdlePathModel paths_;
  std::vector<Socket> sockets_;
  std::vector<Partition> partitions_;
  std::optional<RenoFlow> tcp_flow_;
};

}  // namespace rankscan::simulation
