#include "replay/export/export_stage.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/field_codec.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "replay/export/host_export.hpp"
#include "replay/export/record_offsets.hpp"
#include "replay/hash.hpp"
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
// Of attempts in which output is unreadable.
constexpr std::size_t kMaxRestorationCount = 3;

TaskOptions make_task_options(const ExportOptions& options, std::string stage) {
  return {.stage = std::move(stage),
          .identity = {{"export's content", fmt::format("{:016x}", hash_bytes(encode_fields(options.content)))}},
          .is_stop_requested = options.is_stop_requested,
          .on_progress = options.on_progress,
          .on_statistics = options.on_statistics};
}

StoredMarker read_stored_marker(const fs::path& path) { return parse_marker(read_export_marker(path).value_or("")); }

// Release 0.4.0 has recorded no plan, so only its own division by bytes keeps or replaces its files.
FileGrid choose_grid(const ExportOptions& options) {
  if (options.early_export == nullptr) return {};
  const WatchedOperation operation("list", options.directory);
  const StoredMarker marker = read_stored_marker(options.directory);
  const bool is_of_release_0_4 = marker.plan_id ? !marker.export_id : has_unrecorded_file(options.directory);
  return is_of_release_0_4 ? FileGrid() : options.early_export->get_grid();
}

bool has_all_listed_files(const fs::path& path, const StoredMarker& marker) {
  return std::ranges::all_of(marker.files, [&](const auto& entry) {
    return run_file_operation("look for the files in", path, [&] { return fs::exists(path / entry.first); });
  });
}

// Whether this host has the record of its marker's plan, or else all files of that marker.
bool can_keep_committed_files(const fs::path& path) {
  const StoredMarker marker = read_stored_marker(path);
  if (!marker.plan_id) return false;
  return (marker.export_id &&
          !ExportDirectory(path, *marker.export_id, 0).read_plan(*marker.plan_id).value_or("").empty()) ||
         has_all_listed_files(path, marker);
}

// Only a host with an output directory knows where the ranges are stored. One with a committed plan can keep that.
template <typename Value>
Value run_on_output(Communicator& communicator, const ExportOptions& options, HostOutput& output,
                    const std::string& purpose, const std::function<Value(const SavedOutput&)>& function) {
  TaskOptions task_options = make_task_options(options, "export plan");
  task_options.identity.emplace_back("purpose", purpose);
  task_options.get_locality = [&, is_only_host = communicator.get_host_count() == 1](std::size_t /*index*/) {
    if (is_only_host) return TaskLocality::kAvailable;
    if (output.try_open() != nullptr) {
      return can_keep_committed_files(options.directory) ? TaskLocality::kPreferred : TaskLocality::kAvailable;
    }
    print_diagnostic("warning: this host exports nothing: " + output.get_error());
    return TaskLocality::kUnavailable;
  };
  const auto run_task = [&](const TaskContext& /*context*/) { return encode_fields(function(output.open())); };
  const std::array tasks{Task{"the committed output"}};
  return decode_fields<Value>(run_tasks(communicator, tasks, run_task, task_options).front().summary).value();
}

// Whether some host has all input of each file.
bool is_plan_feasible(const ExportPlan& plan, const SavedOutput& output) {
  std::vector<OutputRange> ranges(plan.files.size());
  std::ranges::transform(plan.files, ranges.begin(), &ExportFile::range);
  return output.are_ranges_undivided(ranges);
}

// Hosts divide the output differently. Another division would replace all committed files, and any gathered copies.
ExportPlan prefer_committed_plan(ExportPlan plan, const ExportOptions& options, const SavedOutput& output,
                                 bool may_keep_unplanned_files) {
  const StoredMarker marker = read_stored_marker(options.directory);
  if (options.content.is_local || plan.files.front().first_offset ||
      marker.plan_id.value_or(plan.plan_id) == plan.plan_id)
    return plan;
  const std::string record =
      ExportDirectory(options.directory, plan.export_id, plan.job_id).read_plan(marker.plan_id.value()).value_or("");
  ExportPlan committed = plan;
  if (std::optional files = decode_fields<std::vector<ExportFile>>(std::as_bytes(std::span(record)))) {
    committed.files = std::move(*files);
    committed.plan_id = compute_plan_id(committed);
    if (committed.plan_id == marker.plan_id && !committed.files.front().first_offset &&
        is_plan_feasible(committed, output))
      return committed;
  }
  const bool has_equal_records = plan.run.totals || (plan.content_hash && plan.content_hash == marker.content_hash);
  if (!may_keep_unplanned_files || !has_equal_records || !has_all_listed_files(options.directory, marker)) return plan;
  committed.files.assign(marker.files.size(), {.range = {.end_step = 0}});
  committed.plan_id = marker.plan_id.value();
  committed.needs_offsets = false;
  committed.has_only_committed_files = true;
  return committed;
}

// The plan of an earlier attempt keeps its finished files, so it stays while some host has all input of each file.
ExportPlan run_plan_stages(Communicator& communicator, const ExportOptions& options, HostOutput& output,
                           std::uint64_t repair_count) {
  const bool has_other_hosts = communicator.get_host_count() > 1;
  const auto make_plan = [&](const SavedOutput& saved) {
    try {
      ExportPlan plan =
          make_export_plan(saved, options.content, options.encoder_version, options.range_bytes, choose_grid(options));
      plan.attempt_number = options.attempt_number;
      return prefer_committed_plan(std::move(plan), options, saved, has_other_hosts && repair_count == 0);
    } catch (const Error& error) {
      if (!has_other_hosts || saved.has_commit_record()) throw;
      throw InputError(fmt::format(
          "release 0.3 or an earlier one has finished this run, so one host must have all its output for an export; "
          "resume it, or run 'rankscan records --export' on the directories of all hosts ({})",
          error.what()));
    }
  };
  for (std::uint64_t version = 0;; ++version) {
    auto plan = run_on_output<ExportPlan>(communicator, options, output,
                                          fmt::format("plan {} after {} repairs", version, repair_count), make_plan);
    const auto is_feasible = [&](const SavedOutput& saved) { return is_plan_feasible(plan, saved); };
    const std::string purpose = fmt::format("check {:016x} in attempt {}", plan.job_id, options.attempt_number);
    if (plan.attempt_number == options.attempt_number ||
        run_on_output<bool>(communicator, options, output, purpose, is_feasible)) {
      return plan;
    }
  }
}

std::vector<Task> list_file_tasks(const ExportPlan& plan) {
  std::vector<Task> tasks;
  for (const ExportFile& file : plan.files) {
    const OutputRange& range = file.range;
    tasks.push_back({fmt::format("the output of steps {} to {} of partition {} and others", range.first_step,
                                 range.end_step - 1, range.partitions.empty() ? 0 : range.partitions.front()),
                     (range.end_step - range.first_step) * std::max<std::size_t>(range.partitions.size(), 1)});
  }
  return tasks;
}

void run_offset_stage(Communicator& communicator, const ExportOptions& options, HostOutput& output, ExportPlan& plan) {
  TaskOptions task_options = make_task_options(options, "export plan");
  task_options.identity.emplace_back("purpose", fmt::format("offsets of {:016x}", plan.job_id));
  task_options.get_locality = [&](std::size_t index) {
    const SavedOutput* const saved = output.try_open();
    const bool has_range = saved != nullptr && saved->contains_range(plan.files[index].range);
    return has_range ? TaskLocality::kAvailable : TaskLocality::kUnavailable;
  };
  const auto count_records = [&](const TaskContext& context) {
    return encode_fields(count_segment_records(output.open(), plan.run, plan.files[context.task_index].range));
  };
  const std::vector<TaskResult> results = run_tasks(communicator, list_file_tasks(plan), count_records, task_options);
  for (std::size_t index = 0; index < results.size(); ++index)
    plan.files[index].segment_offsets = decode_fields<std::vector<std::uint64_t>>(results[index].summary).value();
  convert_counts_to_offsets(plan.files);
}

// The copies of the output that the tasks could not read. Equal on all ranks.
class ReadFailures {
 public:
  ReadFailures(const ExportOptions& options, const ExportPlan& plan, bool is_only_host)
      : options_(options), plan_(plan), is_only_host_(is_only_host) {}

  // Throws if the task has no further copy: a RecoveryRequest if that can restore one, and otherwise an Error.
  void add_failure(std::size_t task_index, const ExportTaskSummary& summary) {
    attempt_numbers_.insert(summary.attempt_number);
    if (summary.attempt_number != options_.attempt_number) return;
    if (++counts_[task_index] < plan_.files[task_index].copy_count && !is_only_host_) return;
    if (options_.can_restore_output && attempt_numbers_.size() <= kMaxRestorationCount)
      throw RecoveryRequest(summary.read_error);
    throw Error(StatusCode::kInvalidArgument, summary.read_error);
  }

 private:
  const ExportOptions& options_;
  const ExportPlan& plan_;
  bool is_only_host_;
  std::map<std::size_t, std::uint64_t> counts_;  // By task, in this attempt.
  std::set<std::uint64_t> attempt_numbers_;
};

// Returns nullopt if a host has lost its directory, or a file that cannot be written is missing.
std::optional<std::vector<ExportedFile>> run_file_stages(Communicator& communicator, const ExportOptions& options,
                                                         const ExportPlan& plan, HostExport& host) {
  const std::vector<Task> tasks = list_file_tasks(plan);
  ReadFailures read_failures(options, plan, communicator.get_host_count() == 1);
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
        if (summary.outcome == ExportTaskSummary::Outcome::kUnreadableOutput) read_failures.add_failure(index, summary);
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
  if (content->plan.needs_offsets) run_offset_stage(communicator, options, output, content->plan);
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

ExportSummary export_records(Communicator& communicator, const ExportOptions& options) {
  for (std::uint64_t repair_count = 0; repair_count <= kMaxRepairCount; ++repair_count) {
    if (const std::optional<ExportSummary> summary = try_export(communicator, options, repair_count)) return *summary;
    if (communicator.rank() == 0) print_diagnostic("warning: files of the export were lost; writing them again");
  }
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("files in {} were lost in {} attempts of the export; another program may be removing them",
                          options.directory.string(), kMaxRepairCount + 1));
}

}  // namespace rankscan::replay
