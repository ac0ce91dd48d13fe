#include "protocol/view_change/consensus_state.hpp"

#include <utility>

namespace rankscan::protocol {
namespace {

std::pair<Ballot, bool> get_phase(const ConsensusState& state) { return {state.ballot, state.is_accepting()}; }

void merge_reports(ConsensusState& state, const ConsensusState& other) {
  if (state.proposal) {
    state.reports.reset();
    state.suspected_hosts = {};
    return;
  }
  state.suspected_hosts.merge(other.suspected_hosts);
  if (!state.reports) {
    state.reports = other.reports;
  } else if (other.reports) {
    merge_summary(*state.reports, *other.reports);
  }
}

}  // namespace

void merge_and_vote(ConsensusState& state, const ConsensusState& other, int own_host) {
  if (state.is_decided) return;
  if (other.is_decided) {
    state = {.proposal = other.proposal, .is_decided = true};
    return;
  }
  if (get_phase(other) > get_phase(state)) {
    state.ballot = other.ballot;
    state.voters = other.voters;
  } else if (get_phase(other) == get_phase(state) && (!state.is_accepting() || state.proposal == other.proposal)) {
    state.voters.merge(other.voters);
  }
  if (other.proposal && (!state.proposal || other.proposal_ballot > state.proposal_ballot)) {
    state.proposal_ballot = other.proposal_ballot;
    state.proposal = other.proposal;
  }
  state.voters.insert(own_host);
  state.confirmed_execution = std::max(state.confirmed_execution, other.confirmed_execution);
  merge_reports(state, other);
}

}  // namespace rankscan::protocol
