// The loop of `rankscan bench` on MPI: the same operator code, elements, dependent inputs, timer and check.
// One launch runs every combination of modes, sizes and operator costs, because MPI starts many ranks slowly.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/step_timer.hpp"
#include "mpi/mpi_step.hpp"

namespace rankscan::benchmarks {
namespace {

constexpr std::uint64_t kWarmupSeed = 1;
constexpr std::uint64_t kTimedSeed = 2;

struct PeerOptions {
  std::vector<std::string> modes{"exscan", "exscan+bcast", "exscan+bcast+barrier"};
  std::vector<int> element_counts{8, 64};
  std::vector<int> operator_costs_us{0};
  std::string operator_name = "affine";
  std::string wait = "block";
  double seconds = 0.5;
  int min_iteration_count = 3;
  int max_iteration_count = 50'000;
};

struct Configuration {
  std::string mode;
  int element_count;
  int operator_cost_us;
};

class Measurement {
 public:
  Measurement(const PeerOptions& options, const Configuration& configuration, int rank, int rank_count)
      : options_(options),
        rank_(rank),
        kind_(bench::get_operator_names().at(options.operator_name)),
        mode_(get_mode_names().at(configuration.mode)),
        model_(bench::get_element_model(kind_)),
        shape_{mode_.collective, rank_count, 0, static_cast<std::uint64_t>(configuration.element_count)},
        delayed_(model_.operation, std::chrono::microseconds(configuration.operator_cost_us), shape_.count),
        operation_(delayed_.get_view(), kind_ == bench::OperatorKind::kSum && configuration.operator_cost_us == 0),
        step_(mode_, shape_, rank, operation_, is_yielding()) {}

  // Collective.
  nlohmann::ordered_json run() {
    const int iteration_count = run_warmup();
    bench::Workload workload = make_workload(kTimedSeed);
    apps::StepTimer timer(iteration_count);
    const double loop_seconds = run_loop(workload, iteration_count, timer);

    std::vector<float> durations_us = timer.get_step_durations_us();
    reduce_in_place(durations_us.data(), static_cast<int>(durations_us.size()), MPI_FLOAT, MPI_MAX);
    const apps::Latency latency = apps::compute_latency(loop_seconds, timer.get_step_count(), durations_us);
    const bench::Checksums checksums = workload.compute_checksums(step_.get_prefix(), step_.get_total());
    std::uint64_t difference = checksums.actual - checksums.expected;
    reduce_in_place(&difference, 1, MPI_UINT64_T, MPI_SUM);
    return {{"element_bytes", model_.operation.element_bytes},
            {"iterations", iteration_count},
            {"mean_us", latency.mean_us},
            {"p50_us", latency.p50_us},
            {"p99_us", latency.p99_us},
            {"verified", difference == 0}};
  }

 private:
  [[nodiscard]] bool is_yielding() const { return options_.wait == "yield"; }

  void reduce_in_place(void* values, int count, MPI_Datatype datatype, MPI_Op operation) const {
    call_mpi(is_yielding(), MPI_Allreduce, MPI_Iallreduce, MPI_IN_PLACE, values, count, datatype, operation,
             MPI_COMM_WORLD);
  }

  bench::Workload make_workload(std::uint64_t seed) {
    shape_.seed = seed;
    return {model_, shape_, rank_};
  }

  // Returns the slowest rank's loop time.
  double run_loop(bench::Workload& workload, int iteration_count, apps::StepTimer& timer) {
    call_mpi(is_yielding(), MPI_Barrier, MPI_Ibarrier, MPI_COMM_WORLD);
    timer.start();
    for (int iteration = 0; iteration < iteration_count; ++iteration) {
      step_.execute(workload.get_input());
      workload.consume_results(step_.get_prefix(), step_.get_total());
      timer.record_step();
    }
    timer.stop();
    double loop_seconds = timer.get_loop_seconds();
    reduce_in_place(&loop_seconds, 1, MPI_DOUBLE, MPI_MAX);
    return loop_seconds;
  }

  // Opens connections with one step, then runs loops of doubling length. Returns the steps that fit --seconds.
  int run_warmup() {
    bench::Workload workload = make_workload(kWarmupSeed);
    apps::StepTimer timer(0);
    if (run_loop(workload, 1, timer) > options_.seconds) return options_.min_iteration_count;
    for (int count = 1;; count *= 2) {
      const double seconds = run_loop(workload, count, timer);
      if (seconds > options_.seconds / 10 || count > options_.max_iteration_count / 10) {
        const double fitting_count = std::min<double>(options_.seconds / seconds * count, options_.max_iteration_count);
        return std::max(static_cast<int>(fitting_count), options_.min_iteration_count);
      }
    }
  }

  const PeerOptions& options_;
  int rank_;
  bench::OperatorKind kind_;
  Mode mode_;
  bench::ElementModel model_;
  bench::WorkloadShape shape_;
  bench::DelayedOperator delayed_;
  MpiOperator operation_;
  MpiStep step_;
};

void add_options(CLI::App& app, PeerOptions& options) {
  app.option_defaults()->always_capture_default()->delimiter(',');
  app.add_option("--modes", options.modes, "The MPI calls of one step")->check(CLI::IsMember(get_mode_names()));
  app.add_option("--elements", options.element_counts, "Elements in a vector")->check(CLI::PositiveNumber);
  app.add_option("--operator-costs-us", options.operator_costs_us, "Busy waits added to an application on a vector")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--operator", options.operator_name)->check(CLI::IsMember(bench::get_operator_names()));
  app.add_option("--wait", options.wait, "yield: nonblocking calls, MPI_Test and sched_yield")
      ->check(CLI::IsMember({"block", "yield"}));
  app.add_option("--seconds", options.seconds, "Duration of each timed loop")->check(CLI::PositiveNumber);
  app.add_option("--min-iterations", options.min_iteration_count)->check(CLI::Range(1, 10'000'000));
  app.add_option("--max-iterations", options.max_iteration_count)->check(CLI::Range(1, 10'000'000));
}

// Rank 0 prints one JSON line for each configuration. Returns whether all were verified.
bool measure_configurations(const PeerOptions& options) {
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  bool is_verified = true;
  for (const int cost_us : options.operator_costs_us) {
    for (const int element_count : options.element_counts) {
      for (const std::string& mode : options.modes) {
        nlohmann::ordered_json result{
            {"mode", mode}, {"rank_count", rank_count}, {"elements", element_count}, {"operator_cost_us", cost_us}};
        result.update(Measurement(options, {mode, element_count, cost_us}, rank, rank_count).run());
        is_verified = is_verified && result["verified"].get<bool>();
        if (rank == 0) {
          fmt::print("{}\n", result.dump());
          std::fflush(stdout);
        }
      }
    }
  }
  return is_verified;
}

}  // namespace
}  // namespace rankscan::benchmarks

int main(int argc, char** argv) try {
  rankscan::benchmarks::PeerOptions options;
  CLI::App app("Times dependent MPI collectives on the workload of `rankscan bench`");
  rankscan::benchmarks::add_options(app, options);
  CLI11_PARSE(app, argc, argv)
  MPI_Init(&argc, &argv);
  const bool is_verified = rankscan::benchmarks::measure_configurations(options);
  MPI_Finalize();
  return is_verified ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  std::fprintf(stderr, "mpi_peer: error: %s\n", error.what());
  return EXIT_FAILURE;
}
