// Prints what each rank computes separately in floating point and all ranks must agree on: plans, the step loop's
// windows, and the bits of the built-in operators. The output must not depend on the processor.
#include <bit>
#include <iostream>
#include <limits>
#include <random>

#include "loop/speculation/window_policy.hpp"
#include "rankscan/builtin_operators.hpp"
#include "unit/plan/measured_jobs.hpp"

namespace rankscan {
namespace {

// The estimates are printed too, because few differences between them change the first choice.
void print_plans() {
  plan::visit_measured_jobs(200, [](const plan::PlanningContext& context, const plan::CallShape& shape) {
    std::cout << "plans";
    for (const plan::Candidate& candidate : plan::rank_candidates(context, shape)) {
      std::cout << ' ' << plan::hash_plan(candidate.plan) << ':' << candidate.estimated_ns;
    }
    std::cout << " commit " << plan::hash_plan(plan::choose_commit_plan(context)) << " batch "
              << plan::find_max_batch_elements(context, shape) << '\n';
  });
}

// Round durations put many samples exactly on a threshold of the policy, where the last bit decides.
void print_windows(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  loop::WindowPolicy policy({.max_window = 1024, .timeout = std::chrono::milliseconds(120 * (1 + random() % 20))});
  loop::WindowSample sample;
  std::cout << "windows";
  for (int batch = 0; batch < 500; ++batch) {
    sample.window = policy.get_window();
    sample.time += std::chrono::milliseconds(5 * (1 + random() % 4 + sample.window / 16));
    const std::uint64_t discarded_count = random() % 4 == 0 ? random() % sample.window : 0;
    sample.discarded_step_count += discarded_count;
    sample.validated_step_count += sample.window - discarded_count;
    policy.add_sample(sample);
    std::cout << ' ' << policy.get_window();
  }
  std::cout << '\n';
}

template <typename T, typename Bits>
void print_operator_results(BuiltinOperator kind) {
  using Limits = std::numeric_limits<T>;
  const T payload_nan = std::bit_cast<T>(std::bit_cast<Bits>(Limits::quiet_NaN()) + 5);
  std::vector<T> values;
  for (const T value : {T{0}, T{1} / 3, Limits::denorm_min(), Limits::max(), Limits::infinity(), Limits::quiet_NaN(),
                        Limits::signaling_NaN(), payload_nan}) {
    values.insert(values.end(), {value, -value});
  }
  const OperatorView view = find_builtin_operator(kind, get_data_type<T>()).value();
  for (const T value : values) {
    const std::vector<T> lower(values.size(), value);
    std::vector<T> results(values.size());
    view.apply(view.context, lower.data(), values.data(), results.data(), values.size());
    std::cout << view.name;
    for (const T result : results) std::cout << ' ' << std::bit_cast<Bits>(result);
    std::cout << '\n';
  }
}

}  // namespace
}  // namespace rankscan

int main() {  // NOLINT(bugprone-exception-escape)
  using enum rankscan::BuiltinOperator;
  std::cout << std::hex << std::hexfloat;
  rankscan::print_plans();
  for (std::uint64_t seed = 0; seed < 200; ++seed) rankscan::print_windows(seed);
  for (const auto kind : {kSum, kProduct, kMin, kMax}) {
    rankscan::print_operator_results<float, std::uint32_t>(kind);
    rankscan::print_operator_results<double, std::uint64_t>(kind);
  }
}
