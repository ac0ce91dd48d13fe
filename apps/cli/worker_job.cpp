#include "cli/worker_job.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <memory>
#include <string_view>

#include "agent/supervisor/report_filter.hpp"
#include "cli/error_report.hpp"
#include "common/worker_memory.hpp"
#include "launcher/launch_requirements.hpp"
#include "launcher/launcher.hpp"
#include "system/file_descriptor.hpp"
#include "system/system_error.hpp"

namespace rankscan::cli {
namespace {

constexpr const char* kFilterOption = "--report-filter";
constexpr const char* kRunningExecutable = "/proc/self/exe";

struct WorkerReports {
  agent::ReportFilter filter;
  std::atomic<bool> has_printed_error;
};

WorkerReports& get_reports(const apps::WorkerMemory& memory) {
  return *reinterpret_cast<WorkerReports*>(memory.get_address());
}

bool is_first_report(const std::string& filter_path, std::string_view message) {
  try {
    const apps::WorkerMemory memory(filter_path);
    get_reports(memory).has_printed_error = true;
    return get_reports(memory).filter.record_report(std::hash<std::string_view>()(message));
  } catch (const std::exception&) {
    return true;  // A rank without free memory or descriptors must still report its error.
  }
}

// Once a rank has printed its own error, the one that `read_error` returns may only follow from that.
std::string read_unprinted_error(const std::string& filter_path, const std::function<std::string()>& read_error) try {
  return read_error && !get_reports(apps::WorkerMemory(filter_path)).has_printed_error ? read_error() : "";
} catch (const std::exception&) {
  return "";  // An agent without free descriptors must still report the exit.
}

}  // namespace

CLI::App* add_worker_command(CLI::App& app, const std::string& name, int& exit_status, std::function<int()> run_rank) {
  CLI::App* const command = app.add_subcommand(name)->group("");
  auto filter_path = std::make_shared<std::string>();
  command->add_option(kFilterOption, *filter_path);
  return command->callback([filter_path, run_rank = std::move(run_rank), &exit_status] {
    ::prctl(PR_SET_NAME, "rankscan");  // The kernel has named the process after a descriptor number.
    try {
      exit_status = run_rank();
    } catch (const std::exception& error) {
      if (is_first_report(*filter_path, error.what())) print_error(error);
      exit_status = get_exit_status(error);
    }
  });
}

std::size_t count_stage_descriptors(const job::LaunchOptions& options) {
  constexpr std::size_t kFixedCount = 96;
  constexpr std::size_t kCountPerCore = 6;
  constexpr std::size_t kCountPerHost = 8;
  constexpr int kMaxCountedHostCount = 64;  // Further connections replace idle ones.
  return kFixedCount + kCountPerCore * launcher::count_host_cores(options) +
         kCountPerHost * std::min(options.get_host_count() - 1, kMaxCountedHostCount);
}

int launch_workers(job::LaunchOptions options, const std::string& name, std::vector<std::string> arguments,
                   const agent::JobExtensions& extensions) {
  const apps::WorkerMemory filter(sizeof(WorkerReports));
  arguments.insert(arguments.begin(), {std::filesystem::read_symlink(kRunningExecutable), name,
                                       fmt::format("{}={}", kFilterOption, filter.get_path())});
  options.is_output_labelled = false;
  options.identity.parameters.insert(options.identity.parameters.begin(), {"the program", "rankscan " + name});
  // The installed file may be replaced before a rank restarts. Valgrind emulates open() of this link, but not execve().
  const FileDescriptor executable(
      check_system_call(::open(kRunningExecutable, O_PATH | O_CLOEXEC), "open the running executable"));
  agent::JobExtensions worker_extensions = extensions;
  worker_extensions.read_error = std::bind_front(read_unprinted_error, filter.get_path(), extensions.read_error);
  // getpid() names another process if /proc belongs to an outer PID namespace.
  worker_extensions.executable = std::filesystem::canonical("/proc/self") / "fd" / std::to_string(executable.get());
  return launcher::run_launcher(options, arguments, worker_extensions);
}

void watch_preparation(launcher::StallWatchdog& watchdog, const std::vector<std::string>& input_paths) {
  watchdog.start_watching("an access to this host's input or output before the job");
  watchdog.stop_watching_for_streams(input_paths);
}

}  // namespace rankscan::cli
