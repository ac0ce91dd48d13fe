// Runs a stage with equal settings on each of three days, under a mark without a state. It recovers after each day.
#include <cstdio>
#include <cstdlib>

#include "rankscan/rankscan.hpp"

int main() try {
  rankscan::Communicator job = rankscan::Communicator::connect();
  int day = 0;
  const auto run_day = [&] {
    restore_mark(job);
    const auto get_day = [&](const rankscan::TaskContext&) { return std::vector<std::byte>(day); };
    const std::size_t result = run_tasks(job, std::vector<rankscan::Task>(1), get_day, {}).at(0).summary.size();
    if (job.rank() == 0) std::printf("day %d gave %zu\n", day, result);
    if (++day < 3) throw rankscan::RecoveryRequest("the day has ended");
  };
  run_with_recovery(job, run_day).throw_if_failed();
} catch (const std::exception& error) {
  std::printf("failed: %s\n", error.what());
  return EXIT_FAILURE;
}
