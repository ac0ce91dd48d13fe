// The ranks of the last two hosts form a subgroup, call barriers on it, print its first failure, and wait to be killed.
// They never recover the job's communicator. All other ranks call barriers on that, and recover it after each failure.
#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>
#include <rankscan/rankscan.hpp>

int main() {
  constexpr useconds_t kCallIntervalUs = 5000;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  rankscan::Communicator world = rankscan::Communicator::connect();
  std::optional<rankscan::Communicator> subgroup;
  if (world.get_recovery_count() == 0) {
    subgroup = world.split(world.get_host_index() < world.get_host_count() - 2 ? -1 : 0);
  }
  if (subgroup) {
    rankscan::Status status = subgroup->barrier();
    if (status.ok()) fmt::print("the subgroup works\n");
    for (; status.ok(); ::usleep(kCallIntervalUs)) status = subgroup->barrier();
    fmt::print("the subgroup failed: {}\n", status.message());
  } else {
    rankscan::run_with_recovery(world, [&] { world.barrier().throw_if_failed(); }).throw_if_failed();
  }
  ::pause();
}
