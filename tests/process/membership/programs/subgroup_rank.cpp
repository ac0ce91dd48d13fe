// The ranks of all hosts but the first form a subgroup. All ranks call barriers on the job's communicator, which they
// recover after each failure and for each drain, until the file GATE exists. The members then call barriers on the
// subgroup, print its first failure, and wait to be killed.
//
// Usage: subgroup_rank GATE
#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <rankscan/rankscan.hpp>

int main(int /*argc*/, char** argv) {
  constexpr useconds_t kCallIntervalUs = 5000;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  rankscan::Communicator world = rankscan::Communicator::connect();
  std::optional<rankscan::Communicator> subgroup;
  if (world.get_recovery_count() == 0) subgroup = world.split(world.get_host_index() == 0 ? -1 : 0);
  const auto wait_for_gate = [&] {
    world.get_recovery_count() == 0 ? world.barrier().throw_if_failed() : rankscan::restore_mark(world);
    fmt::print("started recovery_count={}\n", world.get_recovery_count());
    for (;; ::usleep(kCallIntervalUs)) {
      std::array flags = {std::filesystem::exists(argv[1]) ? 1 : 0,
                          world.poll_job_request() == rankscan::JobRequest::kDrain ? 1 : 0};
      world.all_reduce(flags, flags, rankscan::make_sum_operator<int>()).throw_if_failed();
      const auto [open_gate_count, drain_request_count] = flags;
      if (open_gate_count > 0) return;
      if (drain_request_count == 0) continue;
      world.recover().throw_if_failed();
      rankscan::restore_mark(world);
    }
  };
  rankscan::run_with_recovery(world, wait_for_gate).throw_if_failed();
  if (subgroup) {
    rankscan::Status status = subgroup->barrier();
    if (status.ok()) fmt::print("the subgroup works\n");
    for (; status.ok(); ::usleep(kCallIntervalUs)) status = subgroup->barrier();
    fmt::print("the subgroup failed: {}\n", status.message());
  }
  ::pause();
}
