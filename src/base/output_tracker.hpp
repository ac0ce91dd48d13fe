// How a rank's communicators report the job's epochs and its end to loop::OutputHolders.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/time.hpp"
#include "rankscan/status.hpp"

namespace rankscan {

class Communicator;

namespace detail {

class OutputTracker {
 public:
  virtual ~OutputTracker() = default;

  // True if this host knows of a finished loop whose output can be lost with a host.
  [[nodiscard]] virtual bool has_records() const = 0;
  // Collective on the job's communicator if `has_any_host_records`. Throws Error.
  virtual void begin_epoch(Communicator& job, bool has_any_host_records) = 0;
  // Before this rank reports an error. It delays the report if the launcher's death may have caused that error.
  virtual void wait_if_orphaned() noexcept = 0;
  // Before this rank closes the job's communicator. It records a loss for the agent.
  virtual void check_disks() noexcept = 0;
  // The same before a declaration. Returns false if the job's output may be incomplete.
  [[nodiscard]] virtual bool can_declare_completion() noexcept = 0;
};

// The arguments of a job::ReplicationRequest.
struct RecordReplication {
  std::vector<std::uint64_t> loop_ids;
  Nanoseconds timeout_ns = 0;
  Nanoseconds elapsed_ns = 0;
};

// Sends that request to the agent. Returns the code of its reply, or that of the failed wait for it.
using ReplicateRecords = std::function<StatusCode(const RecordReplication&)>;

// The loop layer defines it.
std::shared_ptr<OutputTracker> make_output_tracker(ReplicateRecords replicate_records);

}  // namespace detail
}  // namespace rankscan
