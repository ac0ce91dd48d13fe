// A step loop as a user would write it: general 4x4 matrices modulo 2^64, with an operator of adjustable cost. It
// counts the operator's applications, and can run the sequential program to check its digest.
#include <fmt/core.h>
#include <xxhash.h>

#include <CLI/CLI.hpp>
#include <array>
#include <cmath>

#include "common/process_metrics.hpp"
#include "loop_record.hpp"
#include "rankscan/rankscan.hpp"

namespace rankscan::benchmarks {
namespace {

using Matrix = std::array<std::array<std::uint64_t, 4>, 4>;
constexpr Matrix kIdentity{{{1, 0, 0, 0}, {0, 1, 0, 0}, {0, 0, 1, 0}, {0, 0, 0, 1}}};
constexpr std::uint64_t kMultiplier = 6364136223846793005;

struct Workload {
  std::uint64_t element_count = 64;
  std::uint64_t event_count = 37;  // For each partition and step. With 0, every element has one.
  std::uint64_t operator_cost = 0;
  bool is_rounding = false;
  bool has_exact_identity = false;
  bool are_events_costly = false;  // Each costs what an application does.
  bool has_three_functions = false;
  bool must_verify = false;
};

Matrix multiply_matrices(const Matrix& lower, const Matrix& upper) {
  Matrix product{};
  for (std::size_t row = 0; row < 4; ++row) {
    for (std::size_t column = 0; column < 4; ++column) {
      for (std::size_t index = 0; index < 4; ++index) product[row][column] += upper[row][index] * lower[index][column];
    }
  }
  return product;
}

void spend_operator_cost(const Workload& workload, std::uint64_t word) {
  for (std::uint64_t count = workload.operator_cost; count > 0; --count) {
    word = word * kMultiplier + 1;
    asm volatile("" : "+r"(word));
  }
}

// Composes the events of one partition and step onto `elements`, and returns a hash of the values that result.
std::uint64_t apply_events(const Workload& workload, std::uint64_t step, std::uint64_t partition,
                           std::span<Matrix> elements) {
  const bool is_dense = workload.event_count == 0;
  const double log_range = std::log2(static_cast<double>(elements.size() + 1));
  std::uint64_t random = XXH3_64bits_withSeed(&step, sizeof(step), partition);
  const auto draw_word = [&random] { return random = random * kMultiplier + 1; };
  std::uint64_t hash = 0;
  for (std::uint64_t event = 0; event < (is_dense ? elements.size() : workload.event_count); ++event) {
    // A log-uniform index follows Zipf's law.
    const double zipf_index = std::exp2(log_range * static_cast<double>(draw_word() >> 32U) * 0x1p-32) - 1;
    Matrix& element = elements[is_dense ? event : static_cast<std::size_t>(zipf_index)];
    Matrix change = kIdentity;
    for (auto& row : std::span(change).first(3)) {
      for (std::uint64_t& word : row) word += 2 * draw_word();  // Even, so that the matrix stays invertible.
    }
    if (workload.are_events_costly) spend_operator_cost(workload, element[0][3]);
    element = multiply_matrices(element, change);
    hash = hash * kMultiplier + (element[0][3] ^ element[2][1] >> 32U);
  }
  return hash;
}

std::uint64_t compute_sequential_digest(Workload workload, std::uint64_t step_count, std::uint64_t partition_count) {
  workload.are_events_costly = false;
  std::vector state(workload.element_count, kIdentity);
  std::uint64_t digest = 0;
  for (std::uint64_t step = 0; step < step_count; ++step) {
    for (std::uint64_t partition = 0; partition < partition_count; ++partition) {
      digest += apply_events(workload, step, partition, state);
    }
  }
  return digest;
}

void run_benchmark(StepLoopOptions options, const Workload& workload) {
  Communicator communicator = Communicator::connect();
  const std::uint64_t partition_count = options.partition_count != 0 ? options.partition_count : communicator.size();
  std::array<std::uint64_t, 1> application_count{};
  const auto combine = [&](const Matrix& lower, const Matrix& upper) noexcept {
    ++application_count[0];
    spend_operator_cost(workload, lower[0][3]);
    return multiply_matrices(lower, upper);
  };
  const OperatorOptions operator_options{.is_exact = !workload.is_rounding,
                                         .has_exact_identity = workload.has_exact_identity};
  double start_seconds = 0;
  options.on_start = [&](std::uint64_t /*first_step*/) {
    if (start_seconds == 0) start_seconds = apps::get_monotonic_seconds();
  };
  const auto get_parameters = [](std::uint64_t /*step*/, std::span<const Matrix> /*carry*/) { return 0; };
  const auto fold = [&](const StepContext& context, int /*parameter*/, std::span<Matrix> input) {
    apply_events(workload, context.step, context.partition, input);
  };
  const auto step = [&](const StepContext& context, int /*parameter*/, std::span<Matrix> state, StepOutput& output) {
    output.add_to_digest(apply_events(workload, context.step, context.partition, state));
  };
  StepLoop loop(communicator, make_operator("matrix", kIdentity, combine, operator_options), options, std::equal_to());
  const std::vector initial(workload.element_count, kIdentity);
  const auto result = workload.has_three_functions ? loop.run(initial, get_parameters, fold, step)
                                                   : loop.run(initial, get_parameters, step);
  const double seconds = apps::get_monotonic_seconds() - start_seconds;
  communicator.all_reduce(application_count, application_count, make_sum_operator<std::uint64_t>()).throw_if_failed();
  if (communicator.rank() != 0) return;
  if (workload.must_verify &&
      result.digest != compute_sequential_digest(workload, result.step_count, partition_count)) {
    throw std::runtime_error("the digest differs from that of the sequential program");
  }
  const auto input_count = static_cast<double>(result.step_count * workload.element_count * partition_count);
  auto record = make_loop_record(communicator, result, seconds);
  record["applications"] = static_cast<double>(application_count[0]) / input_count;
  record["partitions"] = partition_count;
  fmt::print("{}\n", record.dump());
}

}  // namespace
}  // namespace rankscan::benchmarks

int main(int argc, char** argv) try {
  rankscan::StepLoopOptions options{.step_count = 1000};
  rankscan::benchmarks::Workload workload;
  CLI::App app("Times a step loop with a costly operator; start it with rankscan run");
  app.option_defaults()->always_capture_default();
  app.add_option("--steps", options.step_count);
  app.add_option("--window", options.window, "The most steps in flight; 0 is automatic");
  app.add_option("--elements", workload.element_count)->check(CLI::PositiveNumber);
  app.add_option("--events", workload.event_count,
                 "Zipf-distributed events for each partition and step; 0 touches every element");
  app.add_option("--operator-cost", workload.operator_cost, "Dependent multiplications; 1000 take about 1.6 us");
  app.add_flag("--costly-events", workload.are_events_costly, "Each event also takes the operator's cost");
  app.add_option("--partitions", options.partition_count, "Sets StepLoopOptions::partition_count");
  app.add_flag("--three-functions", workload.has_three_functions, "Passes fold and apply instead of step");
  app.add_flag("--in-place", options.is_in_place, "Sets StepLoopOptions::is_in_place");
  app.add_flag("--uniform-parameters", options.has_uniform_parameters, "Sets StepLoopOptions::has_uniform_parameters");
  app.add_flag("--exact-identity", workload.has_exact_identity,
               "Declare that the exact operator's identity is neutral");
  app.add_flag("--rounding", workload.is_rounding, "Does not declare the operator exact");
  app.add_flag("--verify", workload.must_verify, "Compares the digest with that of the sequential program");
  CLI11_PARSE(app, argc, argv);
  rankscan::benchmarks::run_benchmark(options, workload);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
