#include "input/stage_needs.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

namespace rankscan::input {
namespace {

// True if a draining host may be able to run a task that no other host can.
bool has_task_of_draining_hosts(std::span<const NeedsReport> reports) {
  std::map<std::uint64_t, PartitionSet> missing_tasks;  // By list: those that no remaining host can run.
  for (const NeedsReport& report : reports) {
    for (const NeedsReport::TaskList& list : report.task_lists) {
      const auto [entry, is_new] = missing_tasks.try_emplace(list.id);
      if (is_new) entry->second.insert({0, list.task_count});
      if (!report.is_draining)
        entry->second = subtract_partitions(entry->second, make_partition_set(list.available_tasks));
    }
  }
  for (const auto& [id, tasks] : missing_tasks) {
    for (const NeedsReport& report : reports) {
      if (!report.is_draining || tasks.get_ranges().empty()) continue;
      // A new leader lacks the lists of finished stages, although its host may have their files.
      const auto list = std::ranges::find(report.task_lists, id, &NeedsReport::TaskList::id);
      if (list == report.task_lists.end()) return true;
      if (subtract_partitions(tasks, make_partition_set(list->available_tasks)).count_steps() < tasks.count_steps()) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

void StageNeeds::begin_stage() {
  const std::scoped_lock lock(mutex_);
  report_.is_known = false;
  std::erase_if(report_.task_lists, std::mem_fn(&NeedsReport::TaskList::follows_data_set));
}

void StageNeeds::mark_known() {
  const std::scoped_lock lock(mutex_);
  report_.is_known = true;
}

void StageNeeds::add_task_list(NeedsReport::TaskList task_list) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(report_.task_lists, [&](const NeedsReport::TaskList& other) { return other.id == task_list.id; });
  report_.task_lists.push_back(std::move(task_list));
}

void StageNeeds::require_machines(std::size_t machine_count) {
  const std::scoped_lock lock(mutex_);
  report_.machine_count = std::max(report_.machine_count, static_cast<std::uint16_t>(machine_count));
}

void StageNeeds::set_handed_over_host_count(int host_count) {
  const std::scoped_lock lock(mutex_);
  report_.handed_over_host_count = host_count;
}

NeedsReport StageNeeds::make_report(bool is_draining) {
  const std::scoped_lock lock(mutex_);
  may_stage_end_ = !report_.is_known;
  NeedsReport report = report_;
  report.is_draining = is_draining;
  return report;
}

void StageNeeds::end_stage(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  stage_end_allowed_.wait(lock, stop_token, [this] { return may_stage_end_; });
  report_.is_known = false;
}

void StageNeeds::allow_stage_end() {
  const std::scoped_lock lock(mutex_);
  may_stage_end_ = true;
  stage_end_allowed_.notify_all();
}

DrainResponse choose_drain_response(std::span<const NeedsReport> reports) {
  const auto draining_count = std::ranges::count(reports, true, &NeedsReport::is_draining);
  if (draining_count == 0) return DrainResponse::kRelease;
  if (!std::ranges::all_of(reports, &NeedsReport::is_known)) return DrainResponse::kContinue;
  if (!has_task_of_draining_hosts(reports)) return DrainResponse::kRelease;
  const auto has_handed_over = [&](const NeedsReport& report) {
    return report.handed_over_host_count >= draining_count;
  };
  return std::ranges::any_of(reports, has_handed_over) ? DrainResponse::kContinue : DrainResponse::kHandOver;
}

}  // namespace rankscan::input
