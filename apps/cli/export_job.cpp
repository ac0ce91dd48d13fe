#include "cli/export_job.hpp"

#include <fmt/core.h>

#include <cstdlib>
#include <filesystem>
#include <stdexcept>

#include "cli/replay_extensions.hpp"
#include "launcher/launcher.hpp"
#include "launcher/stall_watchdog.hpp"
#include "replay/worker/launcher_export.hpp"

namespace rankscan::cli {
namespace {

constexpr const char* kMonitorVariable = "RANKSCAN_EXPORT_MONITOR";

// Returns an empty string unless the arguments show it. A wrapper may change the working directory.
std::string find_export_directory(const std::vector<std::string>& arguments) {
  constexpr std::string_view kPrefix = "--export=";
  const auto command = std::ranges::find(arguments, "records");
  std::string directory;
  for (auto word = command; word != arguments.end(); ++word) {
    if (*word == "--export" && word + 1 != arguments.end()) directory = word[1];
    if (word->starts_with(kPrefix)) directory = word->substr(kPrefix.size());
  }
  const bool has_wrapper = command - arguments.begin() != 1;
  return has_wrapper && std::filesystem::path(directory).is_relative() ? "" : directory;
}

}  // namespace

int launch_program(const job::LaunchOptions& options, const std::vector<std::string>& arguments) {
  ::unsetenv(kMonitorVariable);  // That of an enclosing job.
  if (options.node_count == 0) return launcher::run_launcher(options, arguments);
  const replay::ReplayMonitor monitor(0);
  ::setenv(kMonitorVariable, monitor.get_path().c_str(), 1);
  const std::string directory = find_export_directory(arguments);
  const replay::ReplayConfig config{.export_directory = directory};
  launcher::StallWatchdog watchdog(config.io_timeout_ns, "the I/O timeout");
  if (!directory.empty()) watchdog.start_watching("an access to " + directory);
  const replay::LauncherExport launcher_export(config);
  watchdog.stop_watching();
  const int exit_status = launcher::run_launcher(options, arguments, make_summary_extensions(monitor.get_path()));
  const std::optional<replay::ResultSummary> summary = monitor.read_summary();
  if (exit_status != EXIT_SUCCESS || !summary || monitor.get_progress().audit_id == summary->marker.get_audit_id()) {
    return exit_status;
  }
  try {
    if (directory.empty()) {
      throw std::runtime_error(
          "this host had no ranks at its end, and its export directory may have the marker of an earlier job; use that "
          "of a host with ranks, or give `rankscan run` the arguments `records ... --export` with an absolute path");
    }
    launcher_export.complete_marker(summary->marker, monitor.get_progress());
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("the job is complete, but {}", error.what()));
  }
  return exit_status;
}

std::unique_ptr<replay::ReplayMonitor> open_export_monitor() {
  const char* const path = std::getenv(kMonitorVariable);
  return path == nullptr ? nullptr : std::make_unique<replay::ReplayMonitor>(std::string(path));
}

}  // namespace rankscan::cli
