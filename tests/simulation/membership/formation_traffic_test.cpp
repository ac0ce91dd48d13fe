// Bounds on the traffic of 1,000 hosts, at MTU 1500 and with the costs of cloud virtual machines.
#include <gmock/gmock.h>

#include "formation_network.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kHostCount = 1000;

// The first two coordinators of a view change, and the peers of a doubling scan.
std::set<int> list_peers(int host) {
  std::set<int> peers = {0, 619};
  for (int distance = 1; distance < kHostCount; distance *= 2) peers.insert((host + distance) % kHostCount);
  return peers;
}

class FormationTraffic : public testing::Test {
 protected:
  struct Bounds {
    std::size_t total_bytes = 0;
    std::size_t host_sent_bytes = 0;
    std::size_t host_received_bytes = 0;
  };

  // Returns when the root has built the first membership.
  void SetUp() override {
    network.enable_path_warming(list_peers);
    network.attach_hosts(0, kHostCount);
    ASSERT_TRUE(network.run_until([this] { return network.get_agent(1).is_member(); }));
  }

  void discard_traffic_until_idle() {
    network.run_for(kSecondNs);
    network.take_traffic();
  }

  // Checks the traffic that has not been taken yet, until all hosts have started `generation`.
  void check_traffic(std::uint64_t generation, const Bounds& bounds) {
    const Nanoseconds start_time = generation == 1 ? 0 : network.get_time();
    ASSERT_TRUE(network.run_until_started(generation));
    std::size_t total_bytes = 0;
    std::size_t max_sent_bytes = 0;
    std::size_t max_received_bytes = 0;
    for (const auto& [port, traffic] : network.take_traffic()) {
      total_bytes += traffic.sent_bytes;
      max_sent_bytes = std::max(max_sent_bytes, traffic.sent_bytes);
      max_received_bytes = std::max(max_received_bytes, traffic.received_bytes);
    }
    RecordProperty("milliseconds", static_cast<int>((network.get_time() - start_time) / kMillisecondNs));
    RecordProperty("total_bytes", static_cast<int>(total_bytes));
    RecordProperty("max_sent_bytes", static_cast<int>(max_sent_bytes));
    EXPECT_LE(max_sent_bytes, bounds.host_sent_bytes);
    EXPECT_LE(max_received_bytes, bounds.host_received_bytes);
    EXPECT_LE(total_bytes, bounds.total_bytes);
  }

  FormationNetwork network{kHostCount, kCloudNetwork};
};

// About 1.3 MB of the root's bytes are calibration.
TEST_F(FormationTraffic, FirstEpochIsBounded) {
  check_traffic(1, {.total_bytes = 15'000'000, .host_sent_bytes = 2'100'000, .host_received_bytes = 550'000});
}

TEST_F(FormationTraffic, RecoveryOfAllHostsIsBounded) {
  discard_traffic_until_idle();
  network.attach_hosts(0, kHostCount);
  check_traffic(2, {.total_bytes = 3'300'000, .host_sent_bytes = 120'000, .host_received_bytes = 240'000});
}

TEST_F(FormationTraffic, ReplacementOfOneHostIsBounded) {
  constexpr int kVictim = 500;
  discard_traffic_until_idle();
  network.kill_agent(FormationNetwork::get_port(kVictim));
  network.attach_hosts(0, kVictim);
  network.attach_hosts(kVictim + 1, kHostCount);
  discard_traffic_until_idle();
  network.start_agent(kVictim, FormationNetwork::get_port(kVictim), 1);
  network.attach_hosts(kVictim, kVictim + 1);
  check_traffic(2, {.total_bytes = 2'000'000, .host_sent_bytes = 32'000, .host_received_bytes = 56'000});
}

TEST_F(FormationTraffic, RestartedRootIsNotFloodedWithMemberships) {
  discard_traffic_until_idle();
  network.start_agent(0, 1, 1);
  network.attach_hosts(0, kHostCount);
  check_traffic(2, {.total_bytes = 13'000'000, .host_sent_bytes = 310'000, .host_received_bytes = 800'000});
}

TEST(FormationCalibration, ExcludesTheQueueOfAnnouncementsAtASlowRoot) {
  NetworkModel costs = kCloudNetwork;
  costs.send_cost_ns = 500'000;
  FormationNetwork network(kHostCount, costs);
  network.attach_hosts(0, kHostCount);
  ASSERT_TRUE(network.run_until([&] { return network.get_agent(1).is_member(); }));
  EXPECT_EQ(network.get_agent(1).get_membership()->costs.latency_ns, costs.latency_ns + costs.send_cost_ns);
}

// Host 1 pings host 2, which is neither its parent nor its child.
TEST(FormationPathWarming, RecoveryWaitsForThePathToAReplacementButNotForWarmPaths) {
  constexpr Nanoseconds kPathSetupNs = 2 * kSecondNs;
  FormationNetwork network(3, {.path_setup_ns = kPathSetupNs});
  network.enable_path_warming([](int host) { return host == 1 ? std::set{2} : std::set<int>(); });
  network.attach_hosts(0, 3);
  ASSERT_TRUE(network.run_until_started(1));
  network.run_for(60 * kSecondNs);
  network.attach_hosts(0, 3);
  ASSERT_TRUE(network.run_until([&] { return network.get_agent(1).get_version().generation == 2; }));
  Nanoseconds membership_time = network.get_time();
  ASSERT_TRUE(network.run_until_started(2));
  EXPECT_LT(network.get_time() - membership_time, 4 * kLatencyNs);  // Membership, readiness and start.

  network.kill_agent(3);
  network.start_agent(2, 4, 1);
  network.set_state(4, network.make_ready_state(2));
  network.attach_hosts(0, 2);
  ASSERT_TRUE(network.run_until([&] { return network.get_agent(1).get_version().generation == 3; }));
  membership_time = network.get_time();
  ASSERT_TRUE(network.run_until_started(3));
  EXPECT_GE(network.get_time() - membership_time, kPathSetupNs);  // The replacement has opened the reverse path.
}

}  // namespace
}  // namespace rankscan::protocol
