#include "simulation/network.hpp"

#include <algorithm>
#include <utility>

#include "protocol/view_change/overlay.hpp"
#include "system/polling.hpp"

namespace rankscan::simulation {
namespace {

constexpr int kMaxWarmHostCount = 256;  // Up to this size, the measured network never drops a path.

}  // namespace

SimulatedNetwork::SimulatedNetwork(const Job& job, const EpochScript& script, Scheduler& scheduler, Random& random)
    : script_(script),
      scheduler_(scheduler),
      random_(random),
      latency_ns_(static_cast<Nanoseconds>(job.config.settings.costs.latency_ns)),
      has_idle_paths_(job.config.settings.host_count > kMaxWarmHostCount),
      endpoint_count_(job.config.endpoints.size()),
      paths_(job.config.settings.host_count) {
  for (const plan::EndpointLayout& endpoint : job.config.endpoints) sockets_.push_back({.host = endpoint.host});
  for (int host = 0; host < job.config.settings.host_count; ++host) {
    sockets_.push_back({.host = host});
    for (const int neighbor : protocol::list_neighbors(host, job.config.settings.host_count))
      paths_.mark_warm(0, host, neighbor);
  }
  if (script.bottleneck != nullptr && script.bottleneck->has_tcp_flow) {
    tcp_flow_.emplace(*script.bottleneck, scheduler, 2 * latency_ns_).send_segments();
  }
}

// Heartbeats keep the overlay's paths warm, and earlier calls those between endpoints.
Nanoseconds SimulatedNetwork::find_departure_time(int source_host, std::size_t socket) {
  const Nanoseconds now = scheduler_.get_time();
  if (!has_idle_paths_) return now;
  if (socket < endpoint_count_) paths_.mark_warm(now, source_host, sockets_[socket].host);
  return paths_.use_path(now, source_host, sockets_[socket].host);
}

void SimulatedNetwork::send_datagram(int source_host, const protocol::Address& destination, Payload payload) {
  Socket& socket = sockets_.at(destination.port);
  const Nanoseconds departure_time = find_departure_time(source_host, destination.port);
  if (is_lost(source_host, socket.host)) return;
  std::optional<Nanoseconds> queueing_ns = 0;
  if (script_.bottleneck != nullptr && script_.bottleneck->is_on_path(source_host, socket.host)) {
    queueing_ns = script_.bottleneck->enqueue(scheduler_.get_time(), payload.size());
  }
  if (!queueing_ns) return;
  payload.queueing_delay_ns = *queueing_ns;
  const auto deliver_after = [&](Nanoseconds delay_ns) {
    delay_ns += payload.queueing_delay_ns;
    scheduler_.schedule_action(departure_time + delay_ns, [this, &socket, copy = payload]() mutable {
      socket.queue.push_back(std::move(copy));
      wake_waiters(socket);
    });
  };
  deliver_after(latency_ns_ + random_.draw_between<Nanoseconds>(0, script_.jitter_ns));
  // A duplicate can be many steps late.
  if (random_.draw_percent(script_.duplicate_percent)) {
    deliver_after(random_.draw_between(latency_ns_, latency_ns_ << random_.draw_between(1U, 10U)));
  }
}

std::optional<Payload> SimulatedNetwork::receive_datagram(int socket) {
  std::deque<Payload>& queue = sockets_[socket].queue;
  if (queue.empty()) return std::nullopt;
  Payload payload = std::move(queue.front());
  queue.pop_front();
  return payload;
}

void SimulatedNetwork::wait_until_readable(int socket, Process& process) {
  Socket& state = sockets_[socket];
  if (std::ranges::find(state.waiters, &process) == state.waiters.end()) state.waiters.push_back(&process);
  if (!state.queue.empty()) wake_waiters(state);
}

void SimulatedNetwork::add_partition(FaultKind kind, std::vector<bool> is_isolated, Nanoseconds end_time) {
  partitions_.push_back({kind, std::move(is_isolated), end_time});
}

void SimulatedNetwork::add_loss_burst(Nanoseconds end_time) {
  loss_burst_end_time_ = std::max(loss_burst_end_time_, end_time);
}

bool SimulatedNetwork::is_lost(int source_host, int destination_host) {
  const Nanoseconds now = scheduler_.get_time();
  for (const auto& [kind, is_isolated, end_time] : partitions_) {
    if (now >= end_time || is_isolated[source_host] == is_isolated[destination_host]) continue;
    if (kind != (is_isolated[source_host] ? FaultKind::kInboundPartition : FaultKind::kOutboundPartition)) return true;
  }
  return random_.draw_percent(now < loss_burst_end_time_ ? 50 : script_.loss_percent);
}

void SimulatedNetwork::wake_waiters(Socket& socket) {
  for (Process* process : socket.waiters) scheduler_.schedule_turn(*process, 0);
  socket.waiters.clear();
}

}  // namespace rankscan::simulation
