// Each wait for an epoch gets the whole recover timeout.
#include <gtest/gtest.h>

#include "protocol/membership/agent_core.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kRecoverTimeoutNs = 3'000'000'000;

// One of the host's two ranks never connects, so it needs no epoch driver.
class IsolatedPlatform final : public AgentPlatform {
 public:
  std::unique_ptr<EpochDriver> create_epoch_driver(std::uint64_t /*communicator_id*/, int /*rank_count*/) override {
    return nullptr;
  }
  void send_message(const AddressedMessage& /*message*/) override {}
  void refuse_attachment(int /*job_rank*/, std::uint64_t /*request_id*/, const Status& /*failure*/) override {
    ++refusal_count;
  }
  void report_event(std::uint64_t /*identifier*/, const std::string& /*message*/) override {}
  [[nodiscard]] std::optional<NetworkProblem> find_network_problem() const override { return std::nullopt; }

  int refusal_count = 0;
};

TEST(RepeatedWait, ARequestThatDirectlyFollowsATimeoutWaitsAgain) {
  IsolatedPlatform platform;
  AgentCore core({.formation = {.rank_count = 4, .host_count = 2, .self = {1, 101}, .contacts = {{.port = 1}}},
                  .local_rank_count = 2,
                  .recover_timeout_ns = kRecoverTimeoutNs},
                 platform);
  core.add_rank(2);
  core.add_rank(3);
  core.on_attach(0, 2, 1, 0, {});
  core.on_tick(0);
  core.on_tick(kRecoverTimeoutNs);
  ASSERT_EQ(platform.refusal_count, 1);
  core.on_attach(kRecoverTimeoutNs, 2, 2, 0, {});
  core.on_tick(kRecoverTimeoutNs);
  core.on_tick(2 * kRecoverTimeoutNs - 1);
  EXPECT_EQ(platform.refusal_count, 1);
  core.on_tick(2 * kRecoverTimeoutNs);
  EXPECT_EQ(platform.refusal_count, 2);
}

}  // namespace
}  // namespace rankscan::protocol
