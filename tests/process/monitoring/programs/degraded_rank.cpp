// A step loop on a host with a fault. Its steps take 2 ms until the file DIRECTORY/gate exists, and it exits with 0
// only if its carry equals that of the sequential program. It writes to DIRECTORY/output-HOST.
//
// Usage: degraded_rank DIRECTORY HOST FAULT
//   none        No fault.
//   compute     Each step takes 40 ms on this host.
//   rank        Each step of rank 5 takes 40 ms. Give it to all hosts.
//   slow-disk   Each write to a file takes 2 s.
//   full-disk   Each write to a file fails from step 100 on.
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <rankscan/rankscan.hpp>
#include <thread>

#include "linear_map.hpp"

namespace {

using rankscan::test::compose_linear_maps;
using rankscan::test::LinearMap;
using std::chrono::milliseconds;

constexpr std::uint64_t kStepCount = 30'000;
constexpr int kSlowRank = 5;
constexpr std::uint64_t kFullDiskStep = 100;
// Until this step each rank writes 2 MB a second, which fills its buffers if the disk is slow.
constexpr std::uint64_t kLastLargeOutputStep = 2000;
constexpr int kLargeOutputRecordCount = 256;

struct DiskFault {
  std::atomic<bool> is_slow;
  std::atomic<bool> is_full;
};

DiskFault& get_disk_fault() {
  static DiskFault fault;
  return fault;
}

LinearMap make_input(std::uint64_t rank, std::uint64_t step) { return {2 * (rank + step) + 3, rank * rank + step + 1}; }

LinearMap run_sequentially(int rank_count) {
  LinearMap carry;
  for (std::uint64_t step = 0; step < kStepCount; ++step) {
    for (int rank = 0; rank < rank_count; ++rank) carry = compose_linear_maps(carry, make_input(rank, step));
  }
  return carry;
}

LinearMap run_loop(rankscan::Communicator& world, const std::filesystem::path& directory, const std::string& host,
                   const std::string& fault) {
  const bool is_slow = fault == "compute" || (fault == "rank" && world.rank() == kSlowRank);
  const auto on_start = [&](std::uint64_t /*step*/) {
    fmt::print("started rank={} hosts={}\n", world.rank(), world.get_host_count());
    std::fflush(stdout);
  };
  rankscan::StepLoop loop(
      world, rankscan::make_operator("compose", LinearMap{}, &compose_linear_maps, {.is_exact = true}),
      {.step_count = kStepCount,
       .window = 8,
       .output = {.directory = directory / ("output-" + host), .resume = true, .identity = {{"input", "test"}}},
       .on_start = on_start});
  bool is_gate_open = false;
  const auto fold = [&](std::uint64_t step, int /*parameters*/, std::span<LinearMap> input) {
    input[0] = make_input(world.rank(), step);
    get_disk_fault().is_slow = fault == "slow-disk";
    if (fault == "full-disk" && step >= kFullDiskStep) get_disk_fault().is_full = true;
    is_gate_open = is_gate_open || std::filesystem::exists(directory / "gate");
    // The ranks take turns, so that no host is busy for more than a part of the time.
    const bool is_pacing = std::cmp_equal(step / 16 % world.size(), world.rank());
    if (!is_gate_open && (is_slow || is_pacing)) std::this_thread::sleep_for(milliseconds(is_slow ? 40 : 2));
  };
  const auto apply = [&](std::uint64_t step, int /*parameters*/, std::span<LinearMap> state,
                         rankscan::StepOutput& output) {
    for (int index = 0; index < (step <= kLastLargeOutputStep ? kLargeOutputRecordCount : 1); ++index) {
      output.append_record(state[0]);
    }
  };
  const auto get_parameters = [](std::uint64_t /*step*/, std::span<const LinearMap> /*carry*/) { return 0; };
  return loop.run({LinearMap{}}, get_parameters, fold, apply).carry.at(0);
}

}  // namespace

// The library is linked statically, so its output goes through this definition.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library uses reserved names.
extern "C" ssize_t write(int descriptor, const void* bytes, size_t byte_count) {
  struct stat status {};
  if (descriptor > STDERR_FILENO && ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) {
    if (get_disk_fault().is_slow) std::this_thread::sleep_for(milliseconds(2000));
    if (get_disk_fault().is_full) {
      errno = ENOSPC;
      return -1;
    }
  }
  return ::syscall(SYS_write, descriptor, bytes, byte_count);
}

int main(int /*argc*/, char** argv) {
  try {
    rankscan::Communicator world = rankscan::Communicator::connect();
    if (run_loop(world, argv[1], argv[2], argv[3]) != run_sequentially(world.size()))
      throw std::logic_error("wrong carry");
    fmt::print("finished evictions={}\n", world.get_eviction_count());
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    fmt::print("error: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
