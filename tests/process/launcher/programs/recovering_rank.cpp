// A rank that runs checked, non-commutative scans, recovers from failures, and prints one line for each event.
//
// Arguments are NAME=VALUE:
//   steps=N        Scans in each epoch. Default 10.
//   recoveries=N   Keeps scanning until the communicator has recovered N times. Default 0.
//   fault=KIND     kill, bus-error, exit (status 3, without closing), throw, stop, hang, kill-agent or stop-agent; on
//                  `victim` at step 3, in each of the first `faults` epochs (default 1).
//   victim_stride=N  The victim of each further epoch is N ranks higher. Default 0.
//   recover=0      Exits with status 1 after a failure, instead of recovering.
//   connections=N  Connects and runs N times. Default 1.
//   then=KIND      After the last connection: exec starts the program again, and fork connects in a child.
//   declare=1      Declares the job complete.
//   read=N         Rank 0 reads descriptor N to its end after connect(), and prints the number of bytes.
//   worker=1       Forks a child after connect(), which sleeps until its process group is killed.
//   locale=1       Selects a global locale that separates thousands by spaces.
//   split=N        Scans in N sub-communicators, in reverse rank order, too.
//   subgroup=1     Each epoch begins by forming a subgroup of all ranks; the fault comes before that instead.
#include <fmt/format.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <locale>
#include <map>
#include <numeric>
#include <rankscan/rankscan.hpp>

#include "linear_map.hpp"

namespace {

using rankscan::test::compose_linear_maps;
using rankscan::test::LinearMap;

LinearMap make_input(std::uint64_t rank, std::uint64_t step) { return {2 * (rank + step) + 3, rank * rank + step + 1}; }

void print_line(const std::string& line) {
  std::puts(line.c_str());
  std::fflush(stdout);
}

class Arguments {
 public:
  Arguments(int argc, char** argv) {
    for (const std::string argument : std::span(argv + 1, argv + argc)) {
      values_[argument.substr(0, argument.find('='))] = argument.substr(argument.find('=') + 1);
    }
  }
  [[nodiscard]] std::string get_text(const std::string& name) const {
    return values_.contains(name) ? values_.at(name) : "";
  }
  [[nodiscard]] std::uint64_t get_number(const std::string& name, std::uint64_t default_value = 0) const {
    return values_.contains(name) ? std::stoull(values_.at(name)) : default_value;
  }

 private:
  std::map<std::string, std::string> values_;
};

rankscan::Status run_checked_scan(rankscan::Communicator& communicator, std::uint64_t step) {
  static const auto operation = rankscan::make_operator("compose", LinearMap{}, &compose_linear_maps);
  const std::vector<LinearMap> input = {make_input(communicator.rank(), step)};
  std::vector<LinearMap> prefix(1);
  rankscan::Status status = communicator.exclusive_scan(input, prefix, operation);
  LinearMap expected;
  for (int rank = 0; rank < communicator.rank(); ++rank)
    expected = compose_linear_maps(expected, make_input(rank, step));
  if (status.ok() && prefix[0] != expected) throw std::logic_error("wrong prefix");
  return status;
}

void inject_fault(const std::string& kind) {
  print_line(fmt::format("fault time_ns={}", std::chrono::steady_clock::now().time_since_epoch().count()));
  if (kind == "kill") std::raise(SIGKILL);
  if (kind == "bus-error" && std::signal(SIGBUS, SIG_DFL) != SIG_ERR) std::raise(SIGBUS);
  if (kind == "exit") ::_exit(3);
  if (kind == "stop") std::raise(SIGSTOP);
  if (kind == "throw") throw std::runtime_error("injected exception");
  if (kind == "hang") ::pause();
  if (kind == "stop-agent") ::kill(::getppid(), SIGSTOP);
  if (kind == "kill-agent") ::kill(::getppid(), SIGKILL);
}

rankscan::Status run_epoch(rankscan::Communicator& communicator, const Arguments& arguments) {
  const std::uint64_t epoch = communicator.get_recovery_count();
  const bool is_victim = !arguments.get_text("fault").empty() && epoch < arguments.get_number("faults", 1) &&
                         static_cast<std::uint64_t>(communicator.rank()) ==
                             arguments.get_number("victim") + epoch * arguments.get_number("victim_stride");
  std::optional<rankscan::Communicator> group;
  try {
    if (epoch > 0) rankscan::restore_mark(communicator);
    if (arguments.get_number("subgroup") != 0) {
      if (is_victim) inject_fault(arguments.get_text("fault"));
      std::vector<int> ranks(communicator.size());
      std::iota(ranks.begin(), ranks.end(), 0);
      group = communicator.create_subgroup(ranks, epoch);
    }
    if (const auto group_count = static_cast<int>(arguments.get_number("split")); group_count > 0) {
      group = communicator.split(communicator.rank() % group_count, -communicator.rank());
    }
  } catch (const rankscan::Error& error) {
    return error.status();
  }
  const bool expects_failure = epoch < arguments.get_number("recoveries");
  for (std::uint64_t step = 0; expects_failure || step < arguments.get_number("steps", 10); ++step) {
    if (is_victim && step == 3) inject_fault(arguments.get_text("fault"));
    if (rankscan::Status status = run_checked_scan(communicator, step); !status.ok()) return status;
    if (rankscan::Status status = group ? run_checked_scan(*group, step) : rankscan::Status(); !status.ok())
      return status;
  }
  return {};
}

std::size_t count_input_bytes(int descriptor) {
  std::array<char, 4096> buffer{};
  std::size_t byte_count = 0;
  for (ssize_t count = 0; (count = ::read(descriptor, buffer.data(), buffer.size())) > 0;) byte_count += count;
  return byte_count;
}

int count_allowed_cores() {
  cpu_set_t mask;
  ::sched_getaffinity(0, sizeof mask, &mask);
  return CPU_COUNT(&mask);
}

struct SpaceSeparatedThousands : std::numpunct<char> {
  char do_thousands_sep() const override { return ' '; }
  std::string do_grouping() const override { return "\3"; }
};

int run_rank(const Arguments& arguments) {
  if (arguments.get_number("locale") != 0) std::locale::global(std::locale(std::locale(), new SpaceSeparatedThousands));
  rankscan::Communicator communicator = rankscan::Communicator::connect();
  print_line(fmt::format("connected rank={} size={} hosts={} cores={} pid={} agent={}", communicator.rank(),
                         communicator.size(), communicator.get_host_count(), count_allowed_cores(), ::getpid(),
                         ::getppid()));
  if (arguments.get_number("worker") != 0 && ::fork() == 0) {
    while (true) ::pause();
  }
  if (communicator.rank() == 0 && !arguments.get_text("read").empty())
    print_line(fmt::format("read bytes={}", count_input_bytes(static_cast<int>(arguments.get_number("read")))));
  for (rankscan::Status status; !(status = run_epoch(communicator, arguments)).ok();) {
    print_line(fmt::format("failed {}: {} time_ns={}", rankscan::get_code_name(status.code()), status.message(),
                           std::chrono::steady_clock::now().time_since_epoch().count()));
    if (arguments.get_number("recover", 1) == 0) return EXIT_FAILURE;
    communicator.recover().throw_if_failed();
  }
  if (arguments.get_number("declare") != 0) communicator.declare_job_complete();
  print_line(fmt::format("finished recoveries={} time_ns={}", communicator.get_recovery_count(),
                         std::chrono::steady_clock::now().time_since_epoch().count()));
  return EXIT_SUCCESS;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    const Arguments arguments(argc, argv);
    for (std::uint64_t index = 0; index < arguments.get_number("connections", 1); ++index) {
      if (run_rank(arguments) != EXIT_SUCCESS) return EXIT_FAILURE;
    }
    if (arguments.get_text("then") == "exec") ::execl(argv[0], argv[0], nullptr);
    if (arguments.get_text("then") == "fork" && ::fork() == 0) return run_rank(arguments);
    if (arguments.get_text("then") == "fork") ::wait(nullptr);
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    print_line(fmt::format("error: {}", error.what()));
    return EXIT_FAILURE;
  }
}
