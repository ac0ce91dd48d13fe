// What the process that runs a host's tasks does for an export. The other ranks call no method of these classes.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "replay/export/export_directory.hpp"
#include "replay/export/export_stage.hpp"
#include "replay/export/file_exporter.hpp"

namespace rankscan::replay {

// Inside a loop, a recovery repeats export_records with the summaries of the finished tasks. They therefore have all
// that the commit needs.
struct ExportTaskSummary {
  enum class Outcome : std::uint8_t { kHasFile, kUnreadableOutput, kLostFiles };

  ExportedFile file{};
  std::string staged_path{};  // Empty if an earlier job's file is intact.
  Outcome outcome = Outcome::kHasFile;
  // For kUnreadableOutput. Another host must try its copy, and a later attempt may have restored this one.
  std::string read_error{};
  std::uint64_t attempt_number = 0;

  static auto get_fields(auto& self) {
    return std::tie(self.file, self.staged_path, self.outcome, self.read_error, self.attempt_number);
  }
};

// Of a result of HostExport::run_task.
[[nodiscard]] ExportTaskSummary decode_task_summary(const TaskResult& result);
// Returns nullopt if a task has no file.
[[nodiscard]] std::optional<std::vector<ExportedFile>> collect_files(std::span<const TaskResult> results);

// This host's output, opened at its first use.
class HostOutput {
 public:
  explicit HostOutput(const ExportOptions& options) : options_(options) {}

  // Returns null if it cannot be opened.
  const SavedOutput* try_open();
  const SavedOutput& open();
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  const ExportOptions& options_;
  std::once_flag open_flag_;
  std::optional<SavedOutput> output_;
  std::string error_;
};

class HostExport {
 public:
  // The references outlive this object. Unless `may_lose_directory`, a missing directory is an error of this host.
  HostExport(const ExportOptions& options, const ExportPlan& plan, HostOutput& output, bool is_only_host,
             bool may_lose_directory)
      : options_(options),
        plan_(plan),
        output_(output),
        is_only_host_(is_only_host),
        may_lose_directory_(may_lose_directory) {}

  TaskLocality get_locality(std::size_t index);
  std::vector<std::byte> run_task(const TaskContext& context);
  // Prepares the next round.
  void adopt_results(std::span<const TaskResult> results);
  void remove_staged_files();

  // Gives this process's files their names, durably.
  void publish_files(std::span<const TaskResult> results);
  void commit_marker(const std::string& marker, std::span<const ExportedFile> files);
  // Counts this process's files again, and looks for the marker.
  void audit_files(const std::string& marker, std::span<const ExportedFile> files);

  // Both are results of the latest publish_files or audit_files, and any rank may ask for them.
  [[nodiscard]] std::uint64_t get_present_file_count() const { return present_file_count_; }
  [[nodiscard]] bool has_lost_directory() const { return has_lost_directory_; }

 private:
  [[nodiscard]] std::string get_file_name(std::size_t index) const {
    return format_file_name(plan_, options_.content.format, index);
  }
  using TaskSummary = ExportTaskSummary;

  void access_directory(const std::function<void()>& access);
  void open_directory();
  std::span<const OutputRange> list_all_ranges();
  std::optional<TaskSummary> find_intact_file(std::size_t index);
  TaskSummary write_file(const TaskContext& context);
  TaskSummary encode_file(const TaskContext& context);
  std::filesystem::path make_staged_path();
  [[nodiscard]] std::vector<std::byte> encode_summary(TaskSummary summary) const;
  void count_own_files(std::span<const ExportedFile> files);

  const ExportOptions& options_;
  const ExportPlan& plan_;
  HostOutput& output_;
  bool is_only_host_;
  bool may_lose_directory_;
  ExportDirectory directory_{options_.directory, plan_.export_id, plan_.job_id};
  bool is_open_ = false;
  std::once_flag warning_flag_;
  bool had_all_files_ = false;              // Of the earlier marker.
  bool is_from_release_0_4_ = false;        // Of the marker that has listed intact_files_.
  std::set<std::uint64_t> sharing_tokens_;  // Of the processes that write to this directory.
  std::uint64_t present_file_count_ = 0;
  std::atomic<bool> has_lost_directory_ = false;

  std::mutex mutex_;                                 // For the members below. The first two are by task.
  std::map<std::size_t, TaskSummary> intact_files_;  // Until their tasks have checked them.
  std::set<std::size_t> unreadable_indices_;
  std::vector<OutputRange> all_ranges_;
  std::vector<std::filesystem::path> staged_paths_;
  std::map<std::size_t, std::unique_ptr<FileExporter>> exporters_;  // Idle ones, by thread.
};

}  // namespace rankscan::replay
