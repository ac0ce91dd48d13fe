// Finds the agent of the calling rank's host, or starts it.
#pragma once

#include "protocol/decision.hpp"
#include "rankscan/options.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::runtime {

struct AgentConnection {
  FileDescriptor socket;
  int job_rank = 0;
  Nanoseconds recover_timeout_ns = kNever;
  // A rank started the agent. A foreign launcher may kill it as soon as the host's last rank has exited.
  bool is_agent_unsupervised = false;
  std::function<void()> on_success;  // If it is not empty, the session calls it when it gets its first epoch.
};

// Throws Error.
AgentConnection connect_to_agent(const ConnectOptions& options);

}  // namespace rankscan::runtime
