// Runs the tasks that a log lacks, on all hosts.
#pragma once

#include <future>
#include <memory>
#include <optional>

#include "input/leader_run.hpp"
#include "stage/task_coordinator.hpp"

namespace rankscan::stage {

// It lasts through the attempts of a stage, so that a recovery interrupts no task. Only a leader calls its methods.
class TaskRunner {
 public:
  // `is_idle`: the host has no task, and has just got none.
  using ReportCallback = std::function<void(bool is_idle)>;

  // All arguments must outlive it. With `must_repeat_results`, two different results of one task fail the stage.
  TaskRunner(std::span<const Task> tasks, const TaskOptions& options, TaskFunction run_task, TaskLog& log,
             bool must_repeat_results);

  // Collective, after TaskLog::synchronize. Returns once the log has all tasks and none is running. `on_report` is
  // called periodically, and before each report to the coordinator. Throws input::AgreedError for the lowest task that
  // has failed.
  void run_tasks(const input::LeaderContext& context, const ReportCallback& on_report = {});
  // Collective, after run_tasks: calls TaskOptions::commit_results. Throws input::AgreedError.
  void commit_results(const input::LeaderContext& context, std::vector<TaskResult> results);
  // Tells a drain which tasks this host could repeat, unless an offer has. A new leader has made none in earlier
  // stages.
  void add_needs(input::StageNeeds& needs) const;
  // At the end of the stage: calls TaskOptions::on_statistics.
  void report_statistics();

 private:
  using Clock = std::chrono::steady_clock;

  TaskOffer make_offer(const input::LeaderContext& context);
  [[nodiscard]] std::vector<LocalityRun> list_localities() const;
  // Returns once all tasks that are needed and available have finished.
  void run_available_tasks(const input::LeaderContext& context, const ReportCallback& on_report);
  std::shared_ptr<TaskCoordinator> begin_service(const input::LeaderContext& context) const;
  void apply_reply(const input::LeaderContext& context, const TaskReply& reply);
  enum class MessageKind : std::uint8_t { kOutcomes, kFirstAssignments, kLast };
  MessageKind apply_message(const input::LeaderContext& context, Bytes bytes);
  // In a large job, after the offer. Returns true if the last message has come instead.
  bool wait_for_first_assignments(const input::LeaderContext& context, const std::function<void()>& on_wait);
  void report_progress(const input::LeaderContext& context, const TaskCounts& counts, bool is_last);
  void report_unavailable_tasks(const input::LeaderContext& context, const TaskCoordinator& coordinator);
  void wait_for_commits(const input::LeaderContext& context, bool are_errors_ignored);

  std::span<const Task> tasks_;
  const TaskOptions& options_;
  TaskFunction run_task_;
  TaskLog& log_;
  bool must_repeat_results_;
  Clock::time_point creation_time_ = Clock::now();
  Clock::time_point service_time_;
  Clock::time_point next_progress_time_;
  Clock::time_point next_request_time_;  // Unless the pool has news earlier.
  std::vector<HostStatistics> host_statistics_;
  std::optional<Nanoseconds> wait_deadline_;
  std::optional<ScopedLoopSignal> input_signal_;  // On the coordinator, while no host has a task.
  bool has_first_tasks_ = false;                  // The latest first assignments have any for this host.
  bool has_added_needs_ = false;
  bool follows_data_set_ = false;  // Valid once localities_ is ready.
  std::future<std::vector<LocalityRun>> localities_;
  std::future<void> commit_;
  std::optional<TaskPool> pool_;
};

}  // namespace rankscan::stage
