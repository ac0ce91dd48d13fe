/* The view change of src/protocol/view_change (view_change.cpp, consensus_state.cpp), with one lane on each host.
 *
 * The communicator is on the hosts in the bitmap GROUP; the job's other hosts only vote and relay. A host may merge any
 * host's current state at any time or never, and one earlier state of any host is in flight, for any host to merge any
 * number of times. That covers loss, duplication, delay, partitions, pauses and crashes. Any host of the group may begin
 * a ballot or a round at any time, which covers all timers and suspicions.
 *
 * Properties: all hosts learn the same decision; no host commits an execution above the commit index; every member has
 * prepared it, and so needs no other host to finish. Each MUTATION_ macro removes one rule and must fail an
 * assertion. */
#ifndef HOSTS
#define HOSTS 3
#endif
#ifndef GROUP
#define GROUP ((1 << HOSTS) - 1)
#endif
#ifndef ROUNDS
#define ROUNDS 1
#endif
#ifndef EXECUTIONS
#define EXECUTIONS 1
#endif
#ifndef DELAYED
#define DELAYED 1 /* 0 omits the state in flight. */
#endif

#define has_host(set, host) ((((set) >> (host)) & 1) != 0)
#define count_hosts(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) + (((set) >> 3) & 1))
#define is_majority(set) (2 * count_hosts(set) + ((set) & 1) > HOSTS)
#if defined(MUTATION_ANY_HALF_IS_A_QUORUM)
#define is_quorum(set) (2 * count_hosts(set) >= HOSTS)
#elif defined(MUTATION_MAJORITY_OF_SUBGROUP_IS_A_QUORUM)
#define is_quorum(set) (is_majority(set) || 2 * count_hosts((set) & GROUP) > count_hosts(GROUP))
#else
#define is_quorum(set) (is_majority(set) || ((set) & GROUP) == GROUP)
#endif

/* A proposal is its members and its commit index. It is never 0. */
#define make_proposal(members, commit_index) ((members) + 16 * (commit_index))
#define get_members(proposal) ((proposal) % 16)
#define get_commit_index(proposal) ((proposal) / 16)

/* A ballot is 8 * round, plus 0 without a coordinator, 1 for any coordinator, or 2 + the coordinator. */
#define ANY_COORDINATOR 1
#define get_own_ballot(ballot) ((ballot) / 8 * 8 + 2 + host)
#define is_accepting(state) (state.proposal != 0 && state.proposal_ballot == state.ballot)
#define get_phase(state) (2 * state.ballot + is_accepting(state))

typedef ConsensusState {
  byte ballot;
  byte voters;
  byte proposal_ballot;
  byte proposal;
  byte reports /* The hosts whose reports have been merged. They determine the summary. */
}

ConsensusState states[HOSTS + 1]; /* The last is in flight. */
byte prepared[HOSTS];
byte reported[HOSTS]; /* `prepared` at the freeze. */
byte frozen_hosts;
byte committed; /* The greatest execution that any host has committed on the fault-free path. */
byte decision;

/* Scratch variables; 0 between transitions. */
byte host, sender, index, commit_index;

#define own states[host]
#define other states[sender]

inline prepare_execution() {
  if
#ifdef MUTATION_PREPARE_AFTER_FREEZE
  :: prepared[host] < EXECUTIONS -> prepared[host]++
#else
  :: prepared[host] < (has_host(frozen_hosts, host) -> get_commit_index(decision) : EXECUTIONS) -> prepared[host]++
#endif
  :: else
  fi;
  /* A confirm chain completes only if every host has prepared the execution. */
  committed = EXECUTIONS;
  for (index : 0 .. HOSTS - 1) {
    committed = (has_host(GROUP, index) && prepared[index] < committed -> prepared[index] : committed)
  }
}

inline vote() {
  own.voters = own.voters | (1 << host);
  own.reports = (own.proposal == 0 -> own.reports : 0)
}

inline freeze() {
  frozen_hosts = frozen_hosts | (1 << host);
  reported[host] = prepared[host];
  own.reports = own.reports | (1 << host);
  vote()
}

inline merge_and_vote() {
  if
  :: get_phase(other) > get_phase(own) ->
    own.ballot = other.ballot;
#ifdef MUTATION_VOTES_OUTLIVE_THEIR_PHASE
    own.voters = own.voters | other.voters
#else
    own.voters = other.voters
#endif
  :: get_phase(other) == get_phase(own) -> own.voters = own.voters | other.voters
#ifdef MUTATION_ACCEPT_BELOW_PROMISE
  :: get_phase(other) < get_phase(own) && is_accepting(other) -> own.ballot = other.ballot; own.voters = other.voters
#endif
  :: else
  fi;
  if
  :: other.proposal_ballot > own.proposal_ballot ->
    own.proposal_ballot = other.proposal_ballot;
    own.proposal = other.proposal
  :: else
  fi;
  own.reports = own.reports | other.reports;
  vote()
}

inline delay_state() {
  states[HOSTS].ballot = own.ballot;
  states[HOSTS].voters = own.voters;
  states[HOSTS].proposal_ballot = own.proposal_ballot;
  states[HOSTS].proposal = own.proposal;
  states[HOSTS].reports = own.reports
}

inline begin_ballot(new_ballot) {
  own.ballot = new_ballot;
  own.voters = 1 << host
}

inline compose_proposal(members) {
  commit_index = reported[host];
  for (index : 0 .. HOSTS - 1) {
#ifdef MUTATION_COMMIT_INDEX_IS_THE_GREATEST
    commit_index = (has_host(members, index) && reported[index] > commit_index -> reported[index] : commit_index)
#else
    commit_index = (has_host(members, index) && reported[index] < commit_index -> reported[index] : commit_index)
#endif
  }
  own.proposal = make_proposal(members, commit_index)
}

inline propose() {
  if
  :: own.proposal == 0 -> compose_proposal(own.reports)
#ifdef MUTATION_IGNORE_ACCEPTED_PROPOSAL
  :: else -> compose_proposal((own.voters & frozen_hosts))
#else
  :: else
#endif
  fi;
  own.proposal_ballot = own.ballot;
  own.voters = 0;
  vote()
}

inline check_decision() {
  assert(decision == 0 || committed <= get_commit_index(decision));
  for (index : 0 .. HOSTS - 1) {
    assert(!has_host(get_members(decision), index) || reported[index] >= get_commit_index(decision))
  }
  host = 0; sender = 0; index = 0; commit_index = 0
}

#define is_frozen has_host(frozen_hosts, host)
#ifdef MUTATION_QUORUM_NEEDS_NO_COORDINATOR
#define has_all_reports is_quorum(own.reports)
#else
#define has_all_reports (own.reports == GROUP)
#endif

active proctype cluster() {
  do
  :: atomic {
      select (host : 0 .. HOSTS - 1);
      if
      :: d_step { has_host(GROUP, host) -> prepare_execution(); skip }
      :: d_step { has_host(GROUP, host) && !is_frozen -> freeze() }
      :: select (sender : 0 .. HOSTS); d_step { merge_and_vote() }
      :: d_step { DELAYED -> delay_state() }
      :: d_step { is_frozen && own.ballot == 0 && has_all_reports -> own.ballot = ANY_COORDINATOR; propose() }
      :: d_step { is_frozen && own.ballot % 8 == 0 -> begin_ballot(get_own_ballot(own.ballot)) }
      :: d_step { is_frozen && own.ballot / 8 + 1 < ROUNDS -> begin_ballot(own.ballot / 8 * 8 + 8) }
      :: d_step {
          is_frozen && own.ballot == get_own_ballot(own.ballot) && !is_accepting(own) && is_quorum(own.voters) ->
          propose()
        }
      :: d_step {
          is_frozen && is_accepting(own) && is_quorum(own.voters) ->
          assert(decision == 0 || decision == own.proposal);
          decision = own.proposal
        }
#ifdef MUTATION_RESTARTED_AGENT_VOTES
      :: d_step { own.ballot = 0; own.voters = 0; own.proposal_ballot = 0; own.proposal = 0; own.reports = frozen_hosts & (1 << host) }
#endif
      :: skip
      fi;
      d_step { check_decision() }
    }
  od
}
