#include "stage/task_log.hpp"

#include <algorithm>
#include <array>
#include <map>

#include "base/loop_state.hpp"
#include "loop/broadcast_fields.hpp"
#include "storage/format/checksum.hpp"

namespace rankscan::stage {
namespace {

struct VersionRange {
  std::array<std::uint64_t, 2> least{UINT64_MAX, UINT64_MAX};
  std::array<std::uint64_t, 2> greatest{};
  std::int64_t greatest_rank = 0;
};

VersionRange merge_ranges(const VersionRange& lower, const VersionRange& upper) noexcept {
  const VersionRange& later = upper.greatest > lower.greatest ? upper : lower;
  return {std::min(lower.least, upper.least), later.greatest, later.greatest_rank};
}

struct RetainedLog {
  std::uint64_t position_hash = 0;
  std::uint64_t recovery_count = 0;  // At the end of the call.
  std::shared_ptr<TaskLog> log;
};
using RetainedLogs = std::map<std::uint64_t, RetainedLog>;  // By stage key.

RetainedLogs& get_retained_logs(Communicator& communicator) {
  std::shared_ptr<void>& logs = detail::get_loop_state(communicator).history->task_logs;
  if (!logs) logs = std::make_shared<RetainedLogs>();
  return *static_cast<RetainedLogs*>(logs.get());
}

}  // namespace

std::uint64_t hash_position(const detail::LoopState& state) {
  detail::DirectoryKeys& keys = *state.history->directory_keys;
  // A restored mark numbers its loops anew.
  const std::array<std::uint64_t, 4> words{state.history->connection_count, keys.get_mark_hash(),
                                           state.is_in_loop ? state.position.get_position().loop_count + 1UL : 0,
                                           state.is_in_loop ? keys.get_restore_count() : 0};
  return storage::compute_checksum(std::as_bytes(std::span(words)));
}

bool is_repeated_by_program(const detail::LoopState& state) {
  return state.is_in_loop || state.position.get_state_size().has_value();
}

void TaskLog::synchronize(Communicator& communicator) {
  if (communicator.get_recovery_count() > 0) {
    const std::array version{version_.recovery_count, version_.change_count};
    VersionRange range{version, version, communicator.rank()};
    const auto operation = make_operator("latest-task-log", VersionRange{}, &merge_ranges, {.is_exact = true});
    communicator.all_reduce({&range, 1}, {&range, 1}, operation).throw_if_failed();
    if (range.least != range.greatest) {
      const auto root = static_cast<int>(range.greatest_rank);
      TaskLog latest = loop::broadcast_fields(communicator, communicator.rank() == root ? *this : TaskLog(), root);
      latest.disk_signal_ = disk_signal_;
      *this = std::move(latest);
    }
  }
  recovery_count_ = communicator.get_recovery_count();
}

bool TaskLog::record_outcome(TaskOutcome outcome, std::uint64_t process_id) {
  TaskEntry& entry = entries_.at(outcome.task_index);
  if (outcome.code != StatusCode::kOk) {
    if (!needs_task(outcome.task_index)) return true;
    count_change();
    failure_ = std::move(outcome);
    return true;
  }
  const bool is_equal = entry.state == TaskState::kPending || entry.result == outcome.result;
  if (entry.state != TaskState::kFinished && is_equal) {
    count_change();
    entry = {TaskState::kFinished, process_id, std::move(outcome.result)};
  }
  return is_equal;
}

void TaskLog::revoke_task(std::size_t task_index, TaskState state) {
  count_change();
  entries_.at(task_index).state = state;
}

bool TaskLog::has_all_results() const {
  return std::ranges::find(entries_, TaskState::kPending, &TaskEntry::state) == entries_.end();
}

std::size_t TaskLog::get_end_index() const noexcept {
  return failure_.code == StatusCode::kOk ? entries_.size() : failure_.task_index;
}

bool TaskLog::needs_any_task() const {
  return std::ranges::any_of(std::span(entries_).first(get_end_index()),
                             [](const TaskEntry& entry) { return entry.state != TaskState::kFinished; });
}

RetainedTaskLog::RetainedTaskLog(Communicator& communicator, std::uint64_t stage_key, std::size_t task_count)
    : communicator_(communicator), stage_key_(stage_key) {
  const detail::LoopState& state = detail::get_loop_state(communicator);
  position_hash_ = hash_position(state);
  is_retained_ = is_repeated_by_program(state);
  RetainedLogs& logs = get_retained_logs(communicator);
  std::erase_if(logs, [this](const auto& entry) { return entry.second.position_hash != position_hash_; });
  const auto retained = logs.extract(stage_key);
  log_ = retained && retained.mapped().recovery_count < communicator.get_recovery_count()
             ? retained.mapped().log
             : std::make_shared<TaskLog>(task_count);
}

RetainedTaskLog::~RetainedTaskLog() {
  if (!is_retained_ || log_->get_failure().code != StatusCode::kOk) return;
  get_retained_logs(communicator_)[stage_key_] = {position_hash_, communicator_.get_recovery_count(), log_};
}

}  // namespace rankscan::stage
