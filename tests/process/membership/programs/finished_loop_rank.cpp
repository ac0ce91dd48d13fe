// Runs a step loop with output, and then makes calls until the file GATE exists. If the loop has returned in an earlier
// process, it omits the loop, and connects only once GATE exists. These files beside GATE modify it:
//   subgroup  Only the last two ranks run the loop, once the file "start" exists.
//   connect   A process that omits the loop does not wait for GATE before it connects.
//   shared    The output stays at its path. Otherwise it is removed, so that no other machine finds it.
//
// Usage: finished_loop_rank GATE
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <rankscan/rankscan.hpp>

namespace {

constexpr useconds_t kPollIntervalUs = 5000;

void run_loop(rankscan::Communicator& communicator, const std::filesystem::path& directory) {
  const std::filesystem::path output = directory / "output" / std::to_string(communicator.get_host_index());
  rankscan::StepLoop loop(communicator, rankscan::make_sum_operator<int>(),
                          {.step_count = 10, .output = {.directory = output}});
  loop.run(
      std::vector{0}, [](std::uint64_t /*step*/, std::span<const int> /*carry*/) { return 0; },
      [](std::uint64_t /*step*/, int /*parameters*/, std::span<int> input) { input[0] = 1; },
      [](std::uint64_t /*step*/, int /*parameters*/, std::span<int> state, rankscan::StepOutput& step_output) {
        step_output.append_record(state[0]);
      });
  if (communicator.rank() % 2 == 0 && !exists(directory / "shared")) remove_all(output);
  create_directory(directory / "finished");
  fmt::print("the loop has returned after {} recoveries\n", communicator.get_recovery_count());
}

void run_subgroup_loop(rankscan::Communicator& world, const std::filesystem::path& directory) {
  const bool is_member = world.rank() >= world.size() - 2;
  rankscan::Communicator subgroup = world.split(is_member ? 1 : 0).value();
  fmt::print("the subgroup is open\n");
  while (!exists(directory / (is_member ? "start" : "finished"))) ::usleep(kPollIntervalUs);
  if (is_member) run_loop(subgroup, directory);
}

void wait_for_gate(rankscan::Communicator& world, const std::filesystem::path& gate) {
  fmt::print("waiting on {} hosts\n", world.get_host_count());
  for (std::array is_open{0}; is_open[0] == 0; ::usleep(kPollIntervalUs)) {
    if (world.poll_job_request() == rankscan::JobRequest::kDrain) throw rankscan::RecoveryRequest("drain");
    is_open[0] = exists(gate) ? 1 : 0;
    world.all_reduce(is_open, is_open, rankscan::make_sum_operator<int>()).throw_if_failed();
  }
}

}  // namespace

int main(int /*argc*/, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  try {
    const std::filesystem::path gate = argv[1];
    const std::filesystem::path directory = gate.parent_path();
    const bool is_finished = exists(directory / "finished");
    if (is_finished) fmt::print("omitting the loop\n");
    while (is_finished && !exists(gate) && !exists(directory / "connect")) ::usleep(kPollIntervalUs);
    rankscan::Communicator world = rankscan::Communicator::connect();
    if (!is_finished) exists(directory / "subgroup") ? run_subgroup_loop(world, directory) : run_loop(world, directory);
    rankscan::run_with_recovery(world, [&] {
      if (world.get_recovery_count() > 0) rankscan::restore_mark(world);
      wait_for_gate(world, gate);
    }).throw_if_failed();
  } catch (const std::exception& error) {
    fmt::print("the program failed: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
