// The packets between a rank and the agent of its host.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "context/committed_output.hpp"
#include "context/relocation.hpp"
#include "protocol/decision.hpp"
#include "rankscan/options.hpp"
#include "system/mount_table.hpp"

namespace rankscan::job {

// Covers these packets and the layout of the shared memory.
inline constexpr std::uint32_t kAgentProtocolVersion = 10;

// The first packet of a connection. Its first fields are the same in every version.
struct Hello {
  std::uint32_t version = kAgentProtocolVersion;
  int job_rank = 0;
  std::optional<Nanoseconds> timeout_ns;  // From ConnectOptions.
  std::optional<Agreement> agreement;
  Parenthesisation parenthesisation = Parenthesisation::kAuto;
  bool has_mapping_limit = false;  // The rank can have one that its agent lacks.
  std::uint64_t image_id = 0;      // Random. It differs after an exec, which keeps the process identifier.
  bool is_killed_with_parent = false;
  std::string program_name;  // This and the next two are set by describe_own_program.
  std::string executable;    // Its canonical path.
  std::vector<std::string> command_line;

  static auto get_fields(auto& self) {
    return std::tie(self.version, self.job_rank, self.timeout_ns, self.agreement, self.parenthesisation,
                    self.has_mapping_limit, self.image_id, self.is_killed_with_parent, self.program_name,
                    self.executable, self.command_line);
  }
};

struct AttachRequest {
  std::uint64_t request_id = 0;
  std::uint64_t communicator_id = 0;
  std::vector<int> job_ranks;

  static auto get_fields(auto& self) { return std::tie(self.request_id, self.communicator_id, self.job_ranks); }
};

// The rank will not use the epoch that it has requested, so the other members' calls fail with `code`.
struct CancelRequest {
  std::uint64_t communicator_id = 0;
  StatusCode code = StatusCode::kInterrupted;
  std::string description;  // Follows "rank N ".

  static auto get_fields(auto& self) { return std::tie(self.communicator_id, self.code, self.description); }
};

struct FailureNotice {
  std::uint64_t communicator_id = 0;
  std::uint64_t epoch_id = 0;
};

struct CloseNotice {
  std::uint64_t communicator_id = 0;
};

// The work of the whole job is complete. The agent sends an AttachReply once the loss of its host cannot undo that.
struct CompletionNotice {
  std::uint64_t request_id = 0;
};

// The AttachReply has kOk once the job's membership has the report, and kTimeout if the rank should repeat the request.
struct OutputNotice {
  std::uint64_t request_id = 0;
  OutputReport report;
  Nanoseconds timeout_ns = 0;

  static auto get_fields(auto& self) { return std::tie(self.request_id, self.report, self.timeout_ns); }
};

// The AttachReply has the disk id of a mount of the rank, or kTimeout if the rank should repeat the request. The agent
// names the disk because it must find it again after the rank, and perhaps the rank's mount namespace, has ended.
struct DiskQuery {
  std::uint64_t request_id = 0;
  MountKey mount;
  Nanoseconds timeout_ns = 0;
};

// The rank's Relocation has increased.
struct RelocationNotice {
  Relocation relocation = Relocation::kUnknown;
};

using RankMessage = std::variant<Hello, AttachRequest, CancelRequest, FailureNotice, CloseNotice, CompletionNotice,
                                 OutputNotice, DiskQuery, RelocationNotice>;

inline constexpr std::uint64_t kAnyRequest = 0;  // In the reply by which the agent refuses a connection.
// In a reply to the Hello, whose packet carries a descriptor for kill_on_hangup.
inline constexpr std::uint64_t kHangupPipeRequest = UINT64_MAX;
// In a reply to the Hello, whose packet carries the descriptors of a SharedSetRegistry.
inline constexpr std::uint64_t kSetRegistryRequest = UINT64_MAX - 1;
inline constexpr int kNoCore = -1;

// On success the packet carries the shared memory and, if there are several endpoints, the endpoint's socket.
struct AttachReply {
  std::uint64_t request_id = kAnyRequest;
  StatusCode code = StatusCode::kOk;
  std::string message;
  int rank = 0;
  int core = kNoCore;
  int descriptor_count = 0;
  StorageHost storage_host;
  FailureCause failure_cause = FailureCause::kUnspecified;
  Nanoseconds split_timeout_ns = 0;  // With an epoch: for how long the agent waits for a subgroup's members.

  static auto get_fields(auto& self) {
    return std::tie(self.request_id, self.code, self.message, self.rank, self.core, self.descriptor_count,
                    self.storage_host, self.failure_cause, self.split_timeout_ns);
  }
};

}  // namespace rankscan::job
