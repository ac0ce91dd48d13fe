#include "replay/export/export_stage.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/field_codec.hpp"
#include "rankscan/builtin_operators.hpp"
#include "replay/export/host_export.hpp"
#include "replay/export/plan_stages.hpp"
#include "replay/input/option_error.hpp"
#include "system/diagnostic.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

// Of files that are lost after they were written.
constexpr std::uint64_t kMaxRepairCount = 8;
// After so many repairs, a directory that is missing again counts as failed, like a stale mount.
constexpr std::uint64_t kMaxLostDirectoryCount = 3;

// Returns nullopt if a host has lost its directory, or a file that cannot be written is missing.
std::optional<std::vector<ExportedFile>> run_file_stages(Communicator& communicator, const ExportOptions& options,
                                                         const ExportPlan& plan, HostExport& host) {
  const std::vector<Task> tasks = list_file_tasks(plan);
  std::map<std::size_t, std::uint64_t> unreadable_copy_counts;  // By task, in this attempt.
  const auto record_read_error = [&](std::size_t index, const ExportTaskSummary& summary) {
    if (summary.attempt_number != options.attempt_number) return;
    if (++unreadable_copy_counts[index] < plan.files[index].copy_count && communicator.get_host_count() > 1) return;
    if (options.on_lost_output) options.on_lost_output(summary.read_error);
    throw Error(StatusCode::kInvalidArgument, summary.read_error);
  };
  for (std::uint64_t round = 0;; ++round) {
    TaskOptions task_options = make_task_options(options, "export");
    task_options.identity.emplace_back("export's round", fmt::format("{} of {:016x}", round, plan.job_id));
    task_options.get_locality = std::bind_front(&HostExport::get_locality, &host);
    task_options.has_local_effects = true;
    task_options.threads_per_core = 2;
    task_options.repeats_slow_tasks = true;
    task_options.commit_results = std::bind_front(&HostExport::publish_files, &host);
    const auto run_task = std::bind_front(&HostExport::run_task, &host);
    try {
      const std::vector<TaskResult> results = run_tasks(communicator, tasks, run_task, task_options);
      if (auto files = collect_files(results)) return files;
      for (std::size_t index = 0; index < results.size(); ++index) {
        const ExportTaskSummary summary = decode_task_summary(results[index]);
        if (summary.outcome == ExportTaskSummary::Outcome::kUnreadableOutput) record_read_error(index, summary);
        if (summary.outcome != ExportTaskSummary::Outcome::kLostFiles) continue;
        host.remove_staged_files();
        return std::nullopt;
      }
      host.adopt_results(results);
    } catch (const Error& error) {
      if (plan.has_only_committed_files && error.status().code() == StatusCode::kUnavailable) return std::nullopt;
      // This is the code of a failed task or commit. After other failures, a repeated call needs the files.
      if (error.status().code() == StatusCode::kInvalidArgument) host.remove_staged_files();
      throw;
    }
  }
}

// Calls `function` in the process that runs each host's tasks.
void run_on_each_host(Communicator& communicator, const ExportOptions& options, const ExportPlan& plan,
                      std::string stage, const std::function<void()>& function) {
  TaskOptions task_options = make_task_options(options, std::move(stage));
  task_options.identity.emplace_back("export's job", fmt::format("{:016x}", plan.job_id));
  task_options.commit_results = [&](std::span<const TaskResult> /*results*/) { function(); };
  run_tasks(
      communicator, {}, [](const TaskContext& /*context*/) { return std::vector<std::byte>(); }, task_options);
}

// Whether each file has a process in the job that has just seen it, and no host has lost its directory.
bool are_all_files_present(Communicator& communicator, const ExportPlan& plan, const HostExport& host,
                           const char* purpose) {
  const auto sum_counts = [&] {
    std::array<std::uint64_t, 2> counts{host.get_present_file_count(), host.has_lost_directory() ? 1U : 0U};
    communicator.all_reduce(counts, counts, make_sum_operator<std::uint64_t>()).throw_if_failed();
    return encode_fields(counts[0] == plan.files.size() && counts[1] == 0);
  };
  const StageOptions options{.stage = "export check",
                             .identity = {{"purpose", fmt::format("{} of {:016x}", purpose, plan.job_id)}},
                             .is_relocatable = true};
  return decode_fields<bool>(run_stage(communicator, options, sum_counts)).value();
}

struct MarkerContent {
  ExportPlan plan;
  ExportContent content;
  std::vector<ExportedFile> files{};
  std::string text{};  // Formatted at its first use.
};

// Returns nullopt if files or a marker were lost after they had been written.
std::optional<ExportSummary> try_export(Communicator& communicator, const ExportOptions& options,
                                        std::uint64_t repair_count) {
  HostOutput output(options);
  // Every rank has these lists, so they are not copied.
  const auto content = std::make_shared<MarkerContent>(
      MarkerContent{run_plan_stages(communicator, options, output, repair_count), options.content});
  const ExportPlan& plan = content->plan;
  HostExport host(options, plan, output, communicator.get_host_count() == 1, repair_count < kMaxLostDirectoryCount);
  std::optional<std::vector<ExportedFile>> written_files = run_file_stages(communicator, options, plan, host);
  if (!written_files || !are_all_files_present(communicator, plan, host, "publication")) return std::nullopt;
  const std::vector<ExportedFile>& files = content->files = std::move(*written_files);
  if (options.before_marker) options.before_marker();
  ExportSummary summary{.file_count = files.size(),
                        .export_id = plan.export_id,
                        .job_id = plan.job_id,
                        .commit_id = compute_commit_id(plan, files)};
  for (const ExportedFile& file : files) {
    summary.row_count += file.row_count;
    summary.byte_count += file.byte_count;
  }
  summary.make_marker = [content] {
    if (content->text.empty()) content->text = format_marker(content->plan, content->content, content->files);
    return content->text;
  };
  run_on_each_host(communicator, options, plan, "export marker", [&] {
    const std::string marker = summary.make_marker();
    if (options.on_marker) options.on_marker(marker);
    host.commit_marker(marker, files);
  });
  run_on_each_host(communicator, options, plan, "export check",
                   [&] { host.audit_files(summary.make_marker(), files); });
  if (!are_all_files_present(communicator, plan, host, "audit")) return std::nullopt;
  return summary;
}

}  // namespace

void check_export_location(const fs::path& directory, const fs::path& output_directory) {
  // A later access reports the error of a disk.
  const auto resolve_path = [](const fs::path& path) {
    const WatchedOperation operation("resolve", path);
    std::error_code error;
    const fs::path resolved_path = fs::weakly_canonical(fs::absolute(path), error);
    return (error ? fs::absolute(path).lexically_normal() : resolved_path) / "";
  };
  if (resolve_path(output_directory).native().starts_with(resolve_path(directory).native())) {
    throw OptionError(
        fmt::format("the export directory {} must not be or contain the output directory", directory.string()));
  }
}

void check_export(const fs::path& directory, const fs::path& output_directory, bool is_resumed) {
  check_export_location(directory, output_directory);
  check_export_directory(directory, is_resumed);
}

ExportSummary export_records(Communicator& communicator, const ExportOptions& options) try {
  for (std::uint64_t repair_count = 0; repair_count <= kMaxRepairCount; ++repair_count) {
    if (const std::optional<ExportSummary> summary = try_export(communicator, options, repair_count)) return *summary;
    if (communicator.rank() == 0) print_diagnostic("warning: files of the export were lost; writing them again");
  }
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("files in {} were lost in {} attempts of the export; another program may be removing them",
                          options.directory.string(), kMaxRepairCount + 1));
} catch (const Error& error) {
  // No host has the input of a task.
  if (error.status().code() == StatusCode::kUnavailable && options.on_lost_output)
    options.on_lost_output(error.status().message());
  throw;
}

}  // namespace rankscan::replay
