// Usage: rankscan run -n P --max-restarts TRIALS -- fault_probe pause|kill TRIALS
//
// Runs the replay's scan in a loop. In each trial a kernel timer stops or kills one rank at an instant that all ranks
// know, and rank 0 prints a JSON line. All ranks must share one clock, so this is for one machine.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <ctime>
#include <rankscan/rankscan.hpp>
#include <system_error>

#include "system/clock.hpp"
#include "system/timespec.hpp"

namespace {

using rankscan::Communicator;
using rankscan::get_monotonic_time;

constexpr std::int64_t kPauseNs = 200'000'000;
// The time for which the loop runs before a fault, and after a pause.
constexpr std::int64_t kSteadyNs = 300'000'000;
constexpr std::size_t kBookCount = 8;

double convert_to_ms(std::int64_t duration_ns) { return static_cast<double>(duration_ns) / 1e6; }

void schedule_signal(int signal, std::int64_t time_ns) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = signal;
  timer_t timer{};
  const itimerspec expiry{.it_value = rankscan::to_timespec(time_ns)};
  if (::timer_create(CLOCK_MONOTONIC, &event, &timer) != 0 ||
      ::timer_settime(timer, TIMER_ABSTIME, &expiry, nullptr) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot schedule a signal");
  }
}

class Probe {
 public:
  // Prints the mean step before the pause, and the time by which the pause and what follows it delayed the loop.
  void measure_pause(int trial) {
    const std::int64_t start_ns = find_maximum(get_monotonic_time());
    const std::int64_t fault_ns = start_ns + kSteadyNs;
    if (is_victim(trial)) {
      schedule_signal(SIGSTOP, fault_ns);
      schedule_signal(SIGCONT, fault_ns + kPauseNs);
    }
    std::vector<std::int64_t> end_times;
    while (!has_passed_deadline()) {
      run_step(get_monotonic_time() > fault_ns + kPauseNs + kSteadyNs).throw_if_failed();
      end_times.push_back(get_monotonic_time());
    }
    totals_[0].counter = 0;
    const auto before = std::ranges::lower_bound(end_times, fault_ns) - 1;
    const auto after = std::ranges::lower_bound(end_times, fault_ns + kPauseNs);
    if (before <= end_times.begin() || end_times.end() - after < 2) throw std::runtime_error("a step is too slow");
    const std::int64_t step_ns = (*before - end_times.front()) / (before - end_times.begin());
    // Rank 0 can finish steps after the victim has stopped, and any step can be the first to need the victim.
    const std::int64_t cost_ns = after[1] - *before - (after + 1 - before) * step_ns;
    print_line(fmt::format(R"({{"step_us": {:.1f}, "pause_cost_ms": {:.3f}}})", convert_to_ms(step_ns) * 1e3,
                           convert_to_ms(cost_ns)));
  }

  // Returns the time from the kill until this rank's call failed.
  std::int64_t measure_kill(int trial) {
    const std::int64_t fault_ns = find_maximum(get_monotonic_time()) + kSteadyNs;
    if (is_victim(trial)) schedule_signal(SIGKILL, fault_ns);
    rankscan::Status status;
    while (status.ok()) status = run_step(false);
    const std::int64_t report_ns = get_monotonic_time() - fault_ns;
    if (status.code() != rankscan::StatusCode::kRankFailed) status.throw_if_failed();
    communicator_.recover().throw_if_failed();
    last_fault_ns_ = fault_ns;
    return report_ns;
  }

  // A restarted rank joins at the report of the trial that killed its predecessor.
  void measure_kills(int trial_count) {
    for (std::int64_t report_ns = 0;;) {
      const auto trial = static_cast<int>(communicator_.get_recovery_count());
      if (trial > 0) {
        rankscan::restore_mark(communicator_);
        const std::int64_t greatest_report_ns = find_maximum(report_ns);
        print_line(fmt::format(R"({{"report_ms": {:.3f}, "recovery_ms": {:.3f}}})", convert_to_ms(greatest_report_ns),
                               convert_to_ms(get_monotonic_time() - last_fault_ns_)));
      }
      if (trial == trial_count) return;
      report_ns = measure_kill(trial);
    }
  }

 private:
  // Rank 0 prints, so it is never the victim.
  [[nodiscard]] bool is_victim(int trial) const {
    constexpr int kStride = 1237;
    return communicator_.rank() == 1 + trial * kStride % std::max(1, communicator_.size() - 1);
  }

  rankscan::Status run_step(bool is_last) {
    inputs_[0].counter = is_last ? 1 : 0;
    return communicator_.exclusive_scan_with_total(inputs_, prefixes_, totals_, operation_);
  }

  [[nodiscard]] bool has_passed_deadline() const { return totals_[0].counter != 0; }

  std::int64_t find_maximum(std::int64_t value) {
    static const auto maximum = rankscan::make_operator<std::int64_t>(
        "maximum", 0, [](std::int64_t lower, std::int64_t upper) noexcept { return std::max(lower, upper); });
    communicator_.all_reduce({&value, 1}, {&value, 1}, maximum).throw_if_failed();
    return value;
  }

  void print_line(const std::string& line) const {
    if (communicator_.rank() != 0) return;
    std::puts(line.c_str());
    std::fflush(stdout);
  }

  Communicator communicator_ = Communicator::connect();
  rankscan::AffineOperator operation_ = rankscan::make_affine_operator();
  std::array<rankscan::AffineMap, kBookCount> inputs_{};
  std::array<rankscan::AffineMap, kBookCount> prefixes_{};
  std::array<rankscan::AffineMap, kBookCount> totals_{};
  std::int64_t last_fault_ns_ = 0;
};

}  // namespace

int main(int argc, char** argv) {
  try {
    const std::vector<std::string> arguments(argv + 1, argv + argc);
    if (arguments.size() != 2 || (arguments[0] != "pause" && arguments[0] != "kill")) {
      throw std::invalid_argument("expected the arguments pause|kill TRIALS");
    }
    const int trial_count = std::stoi(arguments[1]);
    Probe probe;
    if (arguments[0] == "kill") probe.measure_kills(trial_count);
    for (int trial = 0; arguments[0] == "pause" && trial < trial_count; ++trial) probe.measure_pause(trial);
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    std::fputs(fmt::format("fault_probe: {}\n", error.what()).c_str(), stderr);
    return EXIT_FAILURE;
  }
}
