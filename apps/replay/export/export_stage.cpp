#include "replay/export/export_stage.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <mutex>
#include <set>

#include "base/field_codec.hpp"
#include "replay/export/export_directory.hpp"
#include "replay/export/file_exporter.hpp"
#include "replay/hash.hpp"
#include "replay/input/input_error.hpp"
#include "system/diagnostic.hpp"
#include "system/random_id.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

std::uint64_t get_process_token() {
  static const std::uint64_t token = generate_random_id();
  return token;
}

// Inside a loop, a recovery repeats export_records with the summaries of the finished tasks. They therefore have all
// that the commit needs.
struct TaskSummary {
  ExportedFile file{};
  std::string staged_path{};   // Empty if an earlier job's file is intact.
  bool is_unreadable = false;  // There is no file, and another host must try its copy of the output.
  std::uint64_t process_token = get_process_token();

  static auto get_fields(auto& self) {
    return std::tie(self.file, self.staged_path, self.is_unreadable, self.process_token);
  }
};

template <typename Value>
Value decode_summary(const TaskResult& result) {
  Value value;
  if (!FieldReader(result.summary).read(value)) throw InputError("the summary of an export task is malformed");
  return value;
}

// Returns nullopt if a file is missing.
std::optional<std::vector<ExportedFile>> collect_files(std::span<const TaskResult> results) {
  std::vector<ExportedFile> files;
  for (const TaskResult& result : results) {
    auto summary = decode_summary<TaskSummary>(result);
    if (summary.is_unreadable) return std::nullopt;
    files.push_back(std::move(summary.file));
  }
  return files;
}

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

// This host's output, opened at its first use.
class HostOutput {
 public:
  explicit HostOutput(const ExportOptions& options) : options_(options) {}

  // Returns null if it cannot be opened.
  const SavedOutput* try_open() {
    std::call_once(open_flag_, [this] {
      try {
        output_ = options_.open_output();
      } catch (const std::runtime_error& error) {
        error_ = error.what();
      }
    });
    return output_ ? &*output_ : nullptr;
  }
  const SavedOutput& open() {
    const SavedOutput* const output = try_open();
    if (output == nullptr) throw UnreadableOutput(error_);
    return *output;
  }
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  const ExportOptions& options_;
  std::once_flag open_flag_;
  std::optional<SavedOutput> output_;
  std::string error_;
};

// What the process that runs a host's tasks does. The other ranks call none of its methods.
class HostExport {
 public:
  HostExport(const ExportOptions& options, const ExportPlan& plan, HostOutput& output, bool is_only_host)
      : options_(options), plan_(plan), output_(output), is_only_host_(is_only_host) {}

  void remove_staged_files() {
    std::error_code error;
    for (const fs::path& path : staged_paths_) fs::remove(path, error);
  }

  // Prepares the next round.
  void adopt_results(std::span<const TaskResult> results) {
    for (std::size_t index = 0; index < results.size(); ++index) {
      auto summary = decode_summary<TaskSummary>(results[index]);
      if (summary.process_token != get_process_token()) continue;
      if (summary.is_unreadable) {
        unreadable_indices_.insert(index);
      } else {
        intact_files_[index] = std::move(summary);
      }
    }
  }

  TaskLocality get_locality(std::size_t index) {
    std::call_once(open_flag_, [this] { open_directory(); });
    const std::scoped_lock lock(mutex_);
    if (intact_files_.contains(index)) return TaskLocality::kPreferred;
    if (is_only_host_) return TaskLocality::kAvailable;
    const SavedOutput* const output = output_.try_open();
    const OutputRange& range = plan_.files[index].range;
    // A range without partitions was planned on a host that has all output.
    const bool has_range = output != nullptr && !unreadable_indices_.contains(index) &&
                           std::ranges::all_of(range.partition_count != 0 ? std::span(&range, 1) : list_all_ranges(),
                                               std::bind_front(&SavedOutput::contains_range, output));
    return has_range ? TaskLocality::kAvailable : TaskLocality::kUnavailable;
  }

  // A task whose copy of the output is unreadable fails the stage only in the round of its last copy.
  std::vector<std::byte> run_task(const TaskContext& context, std::uint64_t round) {
    const std::size_t index = context.task_index;
    try {
      std::optional<TaskSummary> summary = find_intact_file(index);
      if (!summary) summary = write_file(context);
      summary->file.host = get_host_name();
      summary->file.directory = fs::absolute(options_.directory);
      summary->file.directory_id = directory_id_;
      return encode_fields(*summary);
    } catch (const UnreadableOutput& error) {
      if (is_only_host_ || round + 1 >= plan_.files[index].copy_count) throw;
      std::call_once(warning_flag_, print_diagnostic, fmt::format("warning: {}; exporting another copy", error.what()));
      return encode_fields(TaskSummary{.is_unreadable = true});
    }
  }

  // Afterwards this host's directory has no file that the results assign to another.
  void publish_files(std::span<const TaskResult> results) {
    const std::optional<std::vector<ExportedFile>> files = collect_files(results);
    if (!files) return;
    RecordTotals totals;
    std::set<std::string> listed_names;
    for (std::size_t index = 0; index < files->size(); ++index) {
      totals += (*files)[index].totals;
      if ((*files)[index].directory_id == directory_id_) listed_names.insert(get_file_name(index));
    }
    if (!options_.content.is_local) check_totals(plan_.run, totals);
    directory_.remove_obsolete_files(format_marker(plan_, options_.content, *files),
                                     [&](const std::string& name) { return listed_names.contains(name); });
    for (std::size_t index = 0; index < results.size(); ++index) {
      const auto summary = decode_summary<TaskSummary>(results[index]);
      if (summary.process_token != get_process_token()) continue;
      const fs::path path = directory_.get_path(get_file_name(index));
      // An earlier call may have renamed it. A missing file must fail this stage, before any host writes the marker.
      if (fs::exists(summary.staged_path) || !fs::exists(path)) fs::rename(summary.staged_path, path);
    }
    directory_.sync();
  }

 private:
  [[nodiscard]] std::string get_file_name(std::size_t index) const {
    return format_file_name(plan_, options_.content.format, index);
  }

  void open_directory() {
    if (options_.encoder_version != plan_.encoder_version) {
      throw InputError(fmt::format("{} exports with {}, but another host with {}; all hosts need the same version",
                                   get_host_name(), options_.encoder_version, plan_.encoder_version));
    }
    directory_id_ = directory_.open_staging(plan_.export_id);
    const std::map<std::string, ExportedFile> files = parse_marker_files(directory_.read_marker().value_or(""));
    for (std::size_t index = 0; index < plan_.files.size() && !files.empty(); ++index) {
      const auto entry = files.find(get_file_name(index));
      if (entry == files.end() || !fs::exists(directory_.get_path(entry->first))) continue;
      intact_files_.emplace(index, TaskSummary{entry->second});
    }
  }

  std::span<const OutputRange> list_all_ranges() {
    const SavedOutput& output = output_.open();
    if (all_ranges_.empty() && output.has_commit_record()) {
      for (const StoredOutputRange& stored : output.divide_output(UINT64_MAX)) all_ranges_.push_back(stored.range);
    }
    return all_ranges_;
  }

  // One that an earlier job has committed, or that this process has written in an earlier round.
  std::optional<TaskSummary> find_intact_file(std::size_t index) {
    std::optional<TaskSummary> summary;
    {
      const std::scoped_lock lock(mutex_);
      if (auto node = intact_files_.extract(index)) summary = std::move(node.mapped());
    }
    if (!summary) return std::nullopt;
    const bool is_staged = !summary->staged_path.empty();
    const fs::path path = is_staged ? fs::path(summary->staged_path) : directory_.get_path(get_file_name(index));
    return is_file_intact(path, summary->file) ? summary : std::nullopt;
  }

  TaskSummary write_file(const TaskContext& context) {
    const fs::path path = directory_.make_staged_path();
    std::unique_ptr<FileExporter> exporter;
    {
      const std::scoped_lock lock(mutex_);
      staged_paths_.push_back(path);
      exporter = std::move(exporters_[context.thread_index]);
    }
    if (!exporter) exporter = std::make_unique<FileExporter>(plan_, options_.content);
    TaskSummary summary{exporter->write_file(output_.open(), plan_.files[context.task_index], path, context.stop_token),
                        path};
    const std::scoped_lock lock(mutex_);
    exporters_[context.thread_index] = std::move(exporter);
    return summary;
  }

  const ExportOptions& options_;
  const ExportPlan& plan_;
  HostOutput& output_;
  bool is_only_host_;
  ExportDirectory directory_{options_.directory, plan_.job_id};
  std::once_flag open_flag_;
  std::once_flag warning_flag_;
  std::uint64_t directory_id_ = 0;

  std::mutex mutex_;                                 // For the members below. The first two are by task.
  std::map<std::size_t, TaskSummary> intact_files_;  // Until their tasks have checked them.
  std::set<std::size_t> unreadable_indices_;
  std::vector<OutputRange> all_ranges_;
  std::vector<fs::path> staged_paths_;
  std::map<std::size_t, std::unique_ptr<FileExporter>> exporters_;  // Idle ones, by thread.
};

TaskOptions make_task_options(const ExportOptions& options, std::string stage) {
  return {.stage = std::move(stage),
          .identity = {{"export's content", fmt::format("{:016x}", hash_bytes(encode_fields(options.content)))}},
          .is_stop_requested = options.is_stop_requested,
          .on_progress = options.on_progress,
          .on_statistics = options.on_statistics};
}

// Only a host with an output directory knows where the ranges are stored.
template <typename Value>
Value run_on_output(Communicator& communicator, const ExportOptions& options, HostOutput& output,
                    const std::string& purpose, const std::function<Value(const SavedOutput&)>& function) {
  TaskOptions task_options = make_task_options(options, "export plan");
  task_options.identity.emplace_back("purpose", purpose);
  task_options.get_locality = [&output, is_only_host = communicator.get_host_count() == 1](std::size_t /*index*/) {
    if (is_only_host || output.try_open() != nullptr) return TaskLocality::kAvailable;
    print_diagnostic("warning: this host exports nothing: " + output.get_error());
    return TaskLocality::kUnavailable;
  };
  const auto run_task = [&](const TaskContext& /*context*/) { return encode_fields(function(output.open())); };
  const std::array tasks{Task{"the committed output"}};
  return decode_summary<Value>(run_tasks(communicator, tasks, run_task, task_options).front());
}

// The plan of an earlier attempt keeps its finished files, so it stays while some host has all input of each file.
ExportPlan run_plan_stages(Communicator& communicator, const ExportOptions& options, HostOutput& output) {
  const bool has_other_hosts = communicator.get_host_count() > 1;
  const auto make_plan = [&](const SavedOutput& saved) {
    try {
      ExportPlan plan = make_export_plan(saved, options.content, options.encoder_version, options.range_bytes);
      plan.attempt_number = options.attempt_number;
      return plan;
    } catch (const Error& error) {
      if (!has_other_hosts || !saved.has_earlier_format()) throw;
      throw InputError(fmt::format(
          "release 0.3 or an earlier one has started this run, so one host must have all its output for an export; "
          "resume without --export, and run 'rankscan records --export' on the directories of all hosts ({})",
          error.what()));
    }
  };
  for (std::uint64_t version = 0;; ++version) {
    auto plan = run_on_output<ExportPlan>(communicator, options, output, fmt::format("plan {}", version), make_plan);
    const auto is_feasible = [&](const SavedOutput& saved) {
      std::vector<OutputRange> ranges(plan.files.size());
      std::ranges::transform(plan.files, ranges.begin(), &ExportFile::range);
      return saved.are_ranges_undivided(ranges);
    };
    const std::string purpose = fmt::format("check {:016x} in attempt {}", plan.job_id, options.attempt_number);
    if (plan.attempt_number == options.attempt_number ||
        run_on_output<bool>(communicator, options, output, purpose, is_feasible)) {
      return plan;
    }
  }
}

std::vector<ExportedFile> run_file_stages(Communicator& communicator, const ExportOptions& options,
                                          const ExportPlan& plan, HostOutput& output) {
  std::vector<Task> tasks;
  for (const ExportFile& file : plan.files) {
    const OutputRange& range = file.range;
    tasks.push_back({fmt::format("the output of steps {} to {} of partition {} and others", range.first_step,
                                 range.end_step - 1, range.partitions.empty() ? 0 : range.partitions.front()),
                     (range.end_step - range.first_step) * std::max<std::size_t>(range.partitions.size(), 1)});
  }
  HostExport host(options, plan, output, communicator.get_host_count() == 1);
  for (std::uint64_t round = 0;; ++round) {
    TaskOptions task_options = make_task_options(options, "export");
    task_options.identity.emplace_back("export's round", fmt::format("{} of {:016x}", round, plan.job_id));
    task_options.get_locality = std::bind_front(&HostExport::get_locality, &host);
    task_options.has_local_effects = true;
    task_options.threads_per_core = 2;
    task_options.repeats_slow_tasks = true;
    task_options.commit_results = std::bind_front(&HostExport::publish_files, &host);
    const auto run_task = [&](const TaskContext& context) { return host.run_task(context, round); };
    try {
      const std::vector<TaskResult> results = run_tasks(communicator, tasks, run_task, task_options);
      if (auto files = collect_files(results)) return std::move(*files);
      host.adopt_results(results);
    } catch (const Error& error) {
      // This is the code of a failed task or commit. After other failures, a repeated call needs the files.
      if (error.status().code() == StatusCode::kInvalidArgument) host.remove_staged_files();
      throw;
    }
  }
}

}  // namespace

void check_export(const fs::path& directory, const fs::path& output_directory, bool is_resumed) {
  const auto resolve_path = [](const fs::path& path) { return fs::weakly_canonical(fs::absolute(path)) / ""; };
  if (resolve_path(output_directory).native().starts_with(resolve_path(directory).native())) {
    throw InputError(
        fmt::format("the export directory {} must not be or contain the output directory", directory.string()));
  }
  check_export_directory(directory, is_resumed);
}

ExportSummary export_records(Communicator& communicator, const ExportOptions& options) {
  HostOutput output(options);
  const ExportPlan plan = run_plan_stages(communicator, options, output);
  const std::vector<ExportedFile> files = run_file_stages(communicator, options, plan, output);
  // Every listed file now has its name, durably.
  TaskOptions task_options = make_task_options(options, "export marker");
  task_options.commit_results = [&](std::span<const TaskResult> /*results*/) {
    const ExportDirectory directory(options.directory, plan.job_id);
    directory.commit_marker(format_marker(plan, options.content, files), [&](std::uint64_t directory_id) {
      for (std::size_t index = 0; index < files.size(); ++index) {
        const fs::path path = directory.get_path(format_file_name(plan, options.content.format, index));
        if (files[index].directory_id != directory_id || fs::file_size(path) == files[index].byte_count) continue;
        throw InputError(fmt::format("{} has changed during the export", path.string()));
      }
    });
  };
  run_tasks(
      communicator, {}, [](const TaskContext& /*context*/) { return std::vector<std::byte>(); }, task_options);
  ExportSummary summary{files.size()};
  for (const ExportedFile& file : files) {
    summary.row_count += file.row_count;
    summary.byte_count += file.byte_count;
  }
  return summary;
}

}  // namespace rankscan::replay
