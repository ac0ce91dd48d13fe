// Runs the tasks that a log lacks, on all hosts.
#pragma once

#include <future>
#include <memory>
#include <optional>

#include "stage/stage.hpp"
#include "stage/task_pool.hpp"

namespace rankscan::stage {

// It lasts through the attempts of a stage, so that a recovery interrupts no task.
class TaskRunner {
 public:
  // All arguments must outlive it. With `must_repeat_results`, two different results of one task fail the stage.
  TaskRunner(std::span<const Task> tasks, const TaskOptions& options, TaskFunction run_task, TaskLog& log,
             bool must_repeat_results);

  // Collective, after TaskLog::synchronize. Returns once the log has all tasks and none is running. `on_round` is
  // called on each leader before each round. Throws input::AgreedError for the lowest task that has failed.
  void run_tasks(const StageContext& context, const std::function<void()>& on_round = {});
  // Collective, after run_tasks: calls TaskOptions::commit_results on each leader. Throws input::AgreedError.
  void commit_results(const StageContext& context, std::vector<TaskResult> results);

 private:
  std::optional<TaskDispatcher> gather_offers(const StageContext& context);
  [[nodiscard]] std::vector<LocalityRun> list_localities() const;
  // Returns false if only unavailable tasks are left.
  bool run_rounds(const StageContext& context, std::optional<TaskDispatcher>& dispatcher,
                  const std::function<void()>& on_round);
  void request_eviction_after_disk_error(const StageContext& context);
  void record_outcomes(const StageContext& context, std::size_t host, std::vector<TaskOutcome> outcomes,
                       std::optional<TaskDispatcher>& dispatcher);
  // Returns true if some task is unavailable.
  bool report_unavailable_tasks(const StageContext& context, const TaskDispatcher& dispatcher) const;
  std::vector<std::string> wait_for_commits(const StageContext& context);
  void report_progress(Communicator& communicator) const;

  std::span<const Task> tasks_;
  const TaskOptions& options_;
  TaskFunction run_task_;
  TaskLog& log_;
  bool must_repeat_results_;
  std::vector<std::uint64_t> costs_;
  std::optional<Nanoseconds> wait_deadline_;
  std::future<std::vector<LocalityRun>> localities_;
  std::future<std::string> commit_;  // An error message, or none.
  std::optional<TaskPool> pool_;
};

}  // namespace rankscan::stage
