// Two subgroups, each with a rank on every host, call barriers and recover by themselves until the file GATE exists.
// The ranks recover the job only once that has failed.
//
// Usage: recovering_subgroup_rank GATE
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <rankscan/rankscan.hpp>

int main(int /*argc*/, char** argv) {
  constexpr useconds_t kCallIntervalUs = 5000;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  rankscan::Communicator job = rankscan::Communicator::connect();
  const rankscan::Status status = rankscan::run_with_recovery(job, [&] {
    rankscan::restore_mark(job);
    rankscan::Communicator subgroup = job.split(job.rank() % 2).value();
    const rankscan::Status subgroup_status = rankscan::run_with_recovery(subgroup, [&] {
      rankscan::restore_mark(subgroup);
      fmt::print("started recovery_count={}\n", job.get_recovery_count());
      for (std::array open_gate_count{0}; open_gate_count[0] == 0; ::usleep(kCallIntervalUs)) {
        open_gate_count[0] = std::filesystem::exists(argv[1]) ? 1 : 0;
        subgroup.all_reduce(open_gate_count, open_gate_count, rankscan::make_sum_operator<int>()).throw_if_failed();
      }
    });
    if (!subgroup_status.ok()) throw rankscan::RecoveryRequest(subgroup_status.message());
  });
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
