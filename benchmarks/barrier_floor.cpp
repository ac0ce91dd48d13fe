// The floor of any call on one oversubscribed host: a barrier in which each process is scheduled exactly once.
// Processes are pinned. The last to arrive on a core waits for the other cores, then releases its own core's processes.
#include <fmt/core.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <climits>
#include <csignal>
#include <nlohmann/json.hpp>
#include <span>

#include "check_call.hpp"
#include "common/step_timer.hpp"
#include "system/process_info.hpp"

namespace rankscan::benchmarks {
namespace {

struct FloorOptions {
  std::uint32_t process_count = 0;
  std::uint32_t iteration_count = 500;
  std::uint32_t warmup_count = 20;
  std::string wait = "futex";
};

// 128 bytes, because the adjacent-line prefetcher would couple 64-byte neighbours.
struct alignas(128) Counter {
  std::atomic<std::uint32_t> value;
};

struct CoreState {
  Counter arrivals;
  Counter released_generation;
};

template <typename T>
std::span<T> map_shared_array(std::size_t count) {
  void* address = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_call(address != MAP_FAILED, "mmap");
  return {static_cast<T*>(address), count};
}

void pin_process(int cpu) {
  cpu_set_t mask;
  CPU_ZERO(&mask);
  CPU_SET(cpu, &mask);
  check_call(sched_setaffinity(0, sizeof mask, &mask) == 0, "sched_setaffinity");
}

// Each process holds a copy; the counters are shared. They only grow, so a generation needs no reset.
class CoreBarrier {
 public:
  CoreBarrier(std::uint32_t process_count, std::uint32_t core_count, bool is_yielding)
      : process_count_(process_count),
        core_count_(core_count),
        is_yielding_(is_yielding),
        arrived_cores_(map_shared_array<Counter>(1).front().value),
        cores_(map_shared_array<CoreState>(core_count)) {}

  void arrive_and_wait(std::uint32_t core) {
    ++generation_;
    const std::uint32_t member_count = (process_count_ - core + core_count_ - 1) / core_count_;
    std::atomic<std::uint32_t>& released = cores_[core].released_generation.value;
    if (++cores_[core].arrivals.value != generation_ * member_count) {
      wait_for_release(released);
      return;
    }
    ++arrived_cores_;
    while (arrived_cores_.load() < generation_ * core_count_) {
    }
    released.store(generation_);
    if (!is_yielding_ && member_count > 1) {
      syscall(SYS_futex, &released, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
    }
  }

 private:
  void wait_for_release(std::atomic<std::uint32_t>& released) const {
    while (released.load() != generation_) {
      if (is_yielding_) {
        sched_yield();
      } else {
        syscall(SYS_futex, &released, FUTEX_WAIT, generation_ - 1, nullptr, nullptr, 0);
      }
    }
  }

  std::uint32_t process_count_;
  std::uint32_t core_count_;
  bool is_yielding_;
  std::uint32_t generation_ = 0;
  std::atomic<std::uint32_t>& arrived_cores_;
  std::span<CoreState> cores_;
};

// Forks process_count - 1 children, which block until all exist. Returns the caller's index; the parent's is 0.
std::uint32_t fork_processes(std::uint32_t process_count) {
  std::array<int, 2> start_pipe{};
  check_call(pipe(start_pipe.data()) == 0, "pipe");
  std::uint32_t index = process_count - 1;
  for (; index > 0; --index) {
    const pid_t pid = fork();
    check_call(pid >= 0, "fork");
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      break;
    }
  }
  close(start_pipe[1]);
  char unused = 0;
  check_call(read(start_pipe[0], &unused, 1) == 0, "read");
  return index;
}

void measure_barrier(const FloorOptions& options) {
  const std::vector<int> cpus = get_allowed_cores();
  const std::uint32_t core_count = std::min(options.process_count, static_cast<std::uint32_t>(cpus.size()));
  CoreBarrier barrier(options.process_count, core_count, options.wait == "yield");
  const std::uint32_t index = fork_processes(options.process_count);
  const std::uint32_t core = index % core_count;
  pin_process(cpus[core]);

  apps::StepTimer timer(index == 0 ? options.iteration_count + options.warmup_count : 0);
  for (const std::uint32_t iteration_count : {options.warmup_count, options.iteration_count}) {
    timer.start();
    for (std::uint32_t iteration = 0; iteration < iteration_count; ++iteration) {
      barrier.arrive_and_wait(core);
      if (index == 0) {
        timer.record_step();
      }
    }
    timer.stop();
  }
  // Without this barrier, the exits of early processes would delay the last timed step.
  barrier.arrive_and_wait(core);
  if (index != 0) {
    _exit(EXIT_SUCCESS);
  }
  while (wait(nullptr) > 0) {
  }
  const apps::Latency latency =
      apps::compute_latency(timer.get_loop_seconds(), timer.get_step_count(), timer.get_step_durations_us());
  const nlohmann::ordered_json result{{"wait", options.wait},     {"process_count", options.process_count},
                                      {"core_count", core_count}, {"mean_us", latency.mean_us},
                                      {"p50_us", latency.p50_us}, {"p99_us", latency.p99_us}};
  fmt::print("{}\n", result.dump());
}

}  // namespace
}  // namespace rankscan::benchmarks

int main(int argc, char** argv) try {
  rankscan::benchmarks::FloorOptions options;
  CLI::App app("Times a per-core barrier between pinned processes, and prints one JSON object");
  app.option_defaults()->always_capture_default();
  app.add_option("-n", options.process_count, "Number of processes")->required()->check(CLI::Range(1, 32'768));
  app.add_option("--wait", options.wait, "How a process waits")->check(CLI::IsMember({"futex", "yield"}));
  app.add_option("--iterations", options.iteration_count, "Timed barriers")->check(CLI::Range(1, 1'000'000));
  CLI11_PARSE(app, argc, argv)
  rankscan::benchmarks::measure_barrier(options);
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  std::fprintf(stderr, "barrier_floor: error: %s\n", error.what());
  return EXIT_FAILURE;
}
