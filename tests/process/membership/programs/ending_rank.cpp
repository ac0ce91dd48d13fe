// A rank that makes one barrier, prints "ready", and ends in the way that ENDING names.
//
// Usage: ending_rank ENDING GATE
//   late     The last rank exits once the file GATE exists. The others exit at once.
//   declare  Once GATE exists, rank 0 declares the job complete and then kills its launcher and its agent.
//   crash    The last rank kills itself. The others exit with status 7 when their next barrier fails.
//   subgroup Like crash, but that barrier is on a subgroup, and the last rank closes both communicators and exits
//   with 3.
//   recover  Like subgroup, but the others call recover() on the subgroup, and keep it open for another 0.1 s.
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <rankscan/rankscan.hpp>
#include <thread>

namespace {

constexpr int kRootCauseStatus = 3;
constexpr int kSecondaryFailureStatus = 7;

void print_line(const char* line) {
  std::puts(line);
  std::fflush(stdout);
}

void wait_for_file(const std::filesystem::path& path) {
  while (!std::filesystem::exists(path)) std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

pid_t find_launcher() {
  std::string field;
  pid_t launcher = 0;
  std::ifstream(fmt::format("/proc/{}/stat", ::getppid())) >> field >> field >> field >> launcher;
  if (launcher <= 1) throw std::runtime_error("the agent has no launcher");
  return launcher;
}

int run_rank(const std::string& ending, const std::filesystem::path& gate) {
  rankscan::Communicator world = rankscan::Communicator::connect();
  world.barrier().throw_if_failed();
  print_line("ready");
  const bool is_last = world.rank() == world.size() - 1;
  if (ending == "crash") {
    if (is_last) std::raise(SIGKILL);
    return world.barrier().ok() ? EXIT_SUCCESS : kSecondaryFailureStatus;
  }
  if (ending == "subgroup" || ending == "recover") {
    std::optional<rankscan::Communicator> subgroup = world.split(0);
    subgroup.value().barrier().throw_if_failed();
    if (is_last) {
      const rankscan::Communicator closed_first = std::move(world);
      return kRootCauseStatus;
    }
    if (subgroup.value().barrier().ok()) return EXIT_SUCCESS;
    if (ending == "recover") {
      if (subgroup.value().recover().ok()) return EXIT_SUCCESS;
      std::this_thread::sleep_for(std::chrono::milliseconds(100));  // The agent disposes of the subgroup.
    }
    return kSecondaryFailureStatus;
  }
  if (is_last || ending == "declare") wait_for_file(gate);
  if (ending == "declare" && world.rank() == 0) {
    const pid_t agent = ::getppid();
    const pid_t launcher = find_launcher();
    print_line("declaring");
    world.declare_job_complete();
    ::kill(launcher, SIGKILL);
    ::kill(agent, SIGKILL);
    ::pause();
  }
  return EXIT_SUCCESS;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return argc == 3 ? run_rank(argv[1], argv[2]) : EXIT_FAILURE;
  } catch (const std::exception& error) {
    print_line(error.what());
    return EXIT_FAILURE;
  }
}
