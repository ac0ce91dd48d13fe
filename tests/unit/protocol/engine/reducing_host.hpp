// A host with one rank, whose clock, datagrams and decision a test controls.
#pragma once

#include <deque>
#include <vector>

#include "protocol/engine/host_control.hpp"
#include "protocol/engine/rank_engine.hpp"
#include "rankscan/operator.hpp"
#include "rankscan/typed_call.hpp"
#include "system/shared_memory.hpp"

namespace rankscan::protocol {

// Its rank has started an all-reduce of the host's index plus 1, with the all-gather.
class ReducingHost final : public Platform, public Network {
 public:
  struct SentDatagram {
    Address destination;
    std::vector<std::byte> bytes;
  };

  explicit ReducingHost(const EpochSettings& settings)
      : config_(make_config(settings)), input_{static_cast<std::uint64_t>(settings.host) + 1} {
    engine_.start(pending_,
                  detail::make_call(Collective::kAllReduce, input_, {}, total, operation_, Commit::kBlocking));
  }

  // Delivers the datagrams of `sender` for this host's rank.
  void receive_from(ReducingHost& sender) {
    incoming_ = sender.take_datagrams(config_.endpoint_addresses[config_.settings.host]);
    poll_call();
  }
  // Delivers the datagrams of `sender` for this host's agent, which then sends its own.
  void run_agent(ReducingHost& sender) {
    for (const auto& bytes : sender.take_datagrams(config_.agent_addresses[config_.settings.host]))
      control_.on_datagram(bytes);
    control_.on_tick(now);
  }
  void publish_decision(const Decision& decision) {
    control_.freeze();
    control_.publish(decision);
    poll_call();
  }
  void run_timers() {
    engine_.run_timers(pending_, now);
    poll_call();
  }
  Status complete_call() { return engine_.complete(pending_); }

  Nanoseconds get_time() override { return now; }
  void wake_all(std::atomic<std::uint32_t>& /*word*/) override {}
  void notify_agent() override {}
  std::optional<Decision> fetch_decision() override { return remote_decision; }
  void send(const Address& destination, std::span<const Bytes> parts) override {
    std::vector<std::byte>& bytes = outgoing.emplace_back(SentDatagram{destination}).bytes;
    for (const Bytes part : parts) bytes.insert(bytes.end(), part.begin(), part.end());
  }
  void flush() override {}
  std::optional<Datagram> receive() override {
    if (incoming_.empty()) return std::nullopt;
    received_ = std::move(incoming_.front());
    incoming_.pop_front();
    return Datagram{received_};
  }

  Nanoseconds now = 0;
  Nanoseconds application_ns = 0;           // Each application of the operator advances `now` by this.
  std::optional<Decision> remote_decision;  // The answer of the other hosts' agents.
  std::vector<SentDatagram> outgoing;
  std::vector<std::uint64_t> total{0};
  bool is_finished = false;

 private:
  struct TimedSum {
    ReducingHost* host;

    std::uint64_t operator()(std::uint64_t lower, std::uint64_t upper) const noexcept {
      host->now += host->application_ns;
      return lower + upper;
    }
  };

  static EpochConfig make_config(const EpochSettings& settings) {
    EpochConfig config{.settings = settings};
    config.settings.plan.algorithm = plan::Algorithm::kAllGather;
    for (int host = 0; host < settings.host_count; ++host) {
      config.endpoints.push_back({host, 1, 1, host});
      config.endpoint_addresses.push_back({.port = static_cast<std::uint16_t>(2 * host + 1)});
      config.agent_addresses.push_back({.port = static_cast<std::uint16_t>(2 * host + 2)});
    }
    return config;
  }

  std::deque<std::vector<std::byte>> take_datagrams(const Address& destination) {
    std::deque<std::vector<std::byte>> datagrams;
    for (const SentDatagram& datagram : outgoing) {
      if (datagram.destination == destination) datagrams.push_back(datagram.bytes);
    }
    std::erase_if(outgoing, [&](const SentDatagram& datagram) { return datagram.destination == destination; });
    return datagrams;
  }
  void poll_call() { is_finished = engine_.poll(pending_, Goal::kOutcome); }

  EpochConfig config_;
  std::vector<std::uint64_t> input_;
  decltype(make_operator("sum", std::uint64_t{0}, TimedSum())) operation_ =
      make_operator("sum", std::uint64_t{0}, TimedSum{this}, {.is_exact = true});
  std::deque<std::vector<std::byte>> incoming_;
  std::vector<std::byte> received_;
  SharedMapping mapping_{create_shared_memory(get_shared_region_bytes(config_))};
  HostControl control_{mapping_.get_address(), config_, *this, *this};
  Statistics statistics_;
  RankEngine engine_{SharedRegion(mapping_.get_address()), config_.settings.host, *this, *this, statistics_};
  PendingCall pending_;
};

}  // namespace rankscan::protocol
