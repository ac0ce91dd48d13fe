#include "replay/export/host_export.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/field_codec.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/parquet_helper.hpp"
#include "replay/input/staged_file.hpp"
#include "system/diagnostic.hpp"
#include "system/host_error.hpp"
#include "system/io_deadline.hpp"
#include "system/path_operations.hpp"
#include "system/process_info.hpp"
#include "system/random_id.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

std::uint64_t get_process_token() {
  static const std::uint64_t token = generate_random_id();
  return token;
}

using Outcome = ExportTaskSummary::Outcome;

bool are_different(std::optional<std::uint64_t> first_hash, std::optional<std::uint64_t> second_hash) {
  return first_hash && second_hash && first_hash != second_hash;
}

// Release 0.4.0 has given fewer columns to an export without records, and has not escaped a formula that follows a line
// break in a CSV field. Its other files have the bytes that this release writes.
bool may_differ_since_release_0_4(const fs::path& path, const ExportedFile& file, ExportFormat format) {
  if (file.totals.record_count == 0) return true;
  if (format != ExportFormat::kCsv) return false;
  File stream = File::open_for_reading(path);
  std::vector<std::byte> buffer(kBatchBytes);
  std::uint64_t line_count = 0;
  while (const std::size_t byte_count = stream.read_next(buffer)) {
    const Bytes bytes = Bytes(buffer).first(byte_count);
    if (std::ranges::count(bytes, std::byte{'\r'}) != 0) return true;
    line_count += std::ranges::count(bytes, std::byte{'\n'});
  }
  return line_count != file.row_count + 1;
}

}  // namespace

ExportTaskSummary decode_task_summary(const TaskResult& result) {
  std::optional summary = decode_fields<ExportTaskSummary>(result.summary);
  if (!summary) throw InputError("the summary of an export task is malformed");
  return std::move(*summary);
}

std::optional<std::vector<ExportedFile>> collect_files(std::span<const TaskResult> results) {
  std::vector<ExportedFile> files;
  for (const TaskResult& result : results) {
    ExportTaskSummary summary = decode_task_summary(result);
    if (summary.outcome != Outcome::kHasFile) return std::nullopt;
    files.push_back(std::move(summary.file));
  }
  return files;
}

const SavedOutput* HostOutput::try_open() {
  std::call_once(open_flag_, [this] {
    try {
      const std::string name = "the output directory";
      const WatchedOperation operation("open", name);
      SavedOutput output = options_.open_output();
      // A read error hides the commit record, and the run would then be taken for one of release 0.3.
      output_ = output.has_commit_record() ? std::move(output) : options_.open_output();
    } catch (const std::exception& error) {
      error_ = error.what();
    }
  });
  return output_ ? &*output_ : nullptr;
}

const SavedOutput& HostOutput::open() {
  const SavedOutput* const output = try_open();
  if (output == nullptr) throw UnreadableOutput(error_);
  return *output;
}

// A paused process must not create a directory that a script has moved after the job's end. So one that disappears is
// only recorded, and all hosts repeat the export.
void HostExport::access_directory(const std::function<void()>& access) try {
  const WatchedOperation operation("access", options_.directory);
  if (!has_lost_directory_) access();
} catch (const HostError&) {
  throw;
} catch (const std::system_error& error) {
  if (!is_missing_file_error(error.code())) throw;
  if (!may_lose_directory_) throw HostError(error.code().value(), error.what());
  has_lost_directory_ = true;
}

void HostExport::open_directory() {
  if (options_.encoder_version != plan_.encoder_version) {
    throw InputError(fmt::format("{} exports with {}, but another host with {}; all hosts need the same version",
                                 get_host_name(), options_.encoder_version, plan_.encoder_version));
  }
  if (const SavedOutput* const output = output_.try_open();
      output != nullptr &&
      (compute_export_id(*output, options_.content, plan_.files) != plan_.export_id ||
       (plan_.content_hash && are_different(output->compute_content_hash(), plan_.content_hash)))) {
    throw InputError(
        fmt::format("the hosts' output directories belong to different runs: that of {}, with the run_id {:016x}, has "
                    "other records than that of the planning host",
                    get_host_name(), output->get_run_id()));
  }
  if (options_.early_export != nullptr) {
    const SavedOutput* const output = output_.try_open();
    options_.early_export->select_files(plan_, output != nullptr ? output->get_run_id() : 0);
  }
  directory_.open_staging();
  const StoredMarker marker = parse_marker(directory_.read_marker().value_or(""));
  if (marker.plan_id) {
    const bool has_other_totals =
        !options_.content.is_local && plan_.run.totals.value_or(marker.totals) != marker.totals;
    if (has_other_totals || are_different(marker.content_hash, plan_.content_hash))
      throw_other_export(options_.directory);
    directory_.record_plan(*marker.plan_id, "");
    directory_.record_earlier_publications(marker);
  }
  const std::vector<std::byte> planned_files =
      plan_.has_only_committed_files ? std::vector<std::byte>() : encode_fields(plan_.files);
  directory_.record_plan(plan_.plan_id, {reinterpret_cast<const char*>(planned_files.data()), planned_files.size()});
  staged_paths_.push_back(directory_.create_probe(get_process_token()));
  const auto is_present = [this](const auto& entry) { return path_exists(directory_.get_path(entry.first)); };
  had_all_files_ = marker.files.size() > 1 && std::ranges::all_of(marker.files, is_present);
  const bool has_equal_records = plan_.run.totals || (marker.content_hash && marker.content_hash == plan_.content_hash);
  if (marker.plan_id != plan_.plan_id || !has_equal_records) return;
  is_from_release_0_4_ = !marker.export_id;
  for (std::size_t index = 0; index < plan_.files.size(); ++index) {
    const auto entry = marker.files.find(get_file_name(index));
    if (entry != marker.files.end() && is_present(*entry)) intact_files_.emplace(index, TaskSummary{entry->second});
  }
}

TaskLocality HostExport::get_locality(std::size_t index) {
  if (!is_open_) access_directory([this] { open_directory(); });
  is_open_ = true;
  const std::scoped_lock lock(mutex_);
  const OutputRange& range = plan_.files[index].range;
  if (intact_files_.contains(index) || (options_.early_export != nullptr && options_.early_export->has_file(range)))
    return TaskLocality::kPreferred;
  if (is_only_host_) return TaskLocality::kAvailable;
  if (plan_.has_only_committed_files) return TaskLocality::kUnavailable;
  const SavedOutput* const output = output_.try_open();
  // A range without partitions was planned on a host that has all output.
  const bool has_range = output != nullptr && !unreadable_indices_.contains(index) &&
                         std::ranges::all_of(range.partition_count != 0 ? std::span(&range, 1) : list_all_ranges(),
                                             std::bind_front(&SavedOutput::contains_range, output));
  return has_range ? TaskLocality::kAvailable : TaskLocality::kUnavailable;
}

std::span<const OutputRange> HostExport::list_all_ranges() {
  const SavedOutput& output = output_.open();
  if (all_ranges_.empty() && output.has_commit_record()) {
    for (const StoredOutputRange& stored : output.divide_output(UINT64_MAX)) all_ranges_.push_back(stored.range);
  }
  return all_ranges_;
}

std::vector<std::byte> HostExport::run_task(const TaskContext& context) try {
  std::optional<TaskSummary> summary;
  access_directory([&] {
    summary = find_intact_file(context.task_index);
    if (!summary && !plan_.has_only_committed_files) summary = write_file(context);
  });
  return encode_summary(std::move(summary).value_or(TaskSummary{.outcome = Outcome::kLostFiles}));
} catch (const UnreadableOutput& error) {
  if (!is_only_host_ && plan_.files[context.task_index].copy_count > 1)
    std::call_once(warning_flag_, print_diagnostic, fmt::format("warning: {}; exporting another copy", error.what()));
  return encode_summary(
      {.outcome = Outcome::kUnreadableOutput, .read_error = error.what(), .attempt_number = options_.attempt_number});
}

std::vector<std::byte> HostExport::encode_summary(TaskSummary summary) const {
  summary.file.host = get_host_name();
  summary.file.directory = fs::absolute(options_.directory);
  summary.file.process_token = get_process_token();
  return encode_fields(summary);
}

// One that an earlier job has committed, or that this process has written in an earlier round.
std::optional<HostExport::TaskSummary> HostExport::find_intact_file(std::size_t index) {
  std::optional<TaskSummary> summary;
  {
    const std::scoped_lock lock(mutex_);
    if (auto node = intact_files_.extract(index)) summary = std::move(node.mapped());
  }
  if (!summary) return std::nullopt;
  const bool is_staged = !summary->staged_path.empty();
  const fs::path path = is_staged ? fs::path(summary->staged_path) : directory_.get_path(get_file_name(index));
  const bool is_reusable = is_file_intact(path, summary->file) &&
                           (is_staged || !is_from_release_0_4_ ||
                            !may_differ_since_release_0_4(path, summary->file, options_.content.format));
  return is_reusable ? summary : std::nullopt;
}

fs::path HostExport::make_staged_path() {
  const std::scoped_lock lock(mutex_);
  return staged_paths_.emplace_back(directory_.make_staged_path());
}

HostExport::TaskSummary HostExport::write_file(const TaskContext& context) {
  if (options_.early_export != nullptr) {
    const fs::path path = make_staged_path();
    if (auto file = options_.early_export->take_file(plan_.files[context.task_index].range, path))
      return {std::move(*file), path};
  }
  try {
    return encode_file(context);
  } catch (const ParquetHelperDeath& death) {
    print_diagnostic(fmt::format("warning: {}; starting it again", death.what()));
    return encode_file(context);
  }
}

HostExport::TaskSummary HostExport::encode_file(const TaskContext& context) {
  std::unique_lock lock(mutex_);
  std::unique_ptr<FileExporter> exporter = std::move(exporters_[context.thread_index]);
  lock.unlock();
  if (!exporter) exporter = std::make_unique<FileExporter>(plan_.run, options_.content);
  const fs::path path = make_staged_path();
  File file = File::create_new(path);
  TaskSummary summary{exporter->write_file(output_.open(), plan_.files[context.task_index], file, context.stop_token),
                      path};
  file.sync();
  lock.lock();
  exporters_[context.thread_index] = std::move(exporter);
  return summary;
}

void HostExport::adopt_results(std::span<const TaskResult> results) {
  for (std::size_t index = 0; index < results.size(); ++index) {
    TaskSummary summary = decode_task_summary(results[index]);
    if (summary.file.process_token != get_process_token()) continue;
    if (summary.outcome == Outcome::kHasFile) {
      intact_files_[index] = std::move(summary);
    } else if (summary.attempt_number == options_.attempt_number) {
      unreadable_indices_.insert(index);
    }
  }
}

void HostExport::remove_staged_files() {
  std::error_code error;
  for (const fs::path& path : staged_paths_) run_file_operation("remove", path, [&] { fs::remove(path, error); });
}

void HostExport::publish_files(std::span<const TaskResult> results) {
  const std::optional<std::vector<ExportedFile>> files = collect_files(results);
  if (!files) return;
  RecordTotals totals;
  for (const ExportedFile& file : *files) totals += file.totals;
  if (!options_.content.is_local) check_totals(plan_.run, totals);
  access_directory([&] {
    sharing_tokens_ = directory_.list_probe_tokens();
    has_lost_directory_ = !sharing_tokens_.contains(get_process_token());
    if (has_lost_directory_) return;
    directory_.revoke_other_jobs();
    for (std::size_t index = 0; index < results.size(); ++index) {
      const TaskSummary summary = decode_task_summary(results[index]);
      if (summary.file.process_token != get_process_token() || summary.staged_path.empty()) continue;
      // Any file that it replaces has had the same rows, or is damaged.
      directory_.publish_file(summary.staged_path, get_file_name(index));
    }
    directory_.sync();
    count_own_files(*files);
  });
}

void HostExport::count_own_files(std::span<const ExportedFile> files) {
  present_file_count_ = 0;
  for (std::size_t index = 0; index < files.size(); ++index) {
    if (files[index].process_token == get_process_token() &&
        read_file_size(directory_.get_path(get_file_name(index))) == files[index].byte_count) {
      ++present_file_count_;
    }
  }
}

// A listed file that another directory's process has written is here if an operator has gathered the files, or if an
// earlier attempt has published it here. It stays only beside gathered files.
void HostExport::commit_marker(const std::string& marker, std::span<const ExportedFile> files) {
  std::map<std::string, const ExportedFile*> listed_files;
  for (std::size_t index = 0; index < files.size(); ++index) listed_files[get_file_name(index)] = &files[index];
  if (options_.on_directory_probed) options_.on_directory_probed(sharing_tokens_.size() > 1);
  const auto is_missing = [&](const auto& entry) {
    return !sharing_tokens_.contains(entry.second->process_token) && !path_exists(directory_.get_path(entry.first));
  };
  bool has_lost_copies = false;
  access_directory([&] {
    const bool keeps_copies = !sharing_tokens_.contains(get_process_token()) || directory_.may_have_gathered_files();
    directory_.commit_marker(marker, [&](const std::string& name) {
      const auto listed = listed_files.find(name);
      return listed == listed_files.end() ||
             (!sharing_tokens_.contains(listed->second->process_token) &&
              !(keeps_copies && is_file_intact(directory_.get_path(name), *listed->second)));
    });
    has_lost_copies = had_all_files_ && std::ranges::any_of(listed_files, is_missing);
  });
  if (!has_lost_copies) return;
  print_diagnostic(fmt::format(
      "warning: {} had all files of the export, but other hosts have replaced some; gather the listed files again",
      options_.directory.string()));
}

void HostExport::audit_files(const std::string& marker, std::span<const ExportedFile> files) {
  access_directory([&] {
    has_lost_directory_ = directory_.read_marker() != marker;
    if (!has_lost_directory_) directory_.write_receipt(compute_commit_id(plan_, files));
    count_own_files(files);
  });
}

}  // namespace rankscan::replay
