#include "cli/bench_command.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <nlohmann/json.hpp>

#include "bench/runner.hpp"
#include "cli/call_options.hpp"
#include "cli/integer_range.hpp"
#include "cli/launch_options.hpp"
#include "cli/worker_job.hpp"
#include "common/process_metrics.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::cli {
namespace {

constexpr const char* kWorkerCommand = "bench-worker";
constexpr std::int64_t kMaxIterationCount = 100'000'000;

// The launcher passes these to the ranks as one JSON argument.
struct BenchOptions : CallOptions {
  std::int64_t iterations = 0;  // 0 selects the default.
  std::int64_t warmup = -1;     // -1 selects the default.
  bool is_json = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BenchOptions, collective, commit, operator_name, root, elements, operator_cost_ns,
                                   iterations, warmup, is_json)

// Checks the options that depend on others, and replaces the markers of defaults.
void resolve_options(BenchOptions& options, int rank_count) {
  if (options.root >= rank_count) {
    throw CLI::ValidationError("--root", fmt::format("{} is not below the rank count {}", options.root, rank_count));
  }
  options.elements = static_cast<std::int64_t>(options.get_element_count());
  const auto element_bytes =
      static_cast<std::int64_t>(bench::get_element_model(options.get_operator_kind()).operation.element_bytes);
  const std::int64_t max_elements = static_cast<std::int64_t>(kMaxCallBytes) / element_bytes;
  if (options.elements > max_elements) {
    throw CLI::ValidationError("--elements", fmt::format("{} exceeds the limit of {} elements of {} bytes",
                                                         options.elements, max_elements, element_bytes));
  }
  if (options.iterations == 0) {
    constexpr std::int64_t kDefaultBytesPerRank = std::int64_t{1} << 26U;
    const std::int64_t vector_bytes = std::max<std::int64_t>(options.elements * element_bytes, 1);
    options.iterations = std::clamp<std::int64_t>(kDefaultBytesPerRank / vector_bytes, 3, 1000);
  }
  if (options.warmup < 0) {
    options.warmup = std::max<std::int64_t>(options.iterations / 10, 2);
  }
}

bench::BenchSettings make_settings(const BenchOptions& options) {
  return {.collective = options.get_collective(),
          .commit = options.get_commit(),
          .operator_kind = options.get_operator_kind(),
          .root = options.root,
          .count = options.get_element_count(),
          .operator_cost = std::chrono::nanoseconds(options.operator_cost_ns),
          .iteration_count = static_cast<std::uint64_t>(options.iterations),
          .warmup_count = static_cast<std::uint64_t>(options.warmup)};
}

void print_result(const BenchOptions& options, const bench::BenchResult& result) {
  if (options.is_json) {
    nlohmann::ordered_json object{{"collective", options.collective},  {"commit", options.commit},
                                  {"operator", options.operator_name}, {"operator_cost_ns", options.operator_cost_ns},
                                  {"elements", options.elements},      {"iterations", options.iterations},
                                  {"verified", result.is_verified}};
    object.update(apps::convert_to_json(result.report));
    fmt::print("{}\n", object.dump());
    return;
  }
  fmt::print("calls         {} {} {}, {} {} elements of {} bytes\n{}verified      {}\n", options.iterations,
             options.commit, options.collective, options.elements, options.operator_name, result.report.element_bytes,
             apps::format_report(result.report), result.is_verified ? "yes" : "NO");
}

int run_worker(const BenchOptions& options) {
  Communicator communicator = Communicator::connect();
  const bench::BenchResult result = bench::run_benchmark(communicator, make_settings(options));
  if (communicator.rank() != 0) {
    return EXIT_SUCCESS;
  }
  print_result(options, result);
  if (!result.is_verified) {
    print_diagnostic("error: the results differ from the sequential fold");
  }
  return result.is_verified ? EXIT_SUCCESS : EXIT_FAILURE;
}

void add_bench_worker_command(CLI::App& app, int& exit_status) {
  auto options = std::make_shared<std::string>();
  const auto run_rank = [options] { return run_worker(nlohmann::json::parse(*options).get<BenchOptions>()); };
  add_worker_command(app, kWorkerCommand, exit_status, run_rank)->add_option("options", *options)->required();
}

void add_bench_options(CLI::App& command, BenchOptions& options) {
  add_call_options(command, options);
  add_duration_option(command, "--operator-cost", options.operator_cost_ns,
                      "Busy wait added to each application on a whole vector");
  command.add_option("--iterations", options.iterations, "Timed calls (default: 1000, or fewer for long vectors)")
      ->transform(make_integer_range(std::int64_t{1}, kMaxIterationCount));
  command.add_option("--warmup", options.warmup, "Untimed calls before them (default: a tenth as many)")
      ->transform(make_integer_range(std::int64_t{0}, kMaxIterationCount));
  command.add_flag("--json", options.is_json, "Print one JSON object");
}

}  // namespace

void add_bench_command(CLI::App& app, int& exit_status) {
  auto options = std::make_shared<BenchOptions>();
  auto launch = std::make_shared<LaunchOptions>();
  CLI::App* const command =
      app.add_subcommand("bench", "Time dependent collective calls, and check them against a sequential fold");
  add_launch_options(*command, *launch);
  add_bench_options(*command, *options);
  command->callback([options, launch, &exit_status] {
    resolve_options(*options, launch->rank_count);
    apps::record_launch_time();
    exit_status = launch_workers(*launch, kWorkerCommand, {nlohmann::json(*options).dump()});
  });
  add_bench_worker_command(app, exit_status);
}

}  // namespace rankscan::cli
