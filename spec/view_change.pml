/* The view change of src/protocol/view_change.cpp, with one lane on each host.
 *
 * A message that has been sent stays in the state, and any host may act on it at any time or never. That covers loss,
 * duplication, reordering, partitions, pauses and crashes. Any ballot may begin at any time, which covers all timers.
 *
 * Properties: all hosts learn the same decision; no host commits a step above the commit index; every member has
 * prepared it, and so needs no other host to finish. Each BUG_ macro removes one rule and must fail an assertion. */
#ifndef HOSTS
#define HOSTS 3
#endif
#ifndef BALLOTS
#define BALLOTS 2
#endif
#ifndef STEPS
#define STEPS 1
#endif

#define has_host(set, host) ((((set) >> (host)) & 1) != 0)
#define count_hosts(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) + (((set) >> 3) & 1))
#ifdef BUG_ANY_HALF_IS_A_QUORUM
#define is_quorum(set) (2 * count_hosts(set) >= HOSTS)
#else
#define is_quorum(set) (2 * count_hosts(set) + ((set) & 1) > HOSTS)
#endif

/* A proposal is its members and its commit index. It is never 0. */
#define make_proposal(members, commit_index) ((members) + 16 * (commit_index))
#define get_members(proposal) ((proposal) % 16)
#define get_commit_index(proposal) ((proposal) / 16)

typedef Host {
  bool is_frozen;
  byte prepared;
  byte reported; /* `prepared` at the freeze. */
  byte promised_ballot;
  byte accepted_ballot
}

typedef Ballot {
  byte promises;                /* The hosts that have sent kPromise, */
  byte accepted_ballots[HOSTS]; /* and what each had accepted then. */
  byte proposal;                /* Of kAccept, or 0. */
  byte votes                    /* The hosts that have sent kAccepted. */
}

Host hosts[HOSTS];
Ballot ballots[BALLOTS + 1];
byte committed; /* The greatest step that any host has committed on the fault-free path. */
byte decision;

/* Scratch variables; 0 between transitions. */
byte host, ballot, members, index, commit_index, highest;

inline freeze() {
  if
  :: !hosts[host].is_frozen -> hosts[host].is_frozen = true; hosts[host].reported = hosts[host].prepared
  :: else
  fi
}

inline prepare_step() {
  if
#ifdef BUG_PREPARE_AFTER_FREEZE
  :: hosts[host].prepared < STEPS -> hosts[host].prepared++
#else
  :: hosts[host].prepared < (hosts[host].is_frozen -> get_commit_index(decision) : STEPS) -> hosts[host].prepared++
#endif
  :: else
  fi
}

/* A confirm chain completes only if every host has prepared the step. */
inline commit_step() {
  committed = STEPS;
  for (index : 0 .. HOSTS - 1) {
    committed = (hosts[index].prepared < committed -> hosts[index].prepared : committed)
  }
}

inline on_prepare() {
  freeze();
  if
  :: ballot > hosts[host].promised_ballot ->
    hosts[host].promised_ballot = ballot;
    ballots[ballot].promises = ballots[ballot].promises | (1 << host);
    ballots[ballot].accepted_ballots[host] = hosts[host].accepted_ballot
  :: else
  fi
}

inline merge_promise() {
  highest = (ballots[ballot].accepted_ballots[index] > highest -> ballots[ballot].accepted_ballots[index] : highest);
#ifdef BUG_CUT_IS_THE_GREATEST
  commit_index = (commit_index == 255 || hosts[index].reported > commit_index -> hosts[index].reported : commit_index)
#else
  commit_index = (hosts[index].reported < commit_index -> hosts[index].reported : commit_index)
#endif
}

/* `members` are the hosts whose promises have arrived. */
inline propose() {
  if
  :: ballots[ballot].proposal == 0 && (members & ballots[ballot].promises) == members && is_quorum(members) ->
    commit_index = 255;
    for (index : 0 .. HOSTS - 1) {
      if
      :: has_host(members, index) -> merge_promise()
      :: else
      fi
    }
#ifdef BUG_IGNORE_ACCEPTED_PROPOSAL
    highest = 0;
#endif
    ballots[ballot].proposal = (highest != 0 -> ballots[highest].proposal : make_proposal(members, commit_index))
  :: else
  fi
}

inline on_accept() {
  freeze();
  if
#ifdef BUG_ACCEPT_BELOW_PROMISE
  :: ballots[ballot].proposal != 0 ->
#else
  :: ballots[ballot].proposal != 0 && ballot >= hosts[host].promised_ballot ->
#endif
    hosts[host].promised_ballot = ballot;
    hosts[host].accepted_ballot = ballot;
    ballots[ballot].votes = ballots[ballot].votes | (1 << host)
  :: else
  fi
}

inline decide() {
  if
  :: is_quorum(ballots[ballot].votes) ->
    assert(decision == 0 || decision == ballots[ballot].proposal);
    decision = ballots[ballot].proposal
  :: else
  fi
}

inline check_decision() {
  assert(decision == 0 || committed <= get_commit_index(decision));
  for (index : 0 .. HOSTS - 1) {
    assert(!has_host(get_members(decision), index) || hosts[index].reported >= get_commit_index(decision))
  }
}

active proctype cluster() {
  do
  :: atomic {
      select (host : 0 .. HOSTS - 1);
      select (ballot : 1 .. BALLOTS);
      /* `skip` keeps the `else` of each inline out of this selection. */
      if
      :: skip -> prepare_step()
      :: commit_step()
      :: skip -> on_prepare()
      :: select (members : 1 .. (1 << HOSTS) - 1); propose()
      :: skip -> on_accept()
      :: skip -> decide()
#ifdef BUG_RESTARTED_AGENT_VOTES
      :: hosts[host].promised_ballot = 0; hosts[host].accepted_ballot = 0
#endif
      fi;
      check_decision();
      host = 0; ballot = 0; members = 0; index = 0; commit_index = 0; highest = 0
    }
  od
}
