// Independent tasks that the hosts of a job divide among themselves. docs/guides/data-sets.md describes them.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "rankscan/communicator.hpp"
#include "rankscan/export.h"
#include "rankscan/output.hpp"

namespace rankscan {

struct Task {
  std::string name;        // For messages, such as a file's path. Equal on all ranks.
  std::uint64_t cost = 1;  // Such as bytes. The greatest value of any host counts, so it may be 0 where it is unknown.
};

// Whether this host can run a task. A host first runs the tasks that it prefers, such as those whose work it has
// cached. Another host gets such a task only when it has no other.
enum class TaskLocality : std::uint8_t { kUnavailable, kAvailable, kPreferred };

struct TaskContext {
  std::size_t task_index = 0;
  std::size_t thread_index = 0;  // Less than thread_count. No two tasks of a stage have the same one at the same time.
  std::size_t thread_count = 1;
  // Requested when the result is no longer needed. The task may then return or throw; its outcome is discarded.
  std::stop_token stop_token{};
};

struct TaskResult {
  std::vector<std::byte> summary;
  int host_index =
      0;  // Of the host that ran the task, as get_host_index() returned it at the stage's end; -1 if it had left.
};

// Equal on all ranks.
struct StageProgress {
  std::string_view stage;
  std::uint64_t finished_task_count = 0;
  std::uint64_t task_count = 0;
  std::uint64_t finished_cost = 0;
  std::uint64_t total_cost = 0;
};

// Of one host. After a recovery, only busy_time includes the earlier attempts.
struct HostStatistics {
  int host_id = 0;  // As in messages.
  std::uint64_t task_count = 0;
  std::uint64_t thread_count = 0;
  std::chrono::nanoseconds busy_time{};    // The sum of its tasks' durations.
  std::chrono::nanoseconds finish_time{};  // From the stage's start to the end of its last task.
};

struct StageStatistics {
  std::string_view stage;
  std::chrono::nanoseconds elapsed_time{};
  std::span<const HostStatistics> hosts;  // By host index. Empty if the stage had no task to run.
};

// A stage is one collective call of run_tasks, write_data_set or run_stage. A restarted rank recognises it by `stage`,
// `identity` and the tasks' names, as it recognises a step loop, so no two stages of a program may be equal in all
// three. Callbacks are optional, and an exception in one fails the stage on all ranks.
struct TaskOptions {
  std::string stage{};     // Shown by `rankscan status`, the metrics and on_progress.
  RunIdentity identity{};  // All that determines the result.
  // Called for each task in the process that runs this host's tasks, on a thread of the library, and again after each
  // recovery. Without it every task is available on every host.
  std::function<TaskLocality(std::size_t task_index)> get_locality{};
  // A task counts only while the process that ran it is in the job, for example because it writes to that host's disk.
  bool has_local_effects = false;
  // Polled on every rank. Once it is true on any rank, or the job stops, all ranks throw Error(kInterrupted).
  std::function<bool()> is_stop_requested{};
  // Called on every rank, on the calling thread, about ten times a second. It must not make collective calls.
  std::function<void(const StageProgress&)> on_progress{};
  std::size_t thread_count = 0;  // Of each host. 0 is one for each core that the host may use.
  // Only for run_tasks. Once all tasks have results, it is called on every host, as get_locality is. The stage ends
  // when all those calls have returned. After a recovery it is called again, possibly with other results.
  std::function<void(std::span<const TaskResult>)> commit_results{};
  std::size_t threads_per_core = 1;  // Unless thread_count is set. Tasks that wait for a disk need more.
  // Called at the end of the stage, as get_locality is. A recovery at that point can repeat the call.
  std::function<void(const StageStatistics&)> on_statistics{};
  // An idle host also runs a task that another host is slow with. The first outcome counts, and the other run gets a
  // stop request. Set it if two runs of a task may overlap, and if tasks soon heed that request.
  bool repeats_slow_tasks = false;
};

// Returns the task's summary. All ranks keep all summaries, so they should take a few MiB together at most.
using TaskFunction = std::function<std::vector<std::byte>(const TaskContext&)>;

// Collective. One process of each host runs tasks on its threads, while the other ranks sleep. Each task runs at least
// once, on a host where it is available, and may take any time. It must not use the communicator.
// The call recovers from transient failures. If no host has a task while one is absent, it waits up to the recover
// timeout, and then throws Error(kUnavailable). If tasks throw, all ranks throw the Error of the lowest failing index,
// with kInvalidArgument and what() for an exception of another type. No task is running when it returns or throws.
// std::bad_alloc, and a std::system_error of a disk, permissions or a resource limit, first evict the task's host.
RANKSCAN_EXPORT std::vector<TaskResult> run_tasks(Communicator& communicator, std::span<const Task> tasks,
                                                  const TaskFunction& run_task, const TaskOptions& options);

struct StageOptions {
  std::string stage{};
  RunIdentity identity{};
  // Set it if `attempt` gives the same result on any hosts. Otherwise it may read its host's files, so the stage throws
  // Error(kInvalidArgument) while the launch defaults have moved ranks away from a missing host.
  bool is_relocatable = false;
};

// Collective: a stage of the program's own calls. It calls `attempt` on all ranks, and again after each recovery, and
// returns rank 0's result on all of them. A rank that is restarted later gets that result without the call.
RANKSCAN_EXPORT std::vector<std::byte> run_stage(Communicator& communicator, const StageOptions& options,
                                                 const std::function<std::vector<std::byte>()>& attempt);

}  // namespace rankscan
