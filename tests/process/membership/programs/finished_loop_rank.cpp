// Runs a step loop with output on its machine's own disk, and ends once the file GATE exists.
// These files beside GATE modify that:
// - calls: It waits for GATE in collective calls, and then runs a second loop on all ranks. A recovery omits the first.
// - declare: It declares the job complete at its end.
// - early: Only rank 0 waits for GATE.
// - finish: Rank 0 waits for GATE in on_finish too.
// - gated: Rank 0 waits in on_finish for GATE, and all ranks report on_finish.
// - request: With "gated", a request of the job also ends that wait.
// - hold: The subgroup waits in on_start until that file is gone.
// - later: It waits for GATE in a stage of tasks in on_finish, and the loop then checks its output.
// - linger: A rank that has failed waits for a signal instead of exiting.
// - move: It renames its output directory after the loop.
// - repeat: With "calls", it runs the first loop again after GATE.
// - shared: All machines use one output directory.
// - subgroup: Only the last four ranks run the first loop.
//
// Usage: finished_loop_rank GATE
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <rankscan/rankscan.hpp>

namespace {

namespace fs = std::filesystem;

constexpr useconds_t kPollIntervalUs = 5000;

class Program {
 public:
  explicit Program(fs::path gate) : gate_(std::move(gate)) {}

  void run() {
    rankscan::Communicator world = rankscan::Communicator::connect();
    if (has_option("calls")) {
      rankscan::run_with_recovery(world, [&] { run_stages(world); }).throw_if_failed();
      return;
    }
    run_first_loop(world);
    if (world.rank() % 2 == 0 && has_option("move")) fs::rename("first", "moved");
    fmt::print("the loop has returned\n");
    if (world.rank() != 0 && has_option("early")) return;
    wait_for_gate();
    if (has_option("declare")) world.declare_job_complete();
  }

 private:
  [[nodiscard]] bool has_option(const char* name) const { return exists(gate_.parent_path() / name); }

  void wait_for_gate() const {
    while (!exists(gate_)) ::usleep(kPollIntervalUs);
  }

  void wait_in_calls(rankscan::Communicator& world) const {
    fmt::print("waiting on {} hosts\n", world.get_host_count());
    for (std::array is_open{0}; is_open[0] == 0; ::usleep(kPollIntervalUs)) {
      const rankscan::JobRequest request = world.poll_job_request();
      if (request == rankscan::JobRequest::kStop) throw std::runtime_error("the job is stopping");
      if (request == rankscan::JobRequest::kDrain) throw rankscan::RecoveryRequest("drain");
      is_open[0] = exists(gate_) ? 1 : 0;
      world.all_reduce(is_open, is_open, rankscan::make_sum_operator<int>()).throw_if_failed();
    }
  }

  void wait_in_task(rankscan::Communicator& world) const {
    fmt::print("waiting on {} hosts\n", world.get_host_count());
    const auto wait_for_gate = [this](const rankscan::TaskContext& context) {
      while (!exists(gate_) && !context.stop_token.stop_requested()) ::usleep(kPollIntervalUs);
      return std::vector<std::byte>();
    };
    rankscan::run_tasks(world, std::array{rankscan::Task{"the gate"}}, wait_for_gate, {.stage = "wait"});
  }

  void run_loop(rankscan::Communicator& communicator, const std::string& name) const {
    rankscan::StepLoopOptions options{
        .step_count = 10,
        .output = {.directory = has_option("shared") ? gate_.parent_path() / name : fs::path(name), .resume = true}};
    options.output.identity = {{"loop", name}};
    options.on_start = [&](std::uint64_t /*step*/) {
      fmt::print("the loop has started\n");
      while (has_option("hold")) ::usleep(kPollIntervalUs);
    };
    if (has_option("finish")) {
      options.on_finish = [&](auto& /*summary*/, auto /*carry*/) {
        fmt::print("on_finish has begun\n");
        if (communicator.rank() == 0) wait_for_gate();
      };
    }
    if (has_option("gated")) {
      options.on_finish = [&](auto& /*summary*/, auto /*carry*/) {
        fmt::print("on_finish has begun on {} hosts\n", communicator.get_host_count());
        while (communicator.rank() == 0 && !exists(gate_) &&
               (!has_option("request") || communicator.poll_job_request() == rankscan::JobRequest::kNone)) {
          ::usleep(kPollIntervalUs);
        }
      };
    }
    if (has_option("later")) {
      options.on_finish = [&](auto& /*summary*/, auto /*carry*/) { wait_in_task(communicator); };
      options.checks_output_after_finish = true;
    }
    // Only rank 0's initial carry counts.
    rankscan::StepLoop(communicator, rankscan::make_sum_operator<int>(), options)
        .run(
            std::vector{communicator.rank() == 0 ? 0 : 7},
            [](std::uint64_t /*step*/, std::span<const int> /*carry*/) { return 0; },
            [](std::uint64_t /*step*/, int /*parameters*/, std::span<int> input) { input[0] = 1; },
            [](std::uint64_t /*step*/, int /*parameters*/, std::span<int> state, rankscan::StepOutput& step_output) {
              step_output.append_record(state[0]);
            });
  }

  void run_first_loop(rankscan::Communicator& world) const {
    if (!has_option("subgroup")) return run_loop(world, "first");
    const bool is_member = world.rank() >= world.size() - 4;
    rankscan::Communicator subgroup = world.split(is_member ? 1 : 0).value();
    // The other ranks wait for the loop's disk, which the job's short timeout does not allow for.
    rankscan::Communicator all_ranks = world.split(0).value();
    all_ranks.extend_timeout(std::chrono::minutes(1));
    if (is_member) run_loop(subgroup, "first");
    all_ranks.barrier().throw_if_failed();
    world.barrier().throw_if_failed();
  }

  void run_stages(rankscan::Communicator& world) const {
    int stage = 0;
    rankscan::restore_mark(world, stage);
    if (stage == 0) run_first_loop(world);
    rankscan::set_mark(world, 1);
    world.barrier().throw_if_failed();
    if (stage == 0) fmt::print("the loop has returned\n");
    wait_in_calls(world);
    if (has_option("repeat")) run_first_loop(world);
    run_loop(world, "second");
  }

  fs::path gate_;
};

}  // namespace

int main(int /*argc*/, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  try {
    const char* const state_home = std::getenv("XDG_STATE_HOME");
    const fs::path disk = std::string(state_home != nullptr ? state_home : "") + "-disk";
    create_directories(disk);
    current_path(disk);
    Program(argv[1]).run();
  } catch (const std::exception& error) {
    fmt::print("the program failed: {}\n", error.what());
    if (exists(fs::path(argv[1]).replace_filename("linger"))) ::pause();
    return EXIT_FAILURE;
  }
}
