// ViewChange instances on a simulated network with the costs of a cloud cluster.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "protocol/view_change.hpp"

namespace rankscan::protocol {

inline constexpr Nanoseconds kMillisecond = 1'000'000;

inline EpochConfig make_cluster_config(int host_count, int ranks_per_host) {
  EpochConfig config;
  config.settings.host_count = host_count;
  for (int host = 0; host < host_count; ++host)
    config.endpoints.push_back({host * ranks_per_host, ranks_per_host, 1, host});
  return config;
}

class ViewChangeCluster {
 public:
  static constexpr Nanoseconds kSendCostNs = 150'000;
  static constexpr Nanoseconds kReceiveCostNs = 10'000;
  static constexpr Nanoseconds kHopNs = 1'500'000;
  static constexpr std::size_t kSocketCapacity = 256;  // Datagrams.
  static constexpr int kRanksPerHost = 4;

  struct Host {
    EpochConfig config;
    HostReport report{.prepared = 7};
    Step confirmed_step = 0;
    std::unique_ptr<ViewChange> view_change;
    std::deque<std::vector<std::byte>> socket;
    Nanoseconds busy_until = 0;  // Also pauses the host; kNever if it is down.
    Nanoseconds wake_time = kNever;
    Nanoseconds decision_time = kNever;
  };

  explicit ViewChangeCluster(int host_count, std::uint64_t seed = 0) : hosts(host_count), random_(seed) {
    EpochConfig config = make_cluster_config(host_count, kRanksPerHost);
    config.settings.costs.latency_ns = kHopNs;
    config.settings.view_change_timeout_ns =
        compute_view_change_timeout(config.settings.timeout_ns, host_count, kHopNs);
    for (int index = 0; index < host_count; ++index) {
      Host& host = hosts[index];
      host.config = config;
      host.config.settings.host = index;
      host.view_change = std::make_unique<ViewChange>(
          host.config, HostCallbacks{[&host] { return host.report; }, [&host] { return host.confirmed_step; }});
    }
  }

  void start_host(int index, const Cause& cause = {.code = StatusCode::kTimeout}) {
    if (hosts[index].busy_until > now) return;
    hosts[index].view_change->start(now, cause);
    finish_turn(index);
  }

  void start_all_hosts() {
    for (int index = 0; index < static_cast<int>(hosts.size()); ++index) start_host(index);
  }

  void run_for(Nanoseconds duration_ns) {
    const Nanoseconds end = now + duration_ns;
    while (!events_.empty() && events_.begin()->first <= end) {
      auto event = events_.extract(events_.begin());
      now = event.key();
      event.mapped()();
    }
    now = end;
  }

  [[nodiscard]] Nanoseconds get_allowance() const { return hosts[0].config.settings.view_change_timeout_ns; }
  [[nodiscard]] Decision get_decision(int index) const {
    return hosts[index].view_change->get_decision().value_or(Decision{});
  }

  std::vector<Host> hosts;
  std::function<bool(int source, int destination)> is_link_up = [](int, int) { return true; };
  double loss_probability = 0;
  Nanoseconds hop_ns = kHopNs;
  Nanoseconds jitter_ns = 0;
  Nanoseconds now = 0;
  std::int64_t message_count = 0;

 private:
  void wake_host(int index, Nanoseconds time) {
    Host& host = hosts[index];
    time = std::max({time, now, host.busy_until});
    if (time >= host.wake_time) return;
    host.wake_time = time;
    events_.emplace(time, [this, index, time] {
      if (hosts[index].wake_time == time) run_turn(index);
    });
  }

  void run_turn(int index) {
    Host& host = hosts[index];
    host.wake_time = kNever;
    if (host.busy_until > now) return wake_host(index, now);
    host.busy_until = now + kReceiveCostNs * static_cast<Nanoseconds>(host.socket.size());
    for (const auto& datagram : std::exchange(host.socket, {})) host.view_change->on_message(now, datagram);
    host.view_change->on_tick(now);
    finish_turn(index);
  }

  void finish_turn(int index) {
    Host& host = hosts[index];
    if (host.view_change->get_decision()) host.decision_time = std::min(host.decision_time, now);
    for (OutgoingMessage& message : host.view_change->take_messages()) {
      ++message_count;
      host.busy_until = std::max(host.busy_until, now) + kSendCostNs;
      if (!is_link_up(index, message.host) || std::bernoulli_distribution(loss_probability)(random_)) continue;
      const Nanoseconds delay_ns = hop_ns + std::uniform_int_distribution<Nanoseconds>(0, jitter_ns)(random_);
      events_.emplace(host.busy_until + delay_ns, [this, delivered = std::move(message)] {
        auto& socket = hosts[delivered.host].socket;
        if (socket.size() < kSocketCapacity) socket.push_back(delivered.bytes);
        wake_host(delivered.host, now);
      });
    }
    wake_host(index, host.view_change->get_next_deadline());
  }

  std::multimap<Nanoseconds, std::function<void()>> events_;
  std::mt19937_64 random_;
};

}  // namespace rankscan::protocol
