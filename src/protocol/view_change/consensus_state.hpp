// All that one host knows of one view change. It is the only message of the protocol.
//
// States form a join-semilattice, so a host merges what it receives and forwards the result. One state stands for the
// Paxos messages of all hosts in `voters`. spec/view_change.pml is the model.
#pragma once

#include <optional>

#include "protocol/quorum.hpp"
#include "protocol/view_change/proposal.hpp"

namespace rankscan::protocol {

// The ballot that ends the voting on one overlay. It has no proposal, and no ballot follows it.
inline constexpr Ballot kFencingBallot{UINT32_MAX};

struct ConsensusState {
  Ballot ballot;
  // The hosts of the job that have promised `ballot` or, if is_accepting(), accepted its proposal.
  IndexSet voters;
  // The highest ballot that is known to have a proposal. No voter had accepted a higher one when it voted.
  Ballot proposal_ballot;
  std::optional<Proposal> proposal;
  bool is_decided = false;  // A quorum has accepted `proposal`.

  // These two are dropped once there is a proposal, because every later ballot repeats one.
  std::optional<ReportSummary> reports;
  IndexSet suspected_hosts;  // Hosts of the job with which a neighbor has stopped exchanging heartbeats.

  ExecutionIndex confirmed_execution = 0;  // Every lane of the epoch has prepared this execution.

  [[nodiscard]] bool is_accepting() const { return proposal && proposal_ballot == ballot; }
  [[nodiscard]] bool is_fenced() const { return ballot == kFencingBallot; }
  [[nodiscard]] bool is_well_formed() const { return proposal_ballot <= ballot && (proposal || !is_decided); }

  bool operator==(const ConsensusState&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.ballot, self.voters, self.proposal_ballot, self.proposal, self.is_decided, self.reports,
                    self.suspected_hosts, self.confirmed_execution);
  }
};

// Merges `other` into the state of `own_host`, which votes in the resulting phase.
void merge_and_vote(ConsensusState& state, const ConsensusState& other, int own_host);

}  // namespace rankscan::protocol
