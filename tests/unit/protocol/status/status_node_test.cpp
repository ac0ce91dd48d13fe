#include "protocol/status/status_node.hpp"

#include <gmock/gmock.h>

#include <random>
#include <set>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kSecondNs = 1'000'000'000;
constexpr Nanoseconds kTickNs = 10'000'000;  // Also the delay of a link.

// Host i has the port i + 1.
struct SimulatedJob {
  struct Host {
    StatusNode node;
    HostActivity activity;
    Nanoseconds send_delay_ns = kTickNs;
    bool is_down = false;
    int message_count = 0;  // Sent and received.
  };

  explicit SimulatedJob(int host_count) : hosts(host_count) {
    for (int host = 0; host < host_count; ++host) {
      membership->hosts.push_back({.host_id = host, .address = {.port = static_cast<std::uint16_t>(host + 1)}});
      hosts[host].activity = {.host_id = host, .phase = HostPhase::kRunning, .load = {.busy_percent = 10}};
    }
    run_for(4 * kSecondNs);
  }

  void run_for(Nanoseconds duration_ns) {
    for (const Nanoseconds end = now + duration_ns; now < end; now += kTickNs) {
      for (; !in_flight.empty() && in_flight.begin()->first <= now; in_flight.erase(in_flight.begin())) {
        const auto& [destination, message] = in_flight.begin()->second;
        ++hosts[destination.port - 1].message_count;
        hosts[destination.port - 1].node.on_message(now, message);
      }
      for (Host& host : hosts) {
        host.node.observe_host(now, membership, host.activity, {});
        for (auto& transmission : host.node.on_tick(now)) {
          ++host.message_count;
          if (!host.is_down && random() % 100 >= loss_percent)
            in_flight.emplace(now + host.send_delay_ns, std::move(transmission));
        }
      }
    }
  }

  std::multiset<int> collect_host_ids(int host) {
    std::optional<JobReport> report;
    for (int attempt = 0; attempt < 150 && !(report = hosts[host].node.collect_report(now)); ++attempt)
      run_for(kSecondNs / 10);
    std::multiset<int> host_ids;
    for (const HostActivity& activity : report.value().activities) host_ids.insert(activity.host_id);
    return host_ids;
  }

  // The distinct lists of slow hosts among all hosts' views.
  [[nodiscard]] std::set<std::set<int>> list_views() const {
    std::set<std::set<int>> views;
    for (const Host& host : hosts) {
      std::set<int> view;
      for (const SlowHost& slow_host : host.node.make_local_report(now).slow_hosts)
        view.insert(slow_host.activity.host_id);
      views.insert(view);
    }
    return views;
  }

  int take_max_message_count() {
    int count = 0;
    for (Host& host : hosts) count = std::max(count, std::exchange(host.message_count, 0));
    return count;
  }

  std::shared_ptr<Membership> membership = std::make_shared<Membership>();
  std::vector<Host> hosts;
  std::multimap<Nanoseconds, StatusNode::Transmission> in_flight;
  std::mt19937 random{1};
  unsigned loss_percent = 0;
  Nanoseconds now = kSecondNs;
};

using Views = std::set<std::set<int>>;

TEST(JobStatus, EveryHostNamesASlowHostWithinTenSecondsAndForgetsItLater) {
  for (const int host_count : {2, 3, 64, 1000}) {
    SimulatedJob job(host_count);
    job.loss_percent = 5;
    job.hosts[1].activity.load.busy_percent = 95;
    job.run_for(7 * kSecondNs);  // A real host's busy share needs the other 3 s to rise.
    EXPECT_EQ(job.list_views(), Views{{1}}) << host_count;
    job.hosts[1].activity.load.busy_percent = 10;
    job.run_for(10 * kSecondNs);
    EXPECT_EQ(job.list_views(), Views{{}}) << host_count;
  }
}

TEST(JobStatus, NamesAHostWithASlowLinkButNotItsNeighbors) {
  SimulatedJob job(64);
  job.hosts[7].send_delay_ns = 20 * kTickNs;
  job.run_for(10 * kSecondNs);
  EXPECT_EQ(job.list_views(), Views{{7}});
}

TEST(JobStatus, NamesNoHostIfAllAreBusyOrOneIsBrieflySlow) {
  SimulatedJob job(16);
  job.hosts[3].activity.load.busy_percent = 100;
  job.run_for(kSecondNs);
  job.hosts[3].activity.load.busy_percent = 10;
  job.run_for(kSecondNs);
  for (auto& host : job.hosts) host.activity.load.busy_percent = 95;
  for (int second = 0; second < 10; ++second) {
    job.run_for(kSecondNs);
    EXPECT_EQ(job.list_views(), Views{{}});
  }
}

TEST(JobStatus, NoHostIsFloodedByACollectionOrByManySlowHosts) {
  SimulatedJob job(1000);
  EXPECT_LE(job.take_max_message_count(), 4 * 10);
  EXPECT_THAT(job.collect_host_ids(500), testing::SizeIs(1000));
  EXPECT_LE(job.take_max_message_count(), 50);
  for (int host = 0; host < 1000; host += 5) job.hosts[host].activity.load.busy_percent = 90;
  job.run_for(10 * kSecondNs);
  EXPECT_LE(job.take_max_message_count(), 10 * 25);
}

TEST(JobStatus, ARestartedAgentKnowsTheCallCountOnlyAfterANeighborHasSentIt) {
  SimulatedJob job(2);
  for (auto& host : job.hosts) host.node.observe_host(job.now, job.membership, host.activity, {.call_count = 500});
  job.membership = std::make_shared<Membership>(*job.membership);
  job.membership->epoch_count = 2;
  StatusNode& node = job.hosts[1].node = StatusNode();
  job.hosts[0].is_down = true;
  job.run_for(2 * kSecondNs);
  EXPECT_FALSE(node.make_local_report(job.now).is_call_count_known);
  job.hosts[0].is_down = false;
  job.run_for(2 * kSecondNs);
  EXPECT_TRUE(node.make_local_report(job.now).is_call_count_known);
  EXPECT_EQ(node.make_local_report(job.now).progress.call_count, 500U);
}

TEST(JobStatus, CollectionOmitsExactlyTheSilentHosts) {
  SimulatedJob job(100);
  job.loss_percent = 2;
  std::multiset<int> expected;
  for (int host = 0; host < 100; ++host) {
    job.hosts[host].is_down = host % 8 == 6;  // Among them four children of host 90.
    if (!job.hosts[host].is_down) expected.insert(host);
  }
  EXPECT_EQ(job.collect_host_ids(90), expected);
}

}  // namespace
}  // namespace rankscan::protocol
