// What a lane sends when it prepares an execution that a decision has already committed.
#include <gtest/gtest.h>

#include <deque>
#include <vector>

#include "protocol/engine/host_control.hpp"
#include "protocol/engine/rank_engine.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/typed_call.hpp"
#include "system/shared_memory.hpp"

namespace rankscan::protocol {
namespace {

// One of two hosts with one rank each, which has started an all-reduce of its host index plus 1.
class ReducingHost final : public Platform, public Network {
 public:
  explicit ReducingHost(int host)
      : config_{.settings = {.host = host, .host_count = 2, .plan = {.algorithm = plan::Algorithm::kAllGather}},
                .endpoints = {{0, 1, 1, 0}, {1, 1, 1, 1}},
                .endpoint_addresses = {{.port = 1}, {.port = 2}},
                .agent_addresses = {{.port = 3}, {.port = 4}}},
        input_{static_cast<std::uint64_t>(host) + 1} {
    engine_.start(pending_,
                  detail::make_call(Collective::kAllReduce, input_, {}, total, operation_, Commit::kBlocking));
  }

  void receive_from(ReducingHost& sender) {
    incoming_ = std::exchange(sender.outgoing, {});
    is_finished = engine_.poll(pending_, Goal::kOutcome);
  }
  void publish_decision(const Decision& decision) {
    control_.freeze();
    control_.publish(decision);
    is_finished = engine_.poll(pending_, Goal::kOutcome);
  }
  Status complete_call() { return engine_.complete(pending_); }

  Nanoseconds get_time() override { return 0; }
  void wake_all(std::atomic<std::uint32_t>& /*word*/) override {}
  void notify_agent() override {}
  void send(const Address& /*destination*/, std::span<const Bytes> parts) override {
    std::vector<std::byte>& datagram = outgoing.emplace_back();
    for (const Bytes part : parts) datagram.insert(datagram.end(), part.begin(), part.end());
  }
  void flush() override {}
  std::optional<Datagram> receive() override {
    if (incoming_.empty()) return std::nullopt;
    received_ = std::move(incoming_.front());
    incoming_.pop_front();
    return Datagram{received_};
  }

  std::deque<std::vector<std::byte>> outgoing;
  std::vector<std::uint64_t> total{0};
  bool is_finished = false;

 private:
  EpochConfig config_;
  std::vector<std::uint64_t> input_;
  decltype(make_sum_operator<std::uint64_t>()) operation_ = make_sum_operator<std::uint64_t>();
  std::deque<std::vector<std::byte>> incoming_;
  std::vector<std::byte> received_;
  SharedMapping mapping_{create_shared_memory(get_shared_region_bytes(config_))};
  HostControl control_{mapping_.get_address(), config_, *this, *this};
  Statistics statistics_;
  RankEngine engine_{SharedRegion(mapping_.get_address()), config_.settings.host, *this, *this, statistics_};
  PendingCall pending_;
};

TEST(DecidedLane, WithoutADecisionAPreparedLaneSendsAConfirmation) {
  ReducingHost host(0);
  ReducingHost peer(1);
  host.outgoing.clear();
  host.receive_from(peer);
  EXPECT_FALSE(host.is_finished);
  EXPECT_FALSE(host.outgoing.empty());
}

// A peer that has not seen the decision would take the confirmation as proof that all lanes have prepared.
TEST(DecidedLane, SendsNoConfirmationOfTheCommitIndex) {
  ReducingHost host(0);
  ReducingHost peer(1);
  host.publish_decision({.commit_index = 1, .code = StatusCode::kTimeout});
  ASSERT_FALSE(host.is_finished);
  host.outgoing.clear();  // The input, and the agent's wake-up of the rank.
  host.receive_from(peer);
  ASSERT_TRUE(host.is_finished);
  ASSERT_TRUE(host.complete_call().ok());
  EXPECT_EQ(host.total[0], 3U);
  EXPECT_TRUE(host.outgoing.empty());
}

}  // namespace
}  // namespace rankscan::protocol
