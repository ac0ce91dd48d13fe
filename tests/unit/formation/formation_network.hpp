// Runs Formation instances over a simulated network that loses, duplicates and reorders encoded fragments.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <random>

#include "base/field_codec.hpp"
#include "base/fragments.hpp"
#include "protocol/formation/formation.hpp"

namespace rankscan::protocol {

inline constexpr int kRanksPerHost = 4;
inline constexpr Nanoseconds kSecondNs = 1'000'000'000;
inline constexpr Nanoseconds kLatencyNs = 500'000;

class FormationNetwork {
 public:
  struct Faults {
    double loss_probability = 0;
    Nanoseconds jitter_ns = 0;
    std::uint64_t seed = 1;
    Nanoseconds path_setup_ns = 0;  // Datagrams to a new peer queue for this long, as on some large networks.
    Nanoseconds latency_ns = kLatencyNs;
    Nanoseconds send_cost_ns = 0;           // Of each datagram. The agent does nothing else meanwhile.
    std::size_t max_batch_size = SIZE_MAX;  // Datagrams that an agent receives between two ticks.
  };
  // Fragments, without the overhead of encryption.
  struct Traffic {
    std::size_t sent_datagram_count = 0;
    std::size_t sent_bytes = 0;
    std::size_t received_bytes = 0;
  };

  // Host i starts at port i + 1.
  FormationNetwork(int host_count, Faults faults, std::uint32_t max_payload_bytes = 1400)
      : host_count_(host_count), faults_(faults), max_payload_bytes_(max_payload_bytes), random_(faults.seed) {
    for (int host = 0; host < host_count; ++host) start_agent(host, get_port(host), 1);
  }

  static std::uint16_t get_port(int host) { return static_cast<std::uint16_t>(host + 1); }

  // Replaces any agent at `port`.
  Formation& start_agent(int host, std::uint16_t port, std::uint16_t contact_port) {
    agents_[port].host = host;
    agents_[port].warmed_generation = 0;
    agents_[port].formation = std::make_unique<Formation>(
        FormationOptions{.rank_count = host_count_ * kRanksPerHost,
                         .host_count = host_count_,
                         .self = {host, random_() | 1U, {.port = port}},
                         .contacts = {Address{.port = contact_port}},
                         .start_timeout_ns = FormationOptions{}.start_timeout_ns + 10 * faults_.path_setup_ns,
                         .generate_epoch_id = [this] { return random_(); },
                         .get_max_payload_bytes = [this](const Address&) { return max_payload_bytes_; }});
    return get_agent(port);
  }
  // From now on, a host that adopts a roster warms the paths to `list_peers(host)`.
  void enable_path_warming(std::function<std::set<int>(int)> list_peers) { list_peers_ = std::move(list_peers); }
  void kill_agent(std::uint16_t port) { agents_.erase(port); }
  Formation& get_agent(std::uint16_t port) { return *agents_.at(port).formation; }

  [[nodiscard]] HostState make_ready_state(int host, int lane_count = 2) const {
    return {.settings = JobSettings{.rank_count = host_count_ * kRanksPerHost, .host_count = host_count_},
            .is_waiting = true,
            .offer = HostOffer{.endpoints = {{host * kRanksPerHost, kRanksPerHost, lane_count}},
                               .ports = {static_cast<std::uint16_t>(30000 + host)},
                               .cipher = Cipher::kAes256Gcm,
                               .max_payload_bytes = max_payload_bytes_}};
  }
  void set_state(std::uint16_t port, HostState state) { get_agent(port).set_state(now_, std::move(state)); }
  void attach_hosts(int first_host, int end_host) {
    for (int host = first_host; host < end_host; ++host) set_state(get_port(host), make_ready_state(host));
  }

  // Returns false if `condition` is still false after `duration_ns` of simulated time.
  bool run_until(const std::function<bool()>& condition, Nanoseconds duration_ns = 60 * kSecondNs) {
    for (const Nanoseconds end_time = now_ + duration_ns; now_ <= end_time;) {
      Nanoseconds next_time = end_time + 1;
      while (!in_flight_.empty() && in_flight_.begin()->first <= now_)
        enqueue(std::move(in_flight_.extract(in_flight_.begin()).mapped()));
      for (auto& [port, agent] : agents_) {
        if (agent.idle_time <= now_) run_agent(port, agent);
        const Nanoseconds deadline = agent.inbox.empty() ? agent.formation->get_next_deadline() : now_;
        next_time = std::min(next_time, std::max(deadline, agent.idle_time));
      }
      if (condition()) return true;
      now_ = std::max(now_ + 1, in_flight_.empty() ? next_time : std::min(next_time, in_flight_.begin()->first));
    }
    return false;
  }
  void run_for(Nanoseconds duration_ns) {
    run_until([] { return false; }, duration_ns);
  }
  bool run_until_started(std::uint64_t generation) {
    return run_until([&] {
      return std::ranges::all_of(agents_, [generation](const auto& entry) {
        Formation& agent = *entry.second.formation;
        return agent.is_member() && agent.get_roster()->generation == generation && agent.get_tree().is_started();
      });
    });
  }

  [[nodiscard]] std::size_t get_datagram_count() const { return datagram_count_; }
  [[nodiscard]] std::size_t get_max_sent_roster_count() const {
    return std::ranges::max_element(sent_roster_counts_, {}, [](const auto& entry) { return entry.second; })->second;
  }
  [[nodiscard]] Nanoseconds get_time() const { return now_; }
  // By port, since the last call.
  std::map<std::uint16_t, Traffic> take_traffic() { return std::exchange(traffic_, {}); }

 private:
  struct Fragment {
    std::uint16_t source = 0;
    std::uint16_t destination = 0;
    std::vector<std::byte> bytes;
  };
  struct Agent {
    int host = 0;
    std::unique_ptr<Formation> formation;
    Reassembler reassembler;
    std::deque<Fragment> inbox;
    Nanoseconds idle_time = 0;  // When its latest send ends.
    std::uint64_t warmed_generation = 0;
  };

  void run_agent(std::uint16_t port, Agent& agent) {
    for (std::size_t count = 0; count < faults_.max_batch_size && !agent.inbox.empty(); ++count) {
      const Fragment& fragment = agent.inbox.front();
      if (const auto bytes = agent.reassembler.add_fragment(fragment.bytes)) {
        agent.formation->on_message(now_, {.port = fragment.source}, decode_fields<FormationMessage>(*bytes).value());
      }
      agent.inbox.pop_front();
    }
    if (list_peers_ && agent.formation->is_member()) {
      const std::uint64_t generation = agent.formation->get_roster().value().generation;
      if (std::exchange(agent.warmed_generation, generation) != generation)
        agent.formation->get_tree().warm_paths(now_, list_peers_(agent.host));
    }
    agent.formation->on_tick(now_);
    agent.idle_time = now_;
    for (const AddressedMessage& message : agent.formation->take_messages()) send(port, agent, message);
  }

  void send(std::uint16_t source, Agent& agent, const AddressedMessage& message) {
    std::bernoulli_distribution is_faulty(faults_.loss_probability);
    std::uniform_int_distribution<Nanoseconds> jitter_ns(0, faults_.jitter_ns);
    if (std::holds_alternative<Roster>(message.message.body)) ++sent_roster_counts_[source];
    const auto path = path_ready_times_.try_emplace({source, message.destination.port}, now_ + faults_.path_setup_ns);
    for (const auto& bytes : split_into_fragments(encode_fields(message.message), max_payload_bytes_)) {
      ++datagram_count_;
      ++traffic_[source].sent_datagram_count;
      traffic_[source].sent_bytes += bytes.size();
      agent.idle_time += faults_.send_cost_ns;
      const Nanoseconds send_time = std::max(agent.idle_time, path.first->second);
      const int copy_count = (is_faulty(random_) ? 0 : 1) + (is_faulty(random_) && is_faulty(random_) ? 1 : 0);
      for (int copy = 0; copy < copy_count; ++copy) {
        in_flight_.emplace(send_time + faults_.latency_ns + jitter_ns(random_),
                           Fragment{source, message.destination.port, bytes});
      }
    }
  }

  void enqueue(Fragment fragment) {
    const auto agent = agents_.find(fragment.destination);
    if (agent == agents_.end()) return;
    traffic_[fragment.destination].received_bytes += fragment.bytes.size();
    agent->second.inbox.push_back(std::move(fragment));
  }

  int host_count_;
  Faults faults_;
  std::uint32_t max_payload_bytes_;
  std::mt19937_64 random_;
  Nanoseconds now_ = 0;
  std::map<std::uint16_t, Agent> agents_;
  std::multimap<Nanoseconds, Fragment> in_flight_;
  std::map<std::pair<std::uint16_t, std::uint16_t>, Nanoseconds> path_ready_times_;
  std::map<std::uint16_t, std::size_t> sent_roster_counts_;
  std::size_t datagram_count_ = 0;
  std::map<std::uint16_t, Traffic> traffic_;
  std::function<std::set<int>(int)> list_peers_;
};

}  // namespace rankscan::protocol
