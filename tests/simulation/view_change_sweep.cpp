// view_change_sweep: runs each scenario of view_change_scenario.hpp with a range of seeds, and prints the worst run.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "simulation/view_change_scenario.hpp"

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace rankscan::protocol;
  int host_count = 1000;
  std::uint64_t seed_count = 3;
  std::string name;
  std::optional<double> loss_probability;
  CLI::App app("Simulates the view change of many hosts, without their ranks");
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", host_count, "The number of hosts")->check(CLI::Range(3, 100'000));
  app.add_option("--seeds", seed_count, "The number of runs of each scenario")->check(CLI::PositiveNumber);
  app.add_option("--scenario", name, "Run only the scenarios whose names contain this text");
  app.add_option("--loss", loss_probability, "Replaces each scenario's probability of loss")
      ->check(CLI::Range(0.0, 1.0));
  CLI11_PARSE(app, argument_count, arguments);

  bool has_violation = false;
  constexpr std::string_view kRow = "{:<28} {:>11} {:>14} {:>9} {:>7} {:>13}\n";
  fmt::print(kRow, "scenario", "failed runs", "excluded hosts", "median ms", "max ms", "max datagrams");
  for (ViewChangeScenario scenario : kViewChangeScenarios) {
    if (scenario.name.find(name) == std::string_view::npos) continue;
    scenario.loss_probability = loss_probability.value_or(scenario.loss_probability);
    std::vector<rankscan::Nanoseconds> durations_ms;
    int failed_count = 0;
    int excluded_count = 0;
    int datagram_count = 0;
    for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
      const ViewChangeResult result = run_view_change_scenario(scenario, host_count, seed);
      durations_ms.push_back(result.duration_ns / kMillisecond);
      failed_count += result.violation_count == 0 ? 0 : 1;
      excluded_count += result.excluded_count;
      datagram_count = std::max(datagram_count, result.max_datagram_count);
    }
    std::ranges::sort(durations_ms);
    fmt::print(kRow, scenario.name, failed_count, excluded_count, durations_ms[seed_count / 2], durations_ms.back(),
               datagram_count);
    std::fflush(stdout);
    has_violation = has_violation || failed_count > 0;
  }
  return has_violation ? 1 : 0;
}
