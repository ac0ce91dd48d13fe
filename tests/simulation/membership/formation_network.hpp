// Runs Formation instances, whose host states the test sets, over a ControlNetwork.
#pragma once

#include "control_network.hpp"
#include "protocol/membership/formation.hpp"

namespace rankscan::protocol {

inline constexpr int kRanksPerHost = 4;

class FormationNetwork : public ControlNetwork {
 public:
  // Host i starts at port i + 1.
  FormationNetwork(int host_count, const NetworkModel& model) : ControlNetwork(model), host_count_(host_count) {
    for (int host = 0; host < host_count; ++host) start_agent(host, get_port(host), 1);
  }

  static std::uint16_t get_port(int host) { return static_cast<std::uint16_t>(host + 1); }

  // Replaces any agent at `port`.
  Formation& start_agent(int host, std::uint16_t port, std::uint16_t contact_port) {
    agents_[port] = std::make_shared<Agent>(
        *this,
        FormationOptions{.rank_count = host_count_ * kRanksPerHost,
                         .host_count = host_count_,
                         .self = {host, draw_number() | 1U, {.port = port}},
                         .is_rendezvous_host = host == 0,
                         .contacts = {Address{.port = contact_port}},
                         .start_timeout_ns = FormationOptions{}.start_timeout_ns + 10 * get_model().path_setup_ns,
                         .generate_random_id = [this] { return draw_number(); },
                         .get_max_payload_bytes = [this](const Address&) { return get_model().max_payload_bytes; }});
    set_agent(port, agents_[port]);
    return get_agent(port);
  }
  // From now on, a host that adopts a membership warms the paths to `list_peers(host)`.
  void enable_path_warming(std::function<std::set<int>(int)> list_peers) { list_peers_ = std::move(list_peers); }
  void kill_agent(std::uint16_t port) {
    agents_.erase(port);
    set_agent(port, nullptr);
  }
  Formation& get_agent(std::uint16_t port) { return agents_.at(port)->formation; }

  [[nodiscard]] HostState make_ready_state(int host, int lane_count = 2) const {
    return {.settings = JobSettings{.rank_count = host_count_ * kRanksPerHost, .host_count = host_count_},
            .is_waiting = true,
            .offer = HostOffer{.endpoints = {{host * kRanksPerHost, kRanksPerHost, lane_count}},
                               .ports = {static_cast<std::uint16_t>(30000 + host)},
                               .cipher = Cipher::kAes256Gcm,
                               .max_payload_bytes = get_model().max_payload_bytes}};
  }
  void set_state(std::uint16_t port, HostState state) {
    get_agent(port).set_state(get_time(), std::move(state));
    wake_agent(port);
  }
  void attach_hosts(int first_host, int end_host) {
    for (int host = first_host; host < end_host; ++host) set_state(get_port(host), make_ready_state(host));
  }

  bool run_until_started(std::uint64_t generation) {
    return run_until([&] {
      return std::ranges::all_of(agents_, [generation](const auto& entry) {
        const Formation& agent = entry.second->formation;
        return agent.get_version().generation == generation && agent.is_started() && agent.is_member();
      });
    });
  }

  [[nodiscard]] std::size_t get_max_sent_membership_count() const { return max_sent_membership_count_; }

 private:
  struct Agent final : NetworkAgent {
    Agent(FormationNetwork& owner, const FormationOptions& options)
        : network(owner), self(options.self), formation(options) {}

    void on_message(const Address& source, Bytes message) override {
      formation.on_message(network.get_time(), source, decode_fields<FormationMessage>(message).value());
    }
    Nanoseconds on_tick() override {
      if (network.list_peers_ && formation.is_member() &&
          std::exchange(warmed_version, formation.get_version()) != formation.get_version()) {
        formation.warm_paths(network.get_time(), network.list_peers_(self.host_id));
      }
      formation.on_tick(network.get_time());
      for (const auto& [destination, message] : formation.take_messages()) {
        if (std::holds_alternative<Membership>(message.body)) {
          network.max_sent_membership_count_ = std::max(network.max_sent_membership_count_, ++sent_membership_count);
        }
        network.send_message(self.address.port, destination.port, encode_fields(message));
      }
      return formation.get_next_deadline();
    }

    FormationNetwork& network;
    Peer self;
    Formation formation;
    MembershipVersion warmed_version;
    std::size_t sent_membership_count = 0;
  };

  int host_count_;
  std::map<std::uint16_t, std::shared_ptr<Agent>> agents_;
  std::size_t max_sent_membership_count_ = 0;
  std::function<std::set<int>(int)> list_peers_;
};

}  // namespace rankscan::protocol
