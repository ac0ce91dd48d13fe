// rankscan run -n P -- time_cpp COUNT ITERATIONS [calls|group|loop|lockstep]
// Times exclusive scans of COUNT 64-bit sums after as many untimed ones, and prints the slowest rank's mean in µs.
// The scans are blocking calls, groups of 100 calls, or the steps of a StepLoop with the default window or with 1.
// The other programs in this directory run the same loop through the other interfaces.
#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <iostream>
#include <rankscan/rankscan.hpp>
#include <string>
#include <vector>

namespace {

using Vector = std::vector<std::uint64_t>;
constexpr int kGroupSize = 100;

void run_scans(rankscan::Communicator& communicator, const std::string& mode, int scan_count, const Vector& input,
               Vector& prefix) {
  const auto sum = rankscan::make_sum_operator<std::uint64_t>();
  if (mode == "calls") {
    for (int index = 0; index < scan_count; ++index) communicator.exclusive_scan(input, prefix, sum).throw_if_failed();
  } else if (mode == "group") {
    std::vector<Vector> prefixes(kGroupSize, prefix);
    for (int remaining_count = scan_count; remaining_count > 0; remaining_count -= kGroupSize) {
      std::vector<rankscan::Request> requests(std::min(remaining_count, kGroupSize));
      communicator.begin_group();
      for (std::size_t index = 0; index < requests.size(); ++index) {
        requests[index] = communicator.start_exclusive_scan(input, prefixes[index], sum);
      }
      communicator.end_group();
      for (rankscan::Request& request : requests) request.wait().throw_if_failed();
    }
    prefix = prefixes[0];
  } else if (mode == "loop" || mode == "lockstep") {
    const auto step_count = static_cast<std::uint64_t>(scan_count);
    const auto get_parameters = [](std::uint64_t, auto) { return 0; };
    const auto fold = [](std::uint64_t, int, auto vector) { std::ranges::fill(vector, 1); };
    const auto apply = [&](std::uint64_t step, int, auto state, rankscan::StepOutput&) {
      if (step + 1 == step_count) prefix.assign(state.begin(), state.end());
    };
    rankscan::StepLoop(communicator, sum,
                       {.step_count = step_count, .window = mode == "loop" ? rankscan::kAutoWindow : 1})
        .run(Vector(input.size()), get_parameters, fold, apply);
    for (std::uint64_t& element : prefix) element -= (step_count - 1) * communicator.size();
  } else {
    throw std::runtime_error("unknown mode: " + mode);
  }
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 3 && argc != 4) throw std::runtime_error("usage: time_cpp COUNT ITERATIONS [MODE]");
  const int iteration_count = std::stoi(argv[2]);
  const std::vector<std::uint64_t> input(std::stoul(argv[1]), 1);
  std::vector<std::uint64_t> prefix(input.size());
  auto communicator = rankscan::Communicator::connect();
  std::chrono::duration<double, std::micro> duration{};
  for (int pass = 0; pass < 2; ++pass) {
    communicator.barrier().throw_if_failed();
    const auto start_time = std::chrono::steady_clock::now();
    run_scans(communicator, argc == 4 ? argv[3] : "calls", iteration_count, input, prefix);
    duration = std::chrono::steady_clock::now() - start_time;
  }
  if (prefix != std::vector<std::uint64_t>(input.size(), communicator.rank())) throw std::runtime_error("wrong prefix");
  std::array mean_us = {duration.count() / iteration_count};
  communicator.all_reduce(mean_us, mean_us, rankscan::make_max_operator<double>()).throw_if_failed();
  if (communicator.rank() == 0) std::cout << mean_us[0] << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
