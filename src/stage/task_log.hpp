// The outcomes of a stage's tasks. Every leader has them, and applies the same changes in the same order. Its deputy
// follows it.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "context/loop_reporter.hpp"
#include "input/leader_run.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::stage {

struct TaskOutcome {
  std::uint64_t task_index = 0;
  StatusCode code = StatusCode::kOk;
  std::string message{};
  std::vector<std::byte> result{};

  static auto get_fields(auto& self) { return std::tie(self.task_index, self.code, self.message, self.result); }
};

// A lost task must run again, and keeps its result for the comparison.
enum class TaskState : std::uint8_t { kPending, kFinished, kLost };

struct TaskEntry {
  TaskState state = TaskState::kPending;
  std::uint64_t process_id = 0;  // Of the leader that has run it.
  std::vector<std::byte> result{};

  static auto get_fields(auto& self) { return std::tie(self.state, self.process_id, self.result); }
};

class TaskLog {
 public:
  explicit TaskLog(std::size_t task_count = 0) : entries_(task_count) {}

  // Collective: after a recovery, gives all leaders the latest log of any. The changes of an epoch must follow it.
  void synchronize(const input::LeaderContext& context);
  // For the bytes that a ScopedLogBackup of another log has sent.
  void apply_backup(Bytes bytes);

  // The first outcome of a task counts. Returns false if an earlier one has another result.
  [[nodiscard]] bool record_outcome(TaskOutcome outcome, std::uint64_t process_id);
  // The task must run again. `state` is not kFinished.
  void revoke_task(std::size_t task_index, TaskState state);

  [[nodiscard]] const std::vector<TaskEntry>& get_entries() const noexcept { return entries_; }
  [[nodiscard]] bool is_empty() const noexcept { return version_.change_count == 0; }
  [[nodiscard]] bool has_all_results() const;
  // The failure with the lowest index. Its code is kOk if there is none.
  [[nodiscard]] const TaskOutcome& get_failure() const noexcept { return failure_; }
  // The index of that failure, or the task count. Later tasks do not affect the stage's outcome.
  [[nodiscard]] std::size_t get_end_index() const noexcept;
  [[nodiscard]] bool needs_task(std::size_t task_index) const noexcept {
    return task_index < get_end_index() && entries_[task_index].state != TaskState::kFinished;
  }
  [[nodiscard]] bool needs_any_task() const;

 private:
  friend class ScopedLogBackup;
  struct Backup;

  struct Version {
    std::uint64_t recovery_count = 0;  // Of the latest change.
    std::uint64_t change_count = 0;
  };

  // After a change of that task's entry, or of the failure.
  void count_change(std::size_t task_index);

  std::uint64_t recovery_count_ = 0;
  Version version_;
  std::vector<TaskEntry> entries_;
  TaskOutcome failure_;
  std::function<void(std::vector<std::byte>)> send_backup_;
};

// While it exists, `log` passes its content to `send_backup` in synchronize(), and then each change. `log` may be null.
class ScopedLogBackup {
 public:
  ScopedLogBackup(TaskLog* log, std::function<void(std::vector<std::byte>)> send_backup) : log_(log) {
    if (log_ != nullptr) log_->send_backup_ = std::move(send_backup);
  }
  ScopedLogBackup(const ScopedLogBackup&) = delete;
  ScopedLogBackup& operator=(const ScopedLogBackup&) = delete;
  ~ScopedLogBackup() {
    if (log_ != nullptr) log_->send_backup_ = nullptr;
  }

 private:
  TaskLog* log_;
};

// Equal for a call and its repetition, and different for another day's call with the same identity.
[[nodiscard]] std::uint64_t hash_position(const detail::LoopState& state);

// True under a mark and in a loop's callback, where a recovery makes the program call a finished stage again.
[[nodiscard]] bool is_repeated_by_program(const detail::LoopState& state);

// One call's log. A program can call a stage again after a recovery, from a mark or from a loop's callback. Such a call
// continues the log of the earlier one.
class RetainedTaskLog {
 public:
  // Construct it before the stage's first attempt.
  RetainedTaskLog(Communicator& communicator, std::uint64_t stage_key, std::size_t task_count);
  RetainedTaskLog(const RetainedTaskLog&) = delete;
  RetainedTaskLog& operator=(const RetainedTaskLog&) = delete;
  ~RetainedTaskLog();

  [[nodiscard]] const std::shared_ptr<TaskLog>& get_log() const noexcept { return log_; }

 private:
  Communicator& communicator_;
  std::uint64_t stage_key_;
  std::uint64_t position_hash_ = 0;
  bool is_retained_ = false;
  std::shared_ptr<TaskLog> log_;
};

}  // namespace rankscan::stage
