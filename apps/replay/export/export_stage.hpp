// Exports committed output as Parquet or CSV files, on all hosts of a job; see docs/reference/output-directory.md.
#pragma once

#include <filesystem>
#include <functional>

#include "rankscan/tasks.hpp"
#include "replay/export/early_export.hpp"
#include "replay/export/export_plan.hpp"

namespace rankscan::replay {

struct ExportOptions {
  // Opens this host's output directories. Only the process that runs this host's tasks calls it. If it throws on some
  // hosts, the others write the files.
  std::function<SavedOutput()> open_output;
  std::filesystem::path directory;  // Local to each host, or shared.
  ExportContent content{};
  std::string encoder_version = get_encoder_version(content.format);  // Of this host.
  std::uint64_t range_bytes = kDefaultRangeBytes;
  std::function<bool()> is_stop_requested{};  // As in TaskOptions, like the next two.
  std::function<void(const StageProgress&)> on_progress{};
  std::function<void(const StageStatistics&)> on_statistics{};
  // In a loop's on_finish, the communicator's recovery count: each recovery there can move copies of the output.
  std::uint64_t attempt_number = 0;
  // Called on all ranks before the export fails for output without a readable copy. It may throw a RecoveryRequest.
  std::function<void(const std::string& error)> on_lost_output{};
  // Collective: what the marker also vouches for. It is called again if files are lost and written again.
  std::function<void()> before_marker{};
  // Called in the process that runs this host's tasks, before that writes the marker.
  std::function<void(const std::string& marker)> on_marker{};
  // Likewise, with whether another host with ranks has the same directory.
  std::function<void(bool is_shared)> on_directory_probed{};
  EarlyExport* early_export = nullptr;  // Null on all ranks or on none.
};

struct ExportSummary {
  std::uint64_t file_count = 0;
  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t export_id = 0;  // As in ExportPlan, like the next.
  std::uint64_t job_id = 0;
  std::uint64_t commit_id = 0;
  std::function<std::string()> make_marker{};  // The marker can be long, and most ranks do not need it.
};

// Throws OptionError if `directory` is or contains `output_directory`.
void check_export_location(const std::filesystem::path& directory, const std::filesystem::path& output_directory);
// For the start of a job. Throws std::runtime_error if `directory` is not
// writable, is `output_directory`, has other files, or has a finished export although the job is no resume.
void check_export(const std::filesystem::path& directory, const std::filesystem::path& output_directory,
                  bool is_resumed);

// Collective and idempotent: it keeps the intact files of an earlier marker. Its stages are "export plan", "export",
// "export marker" and "export check". Throws Error.
ExportSummary export_records(Communicator& communicator, const ExportOptions& options);

}  // namespace rankscan::replay
