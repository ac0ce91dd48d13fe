// Jobs on three hosts in network namespaces of the test's own, with faults of real links. See create-hosts.
#include <fmt/core.h>

#include "launcher/job_output.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

const std::string kCreateHosts = RANKSCAN_SOURCE_DIRECTORY "/tests/process/network/create-hosts 3";

class RealLinks : public testing::Test {
 protected:
  // Runs `rankscan bench` on each host, and then `report`. Returns nullopt if the kernel refuses `setup`.
  [[nodiscard]] std::optional<ProcessResult> run_bench(const std::string& setup, const std::string& options,
                                                       const std::string& report = "true") const {
    const std::string all_setup = kCreateHosts + " && " + setup;
    if (!can_isolate(all_setup)) return std::nullopt;
    const std::string script = fmt::format(
        R"(seq 0 2 | xargs -P 3 -I NODE ip netns exec hostNODE "$0" bench -n 3 --nodes 3 --node-rank NODE --no-pin )"
        "--key-file {} --operator sum --json {} && {}",
        key_file_, options, report);
    return Subprocess(make_isolated_command(all_setup, {"sh", "-c", script, get_program_path("rankscan")})).wait();
  }

  static void expect_verified(const ProcessResult& result) {
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_output, HasSubstr(R"("verified":true)"));
  }

 private:
  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
};

TEST_F(RealLinks, CallsOfEverySizePassABridgePortWithALowerMtu) {
  // One datagram that is just too large, a short message, and a pipeline.
  for (const int element_count : {168, 1000, 200'000}) {
    const auto result = run_bench(
        "ip link set port1 mtu 1450",
        fmt::format("--rendezvous 10.9.0.1:9000 --timeout 20s --iterations 5 --collective all-reduce --elements {}",
                    element_count));
    if (!result) GTEST_SKIP() << "cannot create bridges in a user namespace";
    expect_verified(*result);
  }
}

// A router drops a whole batch of segmentation offload whose first datagram is too large, and sends no ICMP error.
TEST_F(RealLinks, ShortCallsPassARouterWithALowerMtuOnVirtualLinks) {
  std::string setup =
      "for link in port0 port1 port2 access uplink edge core; do ip link set $link mtu 9000; done && "
      "ip address add 10.9.0.254/24 dev core && ip route add 10.9.0.0/25 dev core mtu lock 1500 && "
      "echo 1 > /proc/sys/net/ipv4/ip_forward && nft 'add table ip filter; add chain ip filter output "
      "{ type filter hook output priority 0; }; add rule ip filter output ip protocol icmp drop'";
  for (int host = 0; host < 3; ++host) {
    setup += fmt::format(
        " && ip -netns host{0} link set eth0 mtu 9000 gso_max_segs 64 && ip -netns host{0} route add 10.9.0.0/25 via "
        "10.9.0.254",
        host);
  }
  for (const int element_count : {200, 400, 600, 800}) {
    const auto result = run_bench(
        setup,
        fmt::format("--rendezvous 10.9.0.1:9000 --timeout 20s --iterations 5 --collective all-reduce --elements {}",
                    element_count));
    if (!result) GTEST_SKIP() << "cannot create a router in a user namespace";
    expect_verified(*result);
  }
}

TEST_F(RealLinks, ASlowLinkWithAShortQueueDropsFewPackets) {
  const auto result =
      run_bench("tc qdisc add dev uplink root tbf rate 50mbit burst 16k limit 48k",
                "--rendezvous 10.9.0.1:9000 --timeout 20s --iterations 30 --algorithm linear --elements 50000",
                "tc -stats qdisc show dev uplink");
  if (!result) GTEST_SKIP() << "cannot create a token bucket filter in a user namespace";
  expect_verified(*result);
  const int sent_count = std::stoi(find_matches(result->standard_output, R"((\d+) pkt)").at(0));
  EXPECT_LT(std::stoi(find_matches(result->standard_output, R"(dropped (\d+))").at(0)), sent_count / 4) << *result;
}

TEST_F(RealLinks, ALinkLocalRendezvousUsesTheNamedInterface) {
  // Without the scope, the route of the other interface would win.
  const auto result = run_bench(
      "seq 0 2 | xargs -I NODE ip netns exec hostNODE sh -c 'ip link add name other up type veth peer name peer && "
      "ip link set peer up && ip route add fe80::/64 dev other metric 1'",
      "--rendezvous '[fe80::1%eth0]:9000' --timeout 20s --recover-timeout 20s --iterations 5");
  if (!result) GTEST_SKIP() << "cannot create IPv6 interfaces in a user namespace";
  expect_verified(*result);
}

TEST_F(RealLinks, AFirewallThatDropsOutgoingDatagramsIsReported) {
  const auto result = run_bench(
      "ip netns exec host2 nft 'add table inet test; add chain inet test out { type filter hook output priority 0; "
      "policy drop; }'",
      "--rendezvous 10.9.0.1:9000 --recover-timeout 1s");
  if (!result) GTEST_SKIP() << "cannot create firewall rules in a user namespace";
  EXPECT_NE(result->exit_status, 0);
  EXPECT_THAT(result->standard_error,
              HasSubstr("cannot send a UDP datagram to 10.9.0.1:9000: Operation not permitted"));
}

}  // namespace
}  // namespace rankscan::test
