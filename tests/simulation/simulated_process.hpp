// The Platform and the Network of one simulated process. Each call into them is a boundary at which a fault can occur.
#pragma once

#include <stdexcept>
#include <utility>

#include "protocol/platform.hpp"
#include "simulation/epoch.hpp"
#include "system/polling.hpp"

namespace rankscan::simulation {

class SimulatedProcess : public Process, public protocol::Platform, public protocol::Network {
 public:
  // `rank` is -1 for an agent.
  SimulatedProcess(Epoch& epoch, int host, int rank, int socket)
      : epoch_(epoch), host_(host), rank_(rank), socket_(socket) {}

  [[nodiscard]] int get_host() const { return host_; }
  [[nodiscard]] int get_rank() const { return rank_; }

  Nanoseconds get_time() override { return epoch_.scheduler.get_time(); }

  void wake_all(std::atomic<std::uint32_t>& word) override {
    pass_boundary();
    epoch_.wake_word(word);
  }

  void wake_chain(std::atomic<std::uint32_t>& word, std::uint32_t chain_mask) override {
    pass_boundary();
    epoch_.wake_chain(word, chain_mask);
  }

  void send(const protocol::Address& destination, std::span<const Bytes> parts) override {
    Payload payload;
    for (const Bytes part : parts) payload.insert(payload.end(), part.begin(), part.end());
    if (payload.size() > epoch_.job.config.settings.max_datagram_bytes) throw std::length_error("oversized datagram");
    pass_boundary();
    epoch_.network.send_datagram(host_, destination, std::move(payload));
  }

  void flush() override { pass_boundary(); }

  std::optional<protocol::Datagram> receive() override {
    auto payload = epoch_.network.receive_datagram(socket_);
    if (!payload) return std::nullopt;
    received_ = std::move(*payload);
    pass_boundary();
    return protocol::Datagram{.bytes = received_, .transit_ns = received_.queueing_delay_ns};
  }

 protected:
  [[nodiscard]] Epoch& get_epoch() const { return epoch_; }
  void pass_boundary() { epoch_.pass_boundary(*this); }
  void wait_until_readable() { epoch_.network.wait_until_readable(socket_, *this); }

 private:
  Epoch& epoch_;
  int host_;
  int rank_;
  int socket_;
  Payload received_;
};

}  // namespace rankscan::simulation
