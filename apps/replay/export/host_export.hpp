// What the process that runs a host's tasks does for an export. The other ranks call no method of these classes.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "replay/export/export_directory.hpp"
#include "replay/export/export_stage.hpp"
#include "replay/export/file_exporter.hpp"

namespace rankscan::replay {

// Of the results of HostExport::run_task. Returns nullopt if a file is missing.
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
  // The references outlive this object.
  HostExport(const ExportOptions& options, const ExportPlan& plan, HostOutput& output, bool is_only_host)
      : options_(options), plan_(plan), output_(output), is_only_host_(is_only_host) {}

  TaskLocality get_locality(std::size_t index);
  // A task whose copy of the output is unreadable fails the stage only in the round of its last copy.
  std::vector<std::byte> run_task(const TaskContext& context, std::uint64_t round);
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

  // Inside a loop, a recovery repeats export_records with the summaries of the finished tasks. They therefore have all
  // that the commit needs.
  struct TaskSummary {
    ExportedFile file{};
    std::string staged_path{};   // Empty if an earlier job's file is intact.
    bool is_unreadable = false;  // There is no file, and another host must try its copy of the output.

    static auto get_fields(auto& self) { return std::tie(self.file, self.staged_path, self.is_unreadable); }
  };

 private:
  [[nodiscard]] std::string get_file_name(std::size_t index) const {
    return format_file_name(plan_, options_.content.format, index);
  }
  void open_directory();
  std::span<const OutputRange> list_all_ranges();
  std::optional<TaskSummary> find_intact_file(std::size_t index);
  TaskSummary write_file(const TaskContext& context);
  [[nodiscard]] std::vector<std::byte> encode_summary(TaskSummary summary) const;
  void count_own_files(std::span<const ExportedFile> files);

  const ExportOptions& options_;
  const ExportPlan& plan_;
  HostOutput& output_;
  bool is_only_host_;
  ExportDirectory directory_{options_.directory, plan_.export_id, plan_.job_id};
  std::once_flag open_flag_;
  std::once_flag warning_flag_;
  bool had_all_files_ = false;              // Of the earlier marker.
  bool is_from_release_0_4_ = false;        // Of the marker that has listed intact_files_.
  std::set<std::uint64_t> sharing_tokens_;  // Of the processes that write to this directory.
  std::uint64_t present_file_count_ = 0;
  bool has_lost_directory_ = false;

  std::mutex mutex_;                                 // For the members below. The first two are by task.
  std::map<std::size_t, TaskSummary> intact_files_;  // Until their tasks have checked them.
  std::set<std::size_t> unreadable_indices_;
  std::vector<OutputRange> all_ranges_;
  std::vector<std::filesystem::path> staged_paths_;
  std::map<std::size_t, std::unique_ptr<FileExporter>> exporters_;  // Idle ones, by thread.
};

}  // namespace rankscan::replay
