// What a communicator holds for the step loops that run on it.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/time.hpp"
#include "context/committed_output.hpp"
#include "context/directory_keys.hpp"
#include "context/loop_reporter.hpp"
#include "context/position_tracker.hpp"
#include "context/process_history.hpp"
#include "context/relocation.hpp"
#include "rankscan/status.hpp"

namespace rankscan {
class Communicator;
class SetRegistry;
struct MountKey;
}  // namespace rankscan

namespace rankscan::detail {

// Under `rankscan run`, the first connect() of a restarted rank pairs with any connect() of the others. So the job's
// communicators of a process, of which one is open at a time, share one history. Any other communicator has its own.
struct ConnectionHistory {
  // A new process can take the place of a rank of the job.
  [[nodiscard]] bool may_restart() const {
    return has_restart_option || (has_restart_default && relocation == Relocation::kAllowed);
  }

  bool has_restart_option = false;
  bool has_restart_default = false;  // No launch option overrides the defaults of Relocation::kAllowed.
  std::atomic<Relocation> relocation = Relocation::kUnknown;
  std::uint32_t connection_count = 0;
  std::shared_ptr<void> result_log{};    // A loop::ResultLog, or null.
  std::shared_ptr<void> host_network{};  // An input::HostNetwork, or null.
  std::shared_ptr<void> task_logs{};     // The logs of stage/task_log.hpp, or null.
  // For each stage that has returned, by its key and position: the recovery count at that time.
  std::map<std::uint64_t, std::uint64_t> returned_stages{};
  std::shared_ptr<DirectoryKeys> directory_keys = std::make_shared<DirectoryKeys>();     // Subgroups share the job's.
  std::shared_ptr<ProcessHistory> process_history = std::make_shared<ProcessHistory>();  // Likewise.
};

struct LoopState {
  // What tells the data that a loop or a stage stores from that of any other call of this job: the communicator's
  // members, the position and `name`. It is equal for a call and its repetition after a restart.
  [[nodiscard]] CallKey allocate_call_key(std::string_view name) const {
    if (marked_calls && !history->directory_keys->is_in_scope())
      return marked_calls->keys.allocate_key(marked_calls->subgroup_key, name);
    return history->directory_keys->allocate_key({member_hash, member_hash}, name);
  }

  // The calls of a subgroup that has marks of its own.
  struct MarkedCalls {
    CallKey subgroup_key{};  // It differs from that of an earlier subgroup with the same members.
    DirectoryKeys keys{};
  };

  PositionTracker position;
  std::shared_ptr<ConnectionHistory> history;
  std::shared_ptr<MarkedCalls> marked_calls{};
  bool is_subgroup = false;
  bool is_in_loop = false;
  CallKey loop_key{};  // The call key of the latest outermost loop or stage.
  // Collective, and set during on_finish. A stage in that callback calls it before the recovery for a drain, so that
  // the loop copies what the draining hosts store.
  std::function<void()> copy_draining_output{};
  // Completes each recover() of the program, once a loop has ended on this communicator.
  Status (*finish_recovery)(Communicator&) = nullptr;
  int group_depth = 0;                                  // The open call groups.
  std::atomic<int> relocatable_depth = 0;               // See RelocatableScope.
  int supervised_depth = 0;                             // See SupervisedScope.
  std::atomic<bool> has_unrequested_placement = false;  // That of the epoch's settings.
  std::uint64_t job_id = 0;                             // Random. It outlives the job's launchers.
  std::uint64_t host_set_id = 0;                        // That of the epoch's settings.
  std::uint64_t member_hash = 0;                        // Of a subgroup's job ranks.
  std::shared_ptr<LoopReporter> reporter = std::make_shared<LoopReporter>();
  std::shared_ptr<SetRegistry> set_registry{};  // Null unless the launcher has --nodes.
  StorageHost storage_host{};                   // This rank's, without a disk. It has no launcher under a foreign one.
  std::function<void()> allow_relocation{};
  std::function<void()> update_timeout{};  // After a change of `supervised_depth`.
  std::function<StatusCode(const OutputReport&, Nanoseconds timeout_ns)>
      send_output_report{};  // See job::OutputNotice.
  // See job::DiskQuery. Returns nullopt after the timeout, and throws Error if the agent is lost.
  std::function<std::optional<std::uint64_t>(const MountKey&, Nanoseconds timeout_ns)> query_disk_id{};
};

}  // namespace rankscan::detail
