// supervised_rank GATE UNUSED [late]: makes calls in one stage until the path GATE exists. With `late`, rank 0 first
// computes for longer than the default timeout of a plain call.
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <rankscan/rankscan.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;

void print_state(const rankscan::Communicator& job, std::string_view section) {
  fmt::print("{} rank={} hosts={} timeout={} pid={}\n", section, job.rank(), job.get_host_count(),
             job.get_timeout() / 1s, ::getpid());
  std::fflush(stdout);
}

}  // namespace

int main(int argument_count, char** argument_values) try {
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  auto job = rankscan::Communicator::connect({.has_stages = true});
  rankscan::run_stage(job, {.stage = "gate", .is_relocatable = true}, [&] {
    print_state(job, "stage");
    job.report_progress(1, 2, "gate");
    if (arguments.size() > 2 && job.rank() == 0) std::this_thread::sleep_for(2500ms);
    for (std::array is_open{0}; is_open[0] == 0; std::this_thread::sleep_for(5ms)) {
      is_open[0] = std::filesystem::exists(arguments.at(0)) ? 1 : 0;
      job.all_reduce(is_open, is_open, rankscan::make_max_operator<int>()).throw_if_failed();
    }
    return std::vector<std::byte>();
  });
  print_state(job, "end");
  job.declare_job_complete();
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
