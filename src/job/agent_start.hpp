// The exchange by which a rank under a foreign launcher configures the rankscan-agent process that it has spawned.
#pragma once

#include <string>
#include <tuple>

#include "protocol/bootstrap/job_identity.hpp"
#include "protocol/epoch_config.hpp"

namespace rankscan::job {

// The agent's end of the socket pair.
inline constexpr int kAgentStartDescriptor = 3;

// The packet carries the listening Unix socket, then the agent's UDP socket if a bootstrap has bound it. The agent
// reads the other settings from the environment.
struct AgentStartRequest {
  int rank = 0;
  int rank_count = 1;
  int local_rank_count = 1;
  Nanoseconds recover_timeout_ns = 0;
  std::string rendezvous;
  protocol::Key key{};
  bool is_rendezvous_host = false;
  bool is_pinning_disabled = false;
  protocol::JobIdentity identity;

  static auto get_fields(auto& self) {
    return std::tie(self.rank, self.rank_count, self.local_rank_count, self.recover_timeout_ns, self.rendezvous,
                    self.key, self.is_rendezvous_host, self.is_pinning_disabled, self.identity);
  }
};

struct AgentStartReply {
  StatusCode code = StatusCode::kOk;
  std::string message;

  static auto get_fields(auto& self) { return std::tie(self.code, self.message); }
};

}  // namespace rankscan::job
