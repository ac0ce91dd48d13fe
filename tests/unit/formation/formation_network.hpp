// Runs Formation instances over a simulated network that loses, duplicates and reorders encoded fragments.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <random>

#include "protocol/formation/field_codec.hpp"
#include "protocol/formation/formation.hpp"
#include "protocol/formation/fragments.hpp"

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
  };

  // Host i starts at port i + 1.
  FormationNetwork(int host_count, Faults faults, std::uint32_t max_payload_bytes = 1400)
      : host_count_(host_count), faults_(faults), max_payload_bytes_(max_payload_bytes), random_(faults.seed) {
    for (int host = 0; host < host_count; ++host) start_agent(host, get_port(host), 1);
  }

  static std::uint16_t get_port(int host) { return static_cast<std::uint16_t>(host + 1); }

  // Replaces any agent at `port`.
  Formation& start_agent(int host, std::uint16_t port, std::uint16_t contact_port) {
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
        deliver(in_flight_.extract(in_flight_.begin()).mapped());
      for (auto& [port, agent] : agents_) {
        agent.formation->on_tick(now_);
        for (const AddressedMessage& message : agent.formation->take_messages()) send(port, message);
        next_time = std::min(next_time, agent.formation->get_next_deadline());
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

 private:
  struct Agent {
    std::unique_ptr<Formation> formation;
    Reassembler reassembler;
  };
  struct Fragment {
    std::uint16_t source = 0;
    std::uint16_t destination = 0;
    std::vector<std::byte> bytes;
  };

  void send(std::uint16_t source, const AddressedMessage& message) {
    std::bernoulli_distribution is_faulty(faults_.loss_probability);
    std::uniform_int_distribution<Nanoseconds> jitter_ns(0, faults_.jitter_ns);
    if (std::holds_alternative<Roster>(message.message.body)) ++sent_roster_counts_[source];
    const auto path = path_ready_times_.try_emplace({source, message.destination.port}, now_ + faults_.path_setup_ns);
    const Nanoseconds send_time = std::max(now_, path.first->second);
    for (const auto& bytes : split_into_fragments(encode_fields(message.message), max_payload_bytes_)) {
      ++datagram_count_;
      const int copy_count = (is_faulty(random_) ? 0 : 1) + (is_faulty(random_) && is_faulty(random_) ? 1 : 0);
      for (int copy = 0; copy < copy_count; ++copy) {
        in_flight_.emplace(send_time + kLatencyNs + jitter_ns(random_),
                           Fragment{source, message.destination.port, bytes});
      }
    }
  }

  void deliver(const Fragment& fragment) {
    const auto agent = agents_.find(fragment.destination);
    if (agent == agents_.end()) return;
    if (const auto bytes = agent->second.reassembler.add_fragment(fragment.bytes)) {
      agent->second.formation->on_message(now_, {.port = fragment.source},
                                          decode_fields<FormationMessage>(*bytes).value());
    }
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
};

}  // namespace rankscan::protocol
