// Runs a step loop with output in a directory of its host, and then makes no call. It ends once the file GATE exists.
// These files beside GATE modify it:
//   alarm    SIGALRM ends it 0.3 s after it has found GATE.
//   declare  It then declares the job complete.
//   early    Only rank 0 waits for GATE.
//   finish   Rank 0 waits for GATE in on_finish too.
//   middle   The ranks of host 1 do not wait for GATE.
//   move     It renames its output directory after the loop.
//   shared   All hosts use one output directory.
//   skip     A process that starts after the loop has finished exits with 0, without connecting.
//   split    Only hosts 0 and 1 run the loop, on a subgroup.
//
// Usage: local_work_rank GATE
#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <rankscan/rankscan.hpp>

namespace {

constexpr useconds_t kPollIntervalUs = 5000;
constexpr useconds_t kAlarmDelayUs = 300'000;

void wait_for_gate(const std::filesystem::path& gate) {
  while (!exists(gate)) ::usleep(kPollIntervalUs);
}

void run_loop(rankscan::Communicator& world, const std::filesystem::path& output, const std::filesystem::path& gate) {
  rankscan::StepLoopOptions options{.step_count = 10, .output = {.directory = output}};
  if (exists(gate.parent_path() / "finish")) {
    options.on_finish = [&](auto& /*communicator*/, auto /*carry*/) {
      fmt::print("on_finish has begun\n");
      if (world.rank() == 0) wait_for_gate(gate);
    };
  }
  rankscan::StepLoop loop(world, rankscan::make_sum_operator<int>(), options);
  loop.run(
      std::vector{0}, [](std::uint64_t /*step*/, std::span<const int> /*carry*/) { return 0; },
      [](std::uint64_t /*step*/, int /*parameters*/, std::span<int> input) { input[0] = 1; },
      [](std::uint64_t /*step*/, int /*parameters*/, std::span<int> state, rankscan::StepOutput& step_output) {
        step_output.append_record(state[0]);
      });
}

}  // namespace

int main(int /*argc*/, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  try {
    const std::filesystem::path gate = argv[1];
    const std::filesystem::path directory = gate.parent_path();
    if (exists(directory / "finished") && exists(directory / "skip")) return EXIT_SUCCESS;
    rankscan::Communicator world = rankscan::Communicator::connect();
    const std::string name = exists(directory / "shared") ? "shared" : std::to_string(world.get_host_index());
    const std::filesystem::path output = directory / "output" / name;
    if (exists(directory / "split")) {
      const bool is_member = world.get_host_index() < 2;
      rankscan::Communicator group = world.split(is_member ? 0 : 1).value();
      if (is_member) run_loop(group, output, gate);
      world.barrier().throw_if_failed();
    } else {
      run_loop(world, output, gate);
    }
    if (world.rank() % 2 == 0 && exists(directory / "move")) rename(output, output.string() + ".moved");
    create_directory(directory / "finished");
    fmt::print("the loop has returned\n");
    if (world.rank() != 0 && exists(directory / "early")) return EXIT_SUCCESS;
    if (world.get_host_index() == 1 && exists(directory / "middle")) return EXIT_SUCCESS;
    wait_for_gate(gate);
    if (exists(directory / "alarm")) ::ualarm(kAlarmDelayUs, 0);
    if (exists(directory / "declare")) world.declare_job_complete();
  } catch (const std::exception& error) {
    fmt::print("the program failed: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
