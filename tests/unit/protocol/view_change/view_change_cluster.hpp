// Overlay nodes and their view changes on a simulated network with the costs of a cloud cluster of one-core machines.
// Only the paths of the overlay are warm.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <numeric>
#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "protocol/view_change/timing.hpp"
#include "protocol/view_change/view_change.hpp"
#include "simulation/idle_path_model.hpp"

namespace rankscan::protocol {

inline constexpr Nanoseconds kMillisecond = 1'000'000;

inline std::vector<plan::EndpointLayout> make_endpoints(int host_count, int ranks_per_host) {
  std::vector<plan::EndpointLayout> endpoints(host_count);
  for (int host = 0; host < host_count; ++host) endpoints[host] = {host * ranks_per_host, ranks_per_host, 1, host};
  return endpoints;
}

class ViewChangeCluster {
 public:
  static constexpr Nanoseconds kSendCostNs = 100'000;
  static constexpr Nanoseconds kReceiveCostNs = 50'000;
  static constexpr Nanoseconds kHopNs = 1'500'000;
  static constexpr Nanoseconds kCallDeadlineNs = 1'437'500'000;  // For the default timeout.
  static constexpr std::size_t kSocketCapacity = 256;            // Datagrams.
  static constexpr int kRanksPerHost = 4;
  static constexpr int kJob = 0;  // The index of the job's communicator.

  struct Host {
    HostReport report{.prepared = 7};
    ExecutionIndex confirmed_execution = 0;
    std::unique_ptr<OverlayNode> overlay;
    std::vector<std::unique_ptr<OverlayNode>> later_overlays;
    std::map<int, std::size_t> overlay_indexes;               // By communicator: how many overlays it has left.
    std::map<int, std::unique_ptr<ViewChange>> view_changes;  // By communicator.
    std::map<int, Nanoseconds> decision_times;
    std::deque<std::pair<std::size_t, std::vector<std::byte>>> socket;  // With the index of the overlay.
    Nanoseconds paused_until = 0;                                       // kNever if the host is down.
    std::optional<std::size_t> skipped_overlay_index;  // The host sends and receives nothing on that overlay.
    Nanoseconds busy_until = 0;
    Nanoseconds wake_time = kNever;
    int sent_count = 0;  // Datagrams.
    int received_count = 0;

    [[nodiscard]] OverlayNode& get_overlay(std::size_t index) const {
      return index == 0 ? *overlay : *later_overlays.at(index - 1);
    }
  };

  explicit ViewChangeCluster(int host_count, std::uint64_t seed = 0, int tie_breaker = 0,
                             Nanoseconds measured_latency_ns = kHopNs)
      : hosts(host_count), endpoints_(make_endpoints(host_count, kRanksPerHost)), paths_(host_count), random_(seed) {
    settings_.host_count = host_count;
    settings_.tie_breaker = tie_breaker;
    settings_.costs = {.latency_ns = static_cast<double>(measured_latency_ns),
                       .message_overhead_ns = kSendCostNs + kReceiveCostNs};
    settings_.view_change_timeout_ns = compute_view_change_timeout(settings_.timeout_ns, measured_latency_ns);
    for (int index = 0; index < host_count; ++index) {
      settings_.host = index;
      hosts[index].overlay = std::make_unique<OverlayNode>(0, settings_);
      for (const int neighbor : hosts[index].overlay->get_neighbors()) paths_.mark_warm(0, index, neighbor);
      add_view_change(index, {settings_, endpoints_});
    }
  }

  // `job_hosts` is ascending. Returns the index of the communicator.
  int add_subgroup(std::vector<int> job_hosts) {
    const std::vector<int>& members = subgroups_.emplace_back(std::move(job_hosts));
    EpochHosts epoch{
        .settings = settings_, .endpoints = std::span(endpoints_).first(members.size()), .job_hosts = members};
    epoch.settings.epoch_id = subgroups_.size();
    epoch.settings.host_count = static_cast<int>(members.size());
    for (epoch.settings.host = 0; epoch.settings.host < epoch.settings.host_count; ++epoch.settings.host) {
      add_view_change(members[epoch.settings.host], epoch);
    }
    return static_cast<int>(subgroups_.size());
  }

  // The host adopts the next overlay, which lacks the last `removed_host_count` hosts. The first `idle_voter_count` of
  // those are its idle voters.
  void add_overlay(int index, int removed_host_count = 0, int idle_voter_count = 0) {
    Host& host = hosts[index];
    EpochSettings settings = host.overlay->get_settings();
    settings.host_count -= removed_host_count;
    host.get_overlay(host.later_overlays.size()).stop_heartbeats();
    host.later_overlays.push_back(std::make_unique<OverlayNode>(now, settings, idle_voter_count));
    wake_host(index, now);
  }

  void start_host(int index, const Cause& cause = {.code = StatusCode::kTimeout}, int communicator = kJob) {
    if (hosts[index].paused_until > now) return;
    hosts[index].view_changes.at(communicator)->start(now, cause);
    wake_host(index, now);
  }

  void start_all_hosts(int communicator = kJob) {
    for (int index = 0; index < std::ssize(hosts); ++index) {
      if (hosts[index].view_changes.contains(communicator)) start_host(index, {StatusCode::kTimeout}, communicator);
    }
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

  void run_until_decided(int index, Nanoseconds end_time) {
    while (!hosts[index].decision_times.contains(kJob) && now < end_time) run_for(kMillisecond);
  }

  void reset_counters() {
    for (Host& host : hosts) host.sent_count = host.received_count = 0;
  }

  [[nodiscard]] Nanoseconds get_view_change_timeout() const { return settings_.view_change_timeout_ns; }
  [[nodiscard]] Decision get_decision(int index, int communicator = kJob) const {
    return hosts[index].view_changes.at(communicator)->get_decision().value_or(Decision{});
  }
  // The most datagrams that one host has sent or received.
  [[nodiscard]] int get_max_datagram_count() const {
    int count = 0;
    for (const Host& host : hosts) count = std::max({count, host.sent_count, host.received_count});
    return count;
  }

  std::vector<Host> hosts;
  std::function<bool(int source, int destination)> is_link_up = [](int, int) { return true; };
  bool has_call_timed_out = true;
  double loss_probability = 0;
  Nanoseconds hop_ns = kHopNs;
  Nanoseconds jitter_ns = 0;
  Nanoseconds now = 0;

 private:
  void add_view_change(int index, const EpochHosts& epoch) {
    Host& host = hosts[index];
    host.view_changes[static_cast<int>(epoch.settings.epoch_id)] = std::make_unique<ViewChange>(
        epoch, *host.overlay,
        HostCallbacks{[&host] { return host.report; }, [&host] { return host.confirmed_execution; },
                      [this] { return has_call_timed_out; }});
    wake_host(index, host.overlay->get_next_deadline());
  }

  void change_overlay(Host& host, int communicator) {
    std::size_t& overlay = host.overlay_indexes[communicator];
    if (overlay == host.later_overlays.size()) return;
    std::vector<int> job_hosts(hosts.size(), kAbsentHost);
    std::iota(job_hosts.begin(), job_hosts.begin() + host.later_overlays.back()->get_voter_count(), 0);
    if (communicator != kJob) job_hosts = subgroups_[communicator - 1];
    std::vector<OverlayNode*> nodes;
    nodes.reserve(host.later_overlays.size());
    for (const auto& node : host.later_overlays) nodes.push_back(node.get());
    while (overlay < nodes.size() &&
           host.view_changes.at(communicator)->try_change_overlay(now, std::span(nodes).subspan(overlay), job_hosts)) {
      ++overlay;
    }
  }

  void wake_host(int index, Nanoseconds time) {
    Host& host = hosts[index];
    time = std::max({time, now, host.busy_until, host.paused_until});
    if (time >= host.wake_time) return;
    host.wake_time = time;
    events_.emplace(time, [this, index] {
      if (hosts[index].wake_time == now) run_turn(index);
    });
  }

  void run_turn(int index) {
    Host& host = hosts[index];
    host.wake_time = kNever;
    if (host.paused_until > now) return wake_host(index, now);
    const Nanoseconds slowdown = paths_.is_setting_up(now, index) ? 2 : 1;
    host.busy_until = now + slowdown * kReceiveCostNs * std::ssize(host.socket);
    host.received_count += static_cast<int>(host.socket.size());
    for (const auto& [overlay, datagram] : std::exchange(host.socket, {})) {
      if (overlay <= host.later_overlays.size()) host.get_overlay(overlay).on_datagram(now, datagram);
    }
    Nanoseconds deadline = kNever;
    for (const auto& [communicator, view_change] : host.view_changes) {
      change_overlay(host, communicator);
      view_change->on_tick(now);
      if (view_change->get_decision()) host.decision_times.try_emplace(communicator, now);
      deadline = std::min(deadline, view_change->get_next_deadline());
    }
    for (std::size_t overlay = 0; overlay <= host.later_overlays.size(); ++overlay) {
      for (OutgoingDatagram& datagram : host.get_overlay(overlay).on_tick(now)) {
        ++host.sent_count;
        host.busy_until += slowdown * kSendCostNs;
        send_datagram(index, overlay, std::move(datagram));
      }
      deadline = std::min(deadline, host.get_overlay(overlay).get_next_deadline());
    }
    wake_host(index, deadline);
  }

  void send_datagram(int source, std::size_t overlay, OutgoingDatagram datagram) {
    if (hosts[source].skipped_overlay_index == overlay || hosts[datagram.host].skipped_overlay_index == overlay) return;
    const Nanoseconds departure_time = paths_.use_path(hosts[source].busy_until, source, datagram.host);
    if (!is_link_up(source, datagram.host) || std::bernoulli_distribution(loss_probability)(random_)) return;
    const Nanoseconds delay_ns = hop_ns + std::uniform_int_distribution<Nanoseconds>(0, jitter_ns)(random_);
    events_.emplace(departure_time + delay_ns, [this, overlay, delivered = std::move(datagram)]() mutable {
      auto& socket = hosts[delivered.host].socket;
      if (socket.size() < kSocketCapacity) socket.emplace_back(overlay, std::move(delivered.bytes));
      wake_host(delivered.host, now);
    });
  }

  EpochSettings settings_;
  std::vector<plan::EndpointLayout> endpoints_;
  std::deque<std::vector<int>> subgroups_;
  simulation::IdlePathModel paths_;
  std::multimap<Nanoseconds, std::function<void()>> events_;
  std::mt19937_64 random_;
};

}  // namespace rankscan::protocol
