#include "common/loop_report.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <nlohmann/json.hpp>
#include <span>
#include <vector>

#include "common/process_metrics.hpp"

namespace rankscan::apps {

namespace {

// Small calls keep the report from enlarging the shared memory of a job with thousands of ranks.
constexpr std::size_t kMinDurationsPerCall = 4096;
constexpr std::size_t kHostDurationsPerCall = std::size_t{2} << 20U;

// Over all ranks. The first two are sums, and the others totals.
struct Totals {
  Statistics sums;
  std::uint64_t sent_bytes = 0;
  Statistics statistics;
  std::uint64_t step_count = 0;
  std::uint64_t sample_count = 0;
  double max_interval_us = 0;
  std::uint64_t private_memory_bytes = 0;
  double loop_seconds = 0;
  double startup_seconds = 0;
};

template <typename Function>
Statistics combine_statistics(const Statistics& lower, const Statistics& upper, Function combine) noexcept {
  Statistics result;
  for (const auto field :
       {&Statistics::calls, &Statistics::rounds, &Statistics::applications, &Statistics::bytes, &Statistics::messages,
        &Statistics::retransmission_requests, &Statistics::barriers, &Statistics::max_rounds, &Statistics::max_hops,
        &Statistics::max_ports, &Statistics::max_applications, &Statistics::max_shared_memory_steps}) {
    result.*field = combine(lower.*field, upper.*field);
  }
  return result;
}

// `identity` is T{} for every operator in this file.
template <typename T, typename Function>
void reduce_in_place(Communicator& communicator, const char* name, std::span<T> values, Function function) {
  communicator.all_reduce(values, values, make_operator<T>(name, T{}, function, {.is_exact = true})).throw_if_failed();
}

Totals gather_totals(Communicator& communicator, Totals totals) {
  reduce_in_place(
      communicator, "report-totals", std::span(&totals, 1), [](const Totals& lower, const Totals& upper) noexcept {
        return Totals{.sums = combine_statistics(lower.sums, upper.sums, std::plus<>()),
                      .sent_bytes = lower.sent_bytes + upper.sent_bytes,
                      .statistics = combine_statistics(lower.statistics, upper.statistics, std::ranges::max),
                      .step_count = std::max(lower.step_count, upper.step_count),
                      .sample_count = std::max(lower.sample_count, upper.sample_count),
                      .max_interval_us = std::max(lower.max_interval_us, upper.max_interval_us),
                      .private_memory_bytes = std::max(lower.private_memory_bytes, upper.private_memory_bytes),
                      .loop_seconds = std::max(lower.loop_seconds, upper.loop_seconds),
                      .startup_seconds = std::max(lower.startup_seconds, upper.startup_seconds)};
      });
  return totals;
}

std::vector<float> gather_slowest_durations(Communicator& communicator, std::vector<float> durations_us,
                                            std::size_t sample_count) {
  durations_us.resize(sample_count);
  const std::size_t call_size =
      std::max(kMinDurationsPerCall, kHostDurationsPerCall * communicator.get_host_count() / communicator.size());
  for (std::size_t offset = 0; offset < sample_count; offset += call_size) {
    reduce_in_place(communicator, "report-durations",
                    std::span(durations_us).subspan(offset, std::min(call_size, sample_count - offset)),
                    [](float lower, float upper) noexcept { return std::max(lower, upper); });
  }
  return durations_us;
}

double round_to_thousandths(double value) { return std::round(value * 1000) / 1000; }

}  // namespace

LoopReport gather_loop_report(Communicator& communicator, const CallSummary& calls, const StepTimer& timer,
                              std::uint64_t element_bytes, double startup_seconds) {
  const std::uint64_t private_memory_bytes = get_private_memory_bytes();
  std::vector<float> durations_us = timer.get_step_durations_us();

  const Totals totals = gather_totals(communicator, {.sums = calls.statistics,
                                                     .sent_bytes = calls.earlier_sent_bytes + calls.statistics.bytes,
                                                     .statistics = calls.statistics,
                                                     .step_count = timer.get_step_count(),
                                                     .sample_count = durations_us.size(),
                                                     .max_interval_us = timer.get_max_interval_us(),
                                                     .private_memory_bytes = private_memory_bytes,
                                                     .loop_seconds = timer.get_loop_seconds(),
                                                     .startup_seconds = startup_seconds});
  durations_us = gather_slowest_durations(communicator, std::move(durations_us), totals.sample_count);
  Latency latency = compute_latency(totals.loop_seconds, totals.step_count, std::move(durations_us));
  latency.max_us = std::max(latency.max_us, totals.max_interval_us);

  const std::uint64_t call_count = std::max<std::uint64_t>(totals.statistics.calls, 1);
  const auto divide_by_call_count = [&](std::uint64_t sum) { return (sum + call_count / 2) / call_count; };
  return {.rank_count = communicator.size(),
          .host_count = communicator.get_host_count(),
          .algorithm = calls.algorithm,
          .element_bytes = element_bytes,
          .rounds = totals.statistics.max_rounds,
          .hops = totals.statistics.max_hops,
          .ports = totals.statistics.max_ports,
          .shared_memory_steps = totals.statistics.max_shared_memory_steps,
          .max_applications = totals.statistics.max_applications,
          .total_applications = divide_by_call_count(totals.sums.applications),
          .total_messages = divide_by_call_count(totals.sums.messages),
          .total_bytes = divide_by_call_count(totals.sums.bytes),
          .mean_rounds = static_cast<double>(totals.statistics.rounds) / static_cast<double>(call_count),
          .barrier_count = totals.statistics.barriers,
          .retransmission_request_count = totals.sums.retransmission_requests,
          .sent_bytes = totals.sent_bytes,
          .latency = latency,
          .loop_seconds = totals.loop_seconds,
          .startup_seconds = totals.startup_seconds,
          .private_memory_bytes = totals.private_memory_bytes};
}

nlohmann::ordered_json convert_to_json(const LoopReport& report) {
  return {{"rank_count", report.rank_count},
          {"host_count", report.host_count},
          {"algorithm", report.algorithm},
          {"element_bytes", report.element_bytes},
          {"rounds", report.rounds},
          {"mean_rounds", round_to_thousandths(report.mean_rounds)},
          {"hops", report.hops},
          {"ports", report.ports},
          {"shared_memory_steps", report.shared_memory_steps},
          {"max_applications", report.max_applications},
          {"total_applications", report.total_applications},
          {"total_messages", report.total_messages},
          {"total_bytes", report.total_bytes},
          {"sent_bytes", report.sent_bytes},
          {"barrier_count", report.barrier_count},
          {"retransmission_request_count", report.retransmission_request_count},
          {"mean_us", round_to_thousandths(report.latency.mean_us)},
          {"p50_us", round_to_thousandths(report.latency.p50_us)},
          {"p99_us", round_to_thousandths(report.latency.p99_us)},
          {"max_us", round_to_thousandths(report.latency.max_us)},
          {"loop_seconds", report.loop_seconds},
          {"startup_seconds", report.startup_seconds},
          {"private_memory_bytes", report.private_memory_bytes}};
}

std::string format_count(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_report(const LoopReport& report) {
  const Latency& latency = report.latency;
  const bool is_local = is_shared_memory_only(report.host_count, report.rounds);
  return fmt::format("ranks         {} on {}\n", report.rank_count, format_count(report.host_count, "host")) +
         fmt::format("algorithm     {}\n", is_local ? kSharedMemoryPlanName : report.algorithm) +
         fmt::format("latency       mean {:.2f} us, p50 {:.2f} us, p99 {:.2f} us, max {:.2f} us\n", latency.mean_us,
                     latency.p50_us, latency.p99_us, latency.max_us) +
         fmt::format("rounds        {} (ports {}, hops {}, shared-memory steps {})\n", report.rounds, report.ports,
                     report.hops, report.shared_memory_steps) +
         fmt::format("applications  at most {} on one rank, {} on all ranks\n", report.max_applications,
                     report.total_applications) +
         fmt::format("traffic       {} messages and {} bytes per call\n", report.total_messages, report.total_bytes) +
         fmt::format("start-up      {:.3f} s\n", report.startup_seconds) +
         fmt::format("memory        {} KiB private per rank\n", report.private_memory_bytes / 1024);
}

}  // namespace rankscan::apps
