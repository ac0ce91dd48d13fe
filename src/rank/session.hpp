// A rank's connection to the agent of its host.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "context/committed_output.hpp"
#include "context/relocation.hpp"
#include "context/set_registry.hpp"
#include "rankscan/options.hpp"
#include "rankscan/status.hpp"
#include "system/file_descriptor.hpp"
#include "system/mount_table.hpp"

namespace rankscan::runtime {

struct CommunicatorSpec {
  std::uint64_t id = 0;        // 0 for the job's communicator.
  std::vector<int> job_ranks;  // The job rank of each member, in order. Empty for the job's communicator.
};

// One epoch of one communicator.
struct Attachment {
  int rank = 0;           // In the communicator.
  FileDescriptor memory;  // The host's shared memory, initialized by protocol::HostControl.
  FileDescriptor socket;  // The UDP socket of the rank's endpoint. Closed if there is only one endpoint.
  StorageHost storage_host;
};

// Thread-safe: communicators on different threads share one session.
class Session {
 public:
  // Finds the agent through the launcher's environment, or starts one. Throws Error.
  static std::shared_ptr<Session> connect(const ConnectOptions& options);
  virtual ~Session() = default;

  [[nodiscard]] virtual int get_job_rank() const = 0;

  // Blocks until all members have attached, which begins the communicator's next epoch. The first attachment also
  // binds the calling thread to its lane's core, if the agent asks for that. Throws Error.
  virtual Attachment attach(const CommunicatorSpec& spec) = 0;

  // Gives up the latest attachment for lack of a resource. The other members' calls fail with `reason`.
  virtual void cancel_attachment(std::uint64_t communicator_id, const std::string& reason) = 0;

  // Asks the agent to start a view change, if `epoch_id` is still the communicator's epoch. Does not block.
  virtual void notify_failure(std::uint64_t communicator_id, std::uint64_t epoch_id) noexcept = 0;

  // Does not block.
  virtual void report_relocation(Relocation /*relocation*/) {}

  // See job::CompletionNotice.
  virtual void declare_job_complete() noexcept = 0;

  // See job::OutputNotice. Returns the code of the reply, or that of the failed wait for it.
  virtual StatusCode send_output_report(const OutputReport& report, Nanoseconds timeout_ns) = 0;

  // See LoopState::query_disk_id.
  virtual std::optional<std::uint64_t> query_disk_id(const MountKey& mount, Nanoseconds timeout_ns) = 0;

  // After the first attachment. Null unless the launcher has --nodes.
  [[nodiscard]] virtual std::shared_ptr<SetRegistry> get_set_registry() { return nullptr; }

  // After this, the exit of the process does not fail the communicator.
  virtual void close(std::uint64_t communicator_id) noexcept = 0;
};

}  // namespace rankscan::runtime
