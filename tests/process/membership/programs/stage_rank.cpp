// stage_rank GATE UNUSED [MODE]: runs one relocatable stage until the path GATE exists. The modes are:
//   declared     connect() states that the program has stages.
//   call-before  An all-reduce precedes the stage.
//   call-after   An all-reduce follows the stage.
//   local-stage  A run_stage that may read local files follows the stage.
//   tasks        The stage consists of tasks, and an all-reduce follows it.
//   needs-hosts  The stage asks for idle hosts.
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <optional>
#include <rankscan/rankscan.hpp>
#include <thread>

#include "context/relocatable_scope.hpp"

namespace {

void print_line(const std::string& line) {
  std::puts(line.c_str());
  std::fflush(stdout);
}

int reduce_max(rankscan::Communicator& job, int value) {
  std::array values{value};
  job.all_reduce(values, values, rankscan::make_max_operator<int>()).throw_if_failed();
  return values[0];
}

void run_stage(rankscan::Communicator& job, const std::filesystem::path& gate, bool needs_hosts) {
  constexpr std::uint64_t kStepCount = 1'000'000;
  const rankscan::detail::RelocatableScope scope(job);
  const rankscan::ScopedLoopSignal signal(needs_hosts ? rankscan::detail::get_loop_state(job).reporter : nullptr,
                                          rankscan::LoopSignal::kNeedsIdleHosts);
  rankscan::run_with_recovery(job, [&] {
    if (job.get_recovery_count() > 0) rankscan::restore_mark(job);
    print_line(fmt::format("stage rank={} hosts={} pid={}", job.rank(), job.get_host_count(), ::getpid()));
    job.report_wait("the \"gate\"\n\xff");
    for (std::uint64_t step = 1; reduce_max(job, std::filesystem::exists(gate) ? 1 : 0) == 0; ++step) {
      job.report_progress(step, kStepCount, "gate");
      if (reduce_max(job, job.poll_job_request() == rankscan::JobRequest::kDrain ? 1 : 0) != 0) {
        throw rankscan::RecoveryRequest("ranks move");
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  }).throw_if_failed();
}

void run_gated_tasks(rankscan::Communicator& job, const std::filesystem::path& gate) {
  const auto wait_for_gate = [&](const rankscan::TaskContext& context) {
    while (!std::filesystem::exists(gate) && !context.stop_token.stop_requested()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
    return std::vector<std::byte>();
  };
  std::optional<std::uint64_t> printed_epoch;
  const auto print_epoch = [&](const rankscan::StageProgress& /*progress*/) {
    if (std::exchange(printed_epoch, job.get_recovery_count()) == job.get_recovery_count()) return;
    print_line(fmt::format("stage rank={} hosts={} pid={}", job.rank(), job.get_host_count(), ::getpid()));
  };
  run_tasks(job, std::vector<rankscan::Task>(1), wait_for_gate, {.stage = "gate", .on_progress = print_epoch});
}

}  // namespace

int main(int argument_count, char** argument_values) try {
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  const std::string mode = arguments.size() > 2 ? arguments[2] : "";
  auto job = rankscan::Communicator::connect({.has_stages = mode == "declared"});
  if (mode == "call-before") reduce_max(job, 0);
  mode == "tasks" ? run_gated_tasks(job, arguments.at(0)) : run_stage(job, arguments.at(0), mode == "needs-hosts");
  if (mode == "call-after" || mode == "tasks") reduce_max(job, 0);
  if (mode == "local-stage") {
    const auto get_no_bytes = [] { return std::vector<std::byte>(); };
    rankscan::run_stage(job, {.stage = "any host", .is_relocatable = true}, get_no_bytes);
    rankscan::run_stage(job, {.stage = "list files"}, get_no_bytes);
  }
  job.barrier().throw_if_failed();
} catch (const std::exception& error) {
  print_line(error.what());
  return 1;
}
