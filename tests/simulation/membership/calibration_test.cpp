// The costs that a job keeps, after faults during their measurement. All times are simulated.
#include <gtest/gtest.h>

#include "formation_network.hpp"
#include "protocol/view_change/timing.hpp"

namespace rankscan::protocol {
namespace {

plan::CostParameters measure_costs(FormationNetwork& network, int host_count) {
  network.attach_hosts(0, host_count);
  EXPECT_TRUE(network.run_until_started(1));
  return network.get_agent(1).is_member() ? network.get_agent(1).get_membership()->costs : plan::CostParameters{};
}

void schedule_outage(FormationNetwork& network, Nanoseconds start_time, Nanoseconds duration_ns) {
  network.set_partition([=, &network](std::uint16_t, std::uint16_t) {
    return network.get_time() >= start_time && network.get_time() < start_time + duration_ns;
  });
}

// `schedule_fault` gets the fault's start time and duration.
void expect_unchanged_costs(const std::function<void(FormationNetwork&, Nanoseconds, Nanoseconds)>& schedule_fault) {
  for (const int host_count : {2, 3}) {
    const NetworkModel model{.max_payload_bytes = 60000};
    FormationNetwork healthy_network(host_count, model);
    const plan::CostParameters expected = measure_costs(healthy_network, host_count);
    for (Nanoseconds start_time = kLatencyNs / 2; start_time < 12 * kLatencyNs; start_time += kLatencyNs) {
      for (const int duration_ms : {100, 245, 400, 499, 1000}) {
        SCOPED_TRACE(testing::Message() << host_count << " hosts, " << duration_ms << " ms from " << start_time);
        FormationNetwork network(host_count, model);
        schedule_fault(network, start_time, duration_ms * kMillisecondNs);
        const plan::CostParameters costs = measure_costs(network, host_count);
        ASSERT_EQ(costs.latency_ns, expected.latency_ns);
        ASSERT_LE(costs.message_overhead_ns, plan::CostParameters{}.message_overhead_ns);
        ASSERT_EQ(costs.byte_ns, expected.byte_ns);
      }
    }
  }
}

TEST(FormationCalibration, ExcludesAnOutage) { expect_unchanged_costs(schedule_outage); }

TEST(FormationCalibration, ExcludesAPauseOfTheRootOrOfAPeer) {
  for (const int host : {0, 1}) {
    expect_unchanged_costs([host](FormationNetwork& network, Nanoseconds start_time, Nanoseconds duration_ns) {
      network.schedule_event(start_time,
                             [=, &network] { network.pause_agent(FormationNetwork::get_port(host), duration_ns); });
    });
  }
}

TEST(FormationCalibration, OutageWithoutAnyReplyDoesNotShortenTheCallDeadline) {
  for (Nanoseconds start_time = kLatencyNs / 2; start_time < 12 * kLatencyNs; start_time += kLatencyNs) {
    FormationNetwork network(3, {});
    schedule_outage(network, start_time, 10 * kSecondNs);
    const auto latency_ns = static_cast<Nanoseconds>(measure_costs(network, 3).latency_ns);
    EXPECT_EQ(compute_view_change_timeout(2 * kSecondNs, latency_ns), compute_view_change_timeout(2 * kSecondNs, 0));
  }
}

TEST(FormationCalibration, MeasuresSlowLinks) {
  for (const int latency_ms : {10, 40, 120, 300}) {
    FormationNetwork network(3, {.latency_ns = latency_ms * kMillisecondNs});
    EXPECT_EQ(measure_costs(network, 3).latency_ns, std::min(latency_ms, 125) * kMillisecondNs);
  }
}

}  // namespace
}  // namespace rankscan::protocol
