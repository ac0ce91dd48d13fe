// A discrete-event network between agents. It loses, duplicates, delays and reorders encoded fragments.
// An agent's address is a port.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <unordered_map>

#include "base/fragments.hpp"
#include "protocol/membership/formation_messages.hpp"

namespace rankscan::protocol {

inline constexpr Nanoseconds kMillisecondNs = 1'000'000;
inline constexpr Nanoseconds kSecondNs = 1'000'000'000;
inline constexpr Nanoseconds kLatencyNs = 500'000;

struct NetworkModel {
  double loss_probability = 0;
  Nanoseconds jitter_ns = 0;
  std::uint64_t seed = 1;
  Nanoseconds path_setup_ns = 0;  // Datagrams to a new peer queue for this long, as on some large networks.
  Nanoseconds latency_ns = kLatencyNs;
  Nanoseconds send_cost_ns = 0;           // Of each datagram. The agent does nothing else meanwhile.
  std::size_t max_batch_size = SIZE_MAX;  // Datagrams that an agent receives between two ticks.
  std::uint32_t max_payload_bytes = 1400;
};

// Virtual machines in a cloud, at MTU 1500.
inline constexpr NetworkModel kCloudNetwork{
    .latency_ns = 1'500'000, .send_cost_ns = 150'000, .max_batch_size = 256, .max_payload_bytes = 1420};

class NetworkAgent {
 public:
  virtual ~NetworkAgent() = default;
  virtual void on_message(const Address& source, Bytes message) = 0;
  // Returns the next deadline.
  virtual Nanoseconds on_tick() = 0;
};

class ControlNetwork {
 public:
  // Fragments, without the overhead of encryption.
  struct Traffic {
    std::size_t sent_datagram_count = 0;
    std::size_t sent_bytes = 0;
    std::size_t received_bytes = 0;
    std::set<std::uint16_t> peer_ports;
  };

  explicit ControlNetwork(const NetworkModel& model) : model_(model), random_(model.seed) {}

  // Replaces any agent at `port`. Null removes it.
  void set_agent(std::uint16_t port, std::shared_ptr<NetworkAgent> agent);
  // The agent gets a tick as soon as it is idle.
  void wake_agent(std::uint16_t port) { schedule_tick(port, now_); }
  void pause_agent(std::uint16_t port, Nanoseconds duration_ns);
  // Delays the agent's further messages and its next tick.
  void block_agent(std::uint16_t port, Nanoseconds duration_ns);
  void send_message(std::uint16_t source, std::uint16_t destination, Bytes message);
  void set_partition(std::function<bool(std::uint16_t source, std::uint16_t destination)> is_blocked) {
    is_blocked_ = std::move(is_blocked);
  }
  void schedule_event(Nanoseconds delay_ns, std::function<void()> action) {
    events_.emplace(now_ + delay_ns, std::move(action));
  }
  // Returns false if `condition` is still false after `duration_ns` of simulated time.
  bool run_until(const std::function<bool()>& condition, Nanoseconds duration_ns = 60 * kSecondNs);
  void run_for(Nanoseconds duration_ns) {
    run_until([] { return false; }, duration_ns);
  }

  std::uint64_t draw_number() { return random_(); }
  // From 0 to `limit` - 1.
  std::int64_t draw_below(std::int64_t limit) { return static_cast<std::int64_t>(random_() % limit); }
  [[nodiscard]] bool is_blocked(std::uint16_t source, std::uint16_t destination) const {
    return is_blocked_ && is_blocked_(source, destination);
  }
  [[nodiscard]] bool is_paused(std::uint16_t port) const { return slots_.at(port).resume_time > now_; }
  [[nodiscard]] const NetworkModel& get_model() const { return model_; }
  [[nodiscard]] Nanoseconds get_time() const { return now_; }
  // Includes the time for which the agent has been blocked in its current tick.
  [[nodiscard]] Nanoseconds get_agent_time(std::uint16_t port) const {
    return std::max(now_, slots_.at(port).idle_time);
  }
  [[nodiscard]] std::size_t get_datagram_count() const { return datagram_count_; }
  // By port, since the last call.
  std::map<std::uint16_t, Traffic> take_traffic() { return std::exchange(traffic_, {}); }

 private:
  struct Fragment {
    std::uint16_t source = 0;
    std::vector<std::byte> bytes;
  };
  struct Slot {
    std::shared_ptr<NetworkAgent> agent;
    Reassembler reassembler;
    std::deque<Fragment> inbox;
    Nanoseconds idle_time = 0;  // When its latest send ends.
    Nanoseconds resume_time = 0;
    Nanoseconds tick_time = kNever;
    int expired_deadline_count = 0;  // Of consecutive ticks.
  };

  void schedule_tick(std::uint16_t port, Nanoseconds time);
  void run_agent(std::uint16_t port);
  void deliver_fragment(std::uint16_t destination, Fragment fragment);

  NetworkModel model_;
  std::mt19937_64 random_;
  Nanoseconds now_ = 0;
  std::multimap<Nanoseconds, std::function<void()>> events_;
  std::unordered_map<std::uint16_t, Slot> slots_;
  std::function<bool(std::uint16_t, std::uint16_t)> is_blocked_;
  std::map<std::pair<std::uint16_t, std::uint16_t>, Nanoseconds> path_ready_times_;
  std::size_t datagram_count_ = 0;
  std::map<std::uint16_t, Traffic> traffic_;
};

}  // namespace rankscan::protocol
