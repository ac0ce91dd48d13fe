#include "replay/export/plan_stages.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/field_codec.hpp"
#include "replay/export/record_offsets.hpp"
#include "replay/hash.hpp"
#include "replay/input/input_error.hpp"
#include "system/diagnostic.hpp"
#include "system/io_deadline.hpp"
#include "system/path_operations.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

StoredMarker read_stored_marker(const fs::path& path) { return parse_marker(read_export_marker(path).value_or("")); }

// Release 0.4.0 has recorded no plan, so only its own division by bytes keeps or replaces its files.
FileGrid choose_grid(const ExportOptions& options) {
  if (options.early_export == nullptr) return {};
  const WatchedOperation operation("list", options.directory);
  const StoredMarker marker = read_stored_marker(options.directory);
  const bool is_of_release_0_4 = marker.plan_id ? !marker.export_id : has_unrecorded_file(options.directory);
  return is_of_release_0_4 ? FileGrid() : options.early_export->get_grid();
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
  const auto run_task = [&](const TaskContext& /*context*/) {
    if (output.try_open() == nullptr) throw Error(StatusCode::kUnavailable, output.get_error());
    return encode_fields(function(output.open()));
  };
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
ExportPlan agree_on_files(Communicator& communicator, const ExportOptions& options, HostOutput& output,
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

}  // namespace

TaskOptions make_task_options(const ExportOptions& options, std::string stage) {
  return {.stage = std::move(stage),
          .identity = {{"export's content", fmt::format("{:016x}", hash_bytes(encode_fields(options.content)))}},
          .is_stop_requested = options.is_stop_requested,
          .on_progress = options.on_progress,
          .on_statistics = options.on_statistics};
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

ExportPlan run_plan_stages(Communicator& communicator, const ExportOptions& options, HostOutput& output,
                           std::uint64_t repair_count) {
  ExportPlan plan = agree_on_files(communicator, options, output, repair_count);
  if (plan.needs_offsets) run_offset_stage(communicator, options, output, plan);
  return plan;
}

}  // namespace rankscan::replay
