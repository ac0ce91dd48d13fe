// Writes a data set. Tasks send their chunks without any guarantee. One check then decides the rest: each host compares
// its index files with the chunks in the task log, and fetches what it lacks. A task whose pieces no host has runs
// again. The same check completes a set after a failure, after a resume, and after the loss of a recomputable set's
// cells.
#pragma once

#include <memory>
#include <optional>

#include "stage/record_search.hpp"
#include "stage/task_runner.hpp"
#include "stage/task_writer.hpp"

namespace rankscan::stage {

// It lasts through the attempts of a stage, and as long as a recomputable set does.
class SetBuilder {
 public:
  // `state` must outlive it. `may_be_later_call` is true for an origin if the program is repeating its calls, and this
  // process has not passed the call with that origin on its way to this one.
  SetBuilder(input::DataSetState& state, input::SetDefinition definition, std::span<const Task> tasks,
             std::function<void(DataSetWriter&)> write_task, DataSetOptions options, std::shared_ptr<TaskLog> log,
             std::uint64_t origin_id, std::function<bool(std::uint64_t)> may_be_later_call);

  // Collective among the leaders. Returns the record once it is committed.
  std::shared_ptr<const input::SetRecord> build_set(const input::LeaderContext& context);
  void add_needs(input::StageNeeds& needs) const { runner_.add_needs(needs); }
  void report_statistics() { runner_.report_statistics(); }
  // After the stage has returned. A restarted rank has no other source for its log.
  void finish_stage(const input::SetRecord& record);
  // Once this leader has reported that it has all results, another one may store the commit record at any time.
  [[nodiscard]] bool has_uncommitted_files() const {
    return !missing_.empty() && (!options_.is_durable || !log_->has_all_results()) && !is_committed_;
  }
  [[nodiscard]] bool has_created_directory() const noexcept { return has_created_directory_; }

 private:
  struct DirectoryReport;
  struct SharingReport;

  template <typename Result>
  std::optional<Result> poll_job(const input::LeaderContext& context, std::future<Result>& result);
  template <typename Result>
  Result wait_for_job(const input::LeaderContext& context, std::future<Result> result,
                      const std::function<void()>& on_wait = {});
  template <typename Job, typename Result = std::invoke_result_t<Job&, const storage::Directory&>>
  Result run_job(const input::LeaderContext& context, Job job, Result skipped_result = {});
  template <typename Job, typename Result = std::invoke_result_t<Job&, const storage::Directory&>>
  std::vector<Result> gather_job_results(const input::LeaderContext& context, Job job, Result skipped_result = {});
  void run_disk_check(const input::LeaderContext& context, const std::function<void()>& check);
  void check_transfers(const input::LeaderContext& context);

  // Also opens the store and locates the copies. Returns true if any host has started a task.
  bool open_directories(const input::LeaderContext& context);
  // Agrees on the origin. Adopts the set that the stage may reuse, and refuses another one or plans its replacement.
  void examine_records(const input::LeaderContext& context, std::span<const DirectoryReport> reports,
                       std::span<const input::SetRecord> own_records, bool is_new);
  // Collective. True if the set of `summary` is from a call of this job that follows the call `origin_id`.
  [[nodiscard]] bool is_from_later_call(const input::LeaderContext& context, const RecordSummary& summary,
                                        std::uint64_t origin_id) const;
  // Returns false if the log has another result for a task.
  bool adopt_record(const input::SetRecord& record);
  // Sets is_shared_. With `is_empty`, no host has started a task. Returns true if it has also opened the store and
  // located the copies.
  bool agree_on_sharing(const input::LeaderContext& context, bool may_be_shared, bool is_empty);
  void open_store(const input::LeaderContext& context);
  // Reads the new cells of this host's own directory back from the device, once all tasks have finished. Does nothing
  // if the directory is shared. Returns false if there are damaged ones.
  bool verify_own_cells(const input::LeaderContext& context);
  input::CopyReport inspect_copies(const input::LeaderContext& context);
  void locate_copies(const input::LeaderContext& context);
  void assign_copies(const input::LeaderContext& context, std::span<const input::CopyReport> reports);
  void run_missing_tasks(const input::LeaderContext& context);
  [[nodiscard]] bool has_all_copies() const;
  // The job stores what other hosts have of this host's missing pieces of `chunks`, and returns the rest.
  [[nodiscard]] auto make_fetch_job(const input::HostLayout& layout, std::vector<input::ChunkDescriptor> chunks) const;
  void start_fetch_of_finished_tasks(const input::HostLayout& layout);
  void fetch_missing_pieces(const input::LeaderContext& context);
  // Reads the cells of a shared directory back from the device. Returns false if any host has found damaged ones.
  bool verify_shared_cells(const input::LeaderContext& context);
  void report_lost_cells(const input::LeaderContext& context) const;
  void wait_for_machines(const input::LeaderContext& context);
  void commit_set(const input::LeaderContext& context);

  [[nodiscard]] std::size_t count_required_copies(const input::HostLayout& layout) const;
  // Returns `copy_count`, or min_copy_count if that is set and lower.
  [[nodiscard]] std::size_t limit_to_min_copy_count(std::size_t copy_count) const;
  [[nodiscard]] std::shared_ptr<const input::SetRecord> make_record(const input::HostLayout& layout) const;
  std::vector<std::byte> run_task(const TaskContext& context);

  input::DataSetState& state_;
  input::SetDefinition definition_;
  std::vector<Task> tasks_;
  std::function<void(DataSetWriter&)> write_task_;
  DataSetOptions options_;
  std::shared_ptr<TaskLog> log_;
  std::uint64_t own_origin_id_;  // Of this call.
  std::function<bool(std::uint64_t)> may_be_later_call_;

  bool has_origin_ = false;  // `state_` has the agreed ids. They never change, because the store uses them.
  std::vector<std::uint64_t> replaced_origin_ids_;  // Of the sets to remove after the commit.
  std::vector<std::uint64_t> recorded_origin_ids_;  // Those of them that the commit record lists.
  bool is_verified_ = false;  // The set is temporary, or this call has committed it and stored nothing since.
  bool has_created_directory_ = false;

  std::shared_ptr<const input::SetRecord> record_;  // Of the latest inspection, if the log then had all results.
  std::vector<input::PartitionSet> missing_;        // By host: what it should have, and did not have completely.
  input::ServerAddress server_;
  bool is_shared_ = false;     // All hosts use one directory, which needs no further copy.
  bool is_committed_ = false;  // Some directory has the record, or a temporary set has been complete.
  bool has_started_ = false;   // This process has been given tasks.
  std::optional<Nanoseconds> wait_deadline_;

  // The tasks use these three.
  std::mutex mutex_;
  std::map<std::size_t, input::ChunkBuilder> chunk_builders_;  // By thread.
  std::optional<ChunkSender> sender_;
  TaskRunner runner_;
};

}  // namespace rankscan::stage
