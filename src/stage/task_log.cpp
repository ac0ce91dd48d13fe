#include "stage/task_log.hpp"

#include <algorithm>
#include <array>
#include <map>

#include "context/loop_state.hpp"
#include "stage/leader_program.hpp"
#include "storage/format/checksum.hpp"

namespace rankscan::stage {
namespace {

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
  const std::array<std::uint64_t, 5> words{state.history->connection_count, keys.get_mark_hash(),
                                           state.is_subgroup ? state.position.get_state_hash() : 0,
                                           state.is_in_loop ? state.position.get_position().loop_count + 1UL : 0,
                                           state.is_in_loop ? keys.get_restore_count() : 0};
  return storage::compute_checksum(std::as_bytes(std::span(words)));
}

bool is_repeated_by_program(const detail::LoopState& state) {
  return state.is_in_loop || state.position.get_state_size().has_value();
}

// It replaces the entries from `first_index` on.
struct TaskLog::Backup {
  Version version;
  TaskOutcome failure;
  std::uint64_t first_index = 0;
  std::vector<TaskEntry> entries;

  static auto get_fields(auto& self) { return std::tie(self.version, self.failure, self.first_index, self.entries); }
};

void TaskLog::synchronize(const input::LeaderContext& context) {
  const auto encode_all = [this] { return encode_fields(Backup{version_, failure_, 0, entries_}); };
  if (context.layout->recovery_count > 0) {
    const auto versions = context.group.gather_values(std::array{version_.recovery_count, version_.change_count});
    const auto root = static_cast<std::size_t>(std::ranges::max_element(versions) - versions.begin());
    if (std::ranges::min(versions) != versions[root]) {
      const bool is_root = root == context.layout->own_index;
      apply_backup(context.group.broadcast_value(is_root ? encode_all() : std::vector<std::byte>(), root));
      context.rounds.get_activity().has_finished_task = true;
    }
  }
  recovery_count_ = context.layout->recovery_count;
  if (send_backup_ && !is_empty()) send_backup_(encode_all());
}

void TaskLog::apply_backup(Bytes bytes) {
  auto backup = input::decode_message<Backup>(bytes);
  version_ = backup.version;
  failure_ = std::move(backup.failure);
  for (TaskEntry& entry : backup.entries) entries_.at(backup.first_index++) = std::move(entry);
}

void TaskLog::count_change(std::size_t task_index) {
  version_ = {recovery_count_, version_.change_count + 1};
  if (send_backup_) send_backup_(encode_fields(Backup{version_, failure_, task_index, {entries_[task_index]}}));
}

bool TaskLog::record_outcome(TaskOutcome outcome, std::uint64_t process_id) {
  const std::size_t task_index = outcome.task_index;
  TaskEntry& entry = entries_.at(task_index);
  if (outcome.code != StatusCode::kOk) {
    if (!needs_task(task_index)) return true;
    failure_ = std::move(outcome);
    count_change(task_index);
    return true;
  }
  const bool is_equal = entry.state == TaskState::kPending || entry.result == outcome.result;
  if (entry.state != TaskState::kFinished && is_equal) {
    entry = {TaskState::kFinished, process_id, std::move(outcome.result)};
    count_change(task_index);
  }
  return is_equal;
}

void TaskLog::revoke_task(std::size_t task_index, TaskState state) {
  entries_.at(task_index).state = state;
  count_change(task_index);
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
  // The function of run_on_leaders calls each stage once.
  if (LeaderProgram::find_current(communicator) != nullptr) {
    log_ = std::make_shared<TaskLog>(task_count);
    return;
  }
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
