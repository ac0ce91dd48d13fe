// What the running stage needs from the job's hosts besides data sets: those that alone can run one of its tasks, and a
// number of machines. The stages of one run_on_leaders share it, because a later one may read an earlier one's files.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <span>
#include <stop_token>
#include <tuple>
#include <vector>

#include "input/partition_set.hpp"

namespace rankscan::input {

// One leader's needs.
struct NeedsReport {
  struct TaskList {
    std::uint64_t id = 0;
    std::uint64_t task_count = 0;
    std::vector<PartitionRange> available_tasks{};
    bool follows_data_set =
        false;  // The localities come from DataSet::is_local, so the list ends with its stage. Not sent.

    static auto get_fields(auto& self) { return std::tie(self.id, self.task_count, self.available_tasks); }
  };

  bool is_draining = false;
  bool is_known = false;
  std::uint16_t machine_count = 0;
  int handed_over_host_count = 0;  // The draining hosts whose data sets and output the others have copied.
  std::vector<TaskList> task_lists{};

  static auto get_fields(auto& self) {
    return std::tie(self.is_draining, self.is_known, self.machine_count, self.handed_over_host_count, self.task_lists);
  }
};

// Any thread may use it.
class StageNeeds {
 public:
  // The needs are unknown at first, and again from this call until the next mark_known().
  void begin_stage();
  void mark_known();
  // Replaces the list with the same id.
  void add_task_list(NeedsReport::TaskList task_list);
  void require_machines(std::size_t machine_count);
  void set_handed_over_host_count(int host_count);
  [[nodiscard]] NeedsReport make_report(bool is_draining);
  // Before the program gains or removes data sets. After a report of known needs it waits for allow_stage_end() or
  // `stop_token`, so all leaders that answer a drain have the same sets. The needs are then unknown.
  void end_stage(const std::stop_token& stop_token);
  void allow_stage_end();

 private:
  std::mutex mutex_;
  std::condition_variable_any stage_end_allowed_;
  bool may_stage_end_ = true;
  NeedsReport report_;
};

enum class DrainResponse : std::uint8_t {
  kContinue,  // The stage's needs are unknown, or include a draining host.
  // Only draining hosts can run some task, but that may change once the others have their data sets and output.
  kHandOver,
  kRelease,  // The stage can finish without them.
};

// `reports` has one entry for each host.
[[nodiscard]] DrainResponse choose_drain_response(std::span<const NeedsReport> reports);

}  // namespace rankscan::input
