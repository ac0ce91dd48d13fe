// A rank whose step loop is slow until the file GATE exists, so that a test's faults arrive while the job runs.
// It exits with 0 only if its carry equals that of the sequential program.
//
// Usage: gated_rank GATE OUTPUT_DIRECTORY [ENDING]
//   linger   After the loop, the last rank waits to be killed.
//   declare  The same, but all ranks first declare the job complete.
#include <fmt/core.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <filesystem>
#include <rankscan/rankscan.hpp>
#include <thread>

#include "linear_map.hpp"

namespace {

using rankscan::test::compose_linear_maps;
using rankscan::test::LinearMap;

constexpr std::uint64_t kStepCount = 12'000;
constexpr std::chrono::milliseconds kSlowStepDuration(10);

LinearMap make_input(std::uint64_t rank, std::uint64_t step) { return {2 * (rank + step) + 3, rank * rank + step + 1}; }

void print_line(const std::string& line) {
  std::puts(line.c_str());
  std::fflush(stdout);
}

LinearMap run_sequentially(int rank_count) {
  LinearMap carry;
  for (std::uint64_t step = 0; step < kStepCount; ++step) {
    for (int rank = 0; rank < rank_count; ++rank) carry = compose_linear_maps(carry, make_input(rank, step));
  }
  return carry;
}

LinearMap run_loop(rankscan::Communicator& world, const std::filesystem::path& gate, const char* output_directory) {
  std::optional<std::uint64_t> next_step;
  const auto on_start = [&](std::uint64_t step) {
    if (next_step && step < *next_step) print_line(fmt::format("repeating {} steps", *next_step - step));
    print_line(fmt::format("started step={} hosts={}", step, world.get_host_count()));
  };
  rankscan::StepLoop loop(world, rankscan::make_operator("compose", LinearMap{}, &compose_linear_maps),
                          {.step_count = kStepCount,
                           .window = 8,
                           .output = {.directory = output_directory, .resume = true, .identity = {{"input", "test"}}},
                           .on_start = on_start});
  const auto fold = [&](std::uint64_t step, int /*parameters*/, std::span<LinearMap> input) {
    input[0] = make_input(world.rank(), step);
  };
  const auto apply = [&](std::uint64_t step, int /*parameters*/, std::span<LinearMap> state,
                         rankscan::StepOutput& output) {
    output.append_record(state[0]);
    next_step = step + 1;
    if (!std::filesystem::exists(gate)) std::this_thread::sleep_for(kSlowStepDuration);
  };
  const auto get_parameters = [](std::uint64_t /*step*/, std::span<const LinearMap> /*carry*/) { return 0; };
  return loop.run({LinearMap{}}, get_parameters, fold, apply).carry.at(0);
}

}  // namespace

int main(int argc, char** argv) {
  try {
    const std::string ending = argc > 3 ? argv[3] : "";
    rankscan::Communicator world = rankscan::Communicator::connect();
    if (run_loop(world, argv[1], argv[2]) != run_sequentially(world.size())) throw std::logic_error("wrong carry");
    if (ending == "declare") world.declare_job_complete();
    print_line("finished");
    if (!ending.empty() && world.rank() == world.size() - 1) ::pause();
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    print_line(fmt::format("error: {}", error.what()));
    return EXIT_FAILURE;
  }
}
