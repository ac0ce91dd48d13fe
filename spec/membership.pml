/* The life of a job (src/protocol/membership). The voters of each membership choose one value by single-decree Paxos:
 * the next membership, or the job's outcome. Restarted hosts may retire from the job, and then start a new one.
 *
 * Each message is one atomic step of its receiver, at any later time or never. That covers loss, delay and every
 * partition, and a host that does not vote because it cannot store its state. A coordinator may propose any value,
 * which covers every timer and placement policy. It need not vote, which covers a duplicate of a running
 * host. Machines without state may stand in for any hosts in the new job.
 *
 * Checked:
 * - Each generation has one value, so the job has one sequence of memberships and at most one outcome.
 * - An agent runs only an epoch that was chosen with its own incarnation.
 * - An admission of learners needs only a quorum, and leaves each other host with ranks its vote.
 * - Ranks move, learners are admitted, and a job ends, only after the epoch has lost a host, so that it cannot complete a call.
 * - Once a new job has started, the old one cannot complete a call.
 *
 * MUTATION_OLD_COPY_VOTES and MUTATION_NEW_JOB_WITHOUT_STATE show the protocol's two limits: a rollback of the state
 * that the host cannot detect, and a new job of which no host remembers the old one.
 */
#ifndef HOSTS
#define HOSTS 3
#endif
#ifndef IDLE
#define IDLE 0 /* Voters without ranks at the start. */
#endif
#ifndef BALLOTS
#define BALLOTS 2 /* In all generations together. */
#endif
#ifndef RESTARTS
#define RESTARTS 1 /* With the stored state, an old copy of it, or none. */
#endif
#ifndef JOINS
#define JOINS 0 /* Reports of restarted hosts to the rendezvous of a new job. */
#endif

#define BIT(host) (1 << (host))
#define ALL_HOSTS (BIT(HOSTS) - 1)
#define HAS(set, host) (((set) & BIT(host)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define FIRST(set) ((set) & -(set))

/* A value is named by the ballot that created it. Value 0 is the first membership. An outcome has no voters. */
byte generation[BALLOTS + 1];
byte voters[BALLOTS + 1];
byte rank_hosts[BALLOTS + 1];
byte tie_breaker[BALLOTS + 1];
byte listed_states[BALLOTS + 1]; /* The hosts whose stored incarnations include the listed one. */
byte listed_agents[BALLOTS + 1]; /* The hosts whose running agent is the listed incarnation. */
bool is_placement[BALLOTS + 1];  /* Otherwise the previous epoch continues. */
bool is_admission[BALLOTS + 1];
byte chosen[BALLOTS + 1];        /* By generation. */
byte last_chosen;

/* DurableState. */
byte known[HOSTS];
byte promised[HOSTS];
byte accepted[HOSTS];
byte retired_count[HOSTS]; /* The host has retired from this many generations. */
byte restart_count;

/* Ballots. */
byte ballot_count;
byte base[BALLOTS + 1];
byte proposal[BALLOTS + 1];
byte votes[BALLOTS + 1];       /* In the current phase. */
byte coordinator[BALLOTS + 1]; /* Its host plus 1, or 0 once it has ended. */
byte greatest_accepted[BALLOTS + 1];

/* The rendezvous of the new job. A host may return to the old job after its report. */
byte join_count;
byte reported_membership;
byte reported_ballot;
byte retired_voters[BALLOTS + 1];
bool has_new_job;

#ifdef MUTATION_ANY_HALF_IS_A_QUORUM
#define IS_QUORUM(set, m) (2 * COUNT(set) >= COUNT(voters[m]))
#elif defined(MUTATION_MAJORITY_OF_THE_FIRST_MEMBERSHIP_SUFFICES)
#define IS_QUORUM(set, m) (2 * COUNT((set) & voters[m]) > COUNT(voters[m]) || 2 * COUNT(set) > HOSTS)
#else
#define IS_QUORUM(set, m) (2 * COUNT(set) + (((set) & tie_breaker[m]) != 0) > COUNT(voters[m]))
#endif

#ifdef MUTATION_LEARNER_VOTES
#define IS_LISTED_VOTER(m, h) HAS(voters[m], h)
#elif defined(MUTATION_MAJORITY_OF_THE_FIRST_MEMBERSHIP_SUFFICES)
#define IS_LISTED_VOTER(m, h) true
#else
#define IS_LISTED_VOTER(m, h) HAS(voters[m] & listed_states[m], h)
#endif

#define HAS_RETIRED(m, h) (retired_count[h] > generation[m])
#ifdef MUTATION_RETIRED_HOST_VOTES
#define IS_VOTER(m, h) IS_LISTED_VOTER(m, h)
#else
#define IS_VOTER(m, h) (IS_LISTED_VOTER(m, h) && !HAS_RETIRED(m, h))
#endif

#ifdef MUTATION_VOTE_BEFORE_CATCHING_UP
#define IS_CURRENT(b, h) true
#else
#define IS_CURRENT(b, h) (known[h] == base[b])
#endif

#ifdef MUTATION_ACCEPT_BELOW_PROMISE
#define MAY_ANSWER(b, h) (promised[h] <= b || proposal[b] != 0)
#else
#define MAY_ANSWER(b, h) (promised[h] <= b)
#endif

#ifdef MUTATION_IGNORE_ACCEPTED_PROPOSAL
#define MUST_REPEAT(b) false
#else
#define MUST_REPEAT(b) (greatest_accepted[b] != 0)
#endif

#ifdef MUTATION_RUN_THE_EPOCH_OF_A_PREDECESSOR
#define IS_MEMBER(m, h) HAS(rank_hosts[m] & listed_states[m], h)
#else
#define IS_MEMBER(m, h) HAS(rank_hosts[m] & listed_agents[m], h)
#endif

#ifdef MUTATION_RETIRED_HOST_RUNS_THE_EPOCH
#define RUNS_EPOCH(m, h) IS_MEMBER(m, h)
#else
#define RUNS_EPOCH(m, h) (IS_MEMBER(m, h) && !HAS_RETIRED(m, h))
#endif

#define HAS_RANK_VOTER(b) ((votes[b] & rank_hosts[base[b]]) != 0)
#ifdef MUTATION_IDLE_HOSTS_CHOOSE_THE_OUTCOME
#define MAY_END_JOB(b) true
#else
#define MAY_END_JOB(b) HAS_RANK_VOTER(b)
#endif

#ifdef MUTATION_IDLE_HOSTS_MOVE_RANKS
#define MAY_MOVE_RANKS(b) true
#else
#define MAY_MOVE_RANKS(b) HAS_RANK_VOTER(b)
#endif

#define LEARNERS(m) (rank_hosts[m] & ~listed_states[m])

#ifdef MUTATION_IDLE_HOSTS_END_A_JOB
#define IS_FENCED(m) IS_QUORUM(retired_voters[m], m)
#else
#define IS_FENCED(m) (IS_QUORUM(retired_voters[m], m) && (retired_voters[m] & rank_hosts[m]) != 0)
#endif

#ifdef MUTATION_NEW_JOB_IGNORES_PROPOSAL
#define IS_PROPOSAL_FENCED true
#else
#define IS_PROPOSAL_FENCED \
  (reported_ballot == 0 || voters[proposal[reported_ballot]] == 0 || IS_FENCED(proposal[reported_ballot]))
#endif

#ifdef MUTATION_NEW_JOB_WITHOUT_STATE
#define MAY_START_NEW_JOB (join_count == 0)
#else
#define MAY_START_NEW_JOB (IS_FENCED(reported_membership) && IS_PROPOSAL_FENCED)
#endif

/* An agent stops coordinating when it promises a greater ballot, learns a value or dies. */
inline end_ballots_below(limit) {
  for (i : 1 .. limit - 1) {
    if
    :: coordinator[i] == h + 1 -> coordinator[i] = 0; votes[i] = 0; greatest_accepted[i] = 0
    :: else
    fi
  }
}

inline learn_value(value) {
  known[h] = value; promised[h] = 0; accepted[h] = 0;
  end_ballots_below(BALLOTS + 1)
}

inline choose_value(value) {
  assert(chosen[generation[value]] == 0 || chosen[generation[value]] == value);
  assert((!is_placement[value] && voters[value] != 0) || listed_agents[base[value]] != rank_hosts[base[value]]);
  assert(!is_admission[value] || (rank_hosts[value] & listed_states[base[value]] & ~listed_states[value]) == 0);
  chosen[generation[value]] = value;
  last_chosen = (generation[value] > generation[last_chosen] -> value : last_chosen)
}

inline answer_poll() {
  end_ballots_below(b);
  promised[h] = (promised[h] > b -> promised[h] : b);
  votes[b] = votes[b] | (IS_VOTER(base[b], h) -> BIT(h) : 0);
  if
  :: proposal[b] != 0 -> accepted[h] = b
  :: else -> greatest_accepted[b] = (accepted[h] > greatest_accepted[b] -> accepted[h] : greatest_accepted[b])
  fi;
  if
  :: proposal[b] != 0 && IS_QUORUM(votes[b], base[b]) -> choose_value(proposal[b])
  :: else
  fi
}

inline count_retirement(value, host) {
  retired_voters[value] =
      retired_voters[value] | (IS_LISTED_VOTER(value, host) && HAS_RETIRED(value, host) -> BIT(host) : 0)
}

/* A voter with ranks has reported that they have left the epoch. */
inline end_epoch() { listed_agents[base[b]] = (HAS_RANK_VOTER(b) -> 0 : listed_agents[base[b]]) }

/* The tie-breaker keeps its role while it has ranks. The role then passes to the first host that keeps its ranks. */
inline place_ranks() {
  is_placement[b] = true;
  end_epoch();
  select (i : 1 .. ALL_HOSTS);
  rank_hosts[b] = i | ((i & rank_hosts[base[b]]) == 0 -> BIT(h) : 0);
  listed_agents[b] = rank_hosts[b];
  listed_states[b] = rank_hosts[b];
  i = rank_hosts[b] & rank_hosts[base[b]];
  tie_breaker[b] = ((i & tie_breaker[base[b]]) != 0 -> tie_breaker[base[b]] : FIRST(i))
}

/* The ranks stay. Any of the learners get their votes, whichever other hosts are silent. */
inline admit_learners() {
  is_placement[b] = true; is_admission[b] = true;
  end_epoch();
  rank_hosts[b] = rank_hosts[base[b]]; tie_breaker[b] = tie_breaker[base[b]];
  select (i : 1 .. ALL_HOSTS);
  listed_agents[b] = i & LEARNERS(base[b]);
#ifdef MUTATION_ADMISSION_FORGETS_SILENT_VOTERS
  listed_states[b] = listed_agents[b] | (votes[b] & rank_hosts[b])
#else
  listed_states[b] = listed_agents[b] | (listed_states[base[b]] & rank_hosts[b])
#endif
}

inline create_membership() {
  if
  :: MAY_MOVE_RANKS(b) -> place_ranks()
  :: MAY_MOVE_RANKS(b) && LEARNERS(base[b]) != 0 -> admit_learners()
  :: rank_hosts[b] = rank_hosts[base[b]]; tie_breaker[b] = tie_breaker[base[b]];
     listed_agents[b] = listed_agents[base[b]]; listed_states[b] = listed_states[base[b]] & rank_hosts[b]
  fi;
  select (i : 0 .. ALL_HOSTS);
  voters[b] = rank_hosts[b] | i;
  listed_states[b] = listed_states[b] | (i & ~rank_hosts[b]);
  for (i : 0 .. HOSTS - 1) { count_retirement(b, i) }
}

inline propose_value() {
  if
  :: MUST_REPEAT(b) -> proposal[b] = proposal[greatest_accepted[b]]
  :: else ->
     proposal[b] = b; generation[b] = generation[base[b]] + 1;
     if
     :: ballot_count < BALLOTS || JOINS > 0 -> create_membership() /* Otherwise its hosts do not matter. */
     :: MAY_END_JOB(b) -> end_epoch() /* An outcome. */
#ifdef MUTATION_OUTCOME_NEEDS_NO_VOTES
        ; choose_value(b)
#endif
     :: else -> voters[b] = ALL_HOSTS
     fi
  fi;
  votes[b] = 0; greatest_accepted[b] = 0
}

inline restart_agent() {
  for (i : 0 .. BALLOTS) { listed_agents[i] = listed_agents[i] & ~BIT(h) }
  end_ballots_below(BALLOTS + 1);
#ifdef MUTATION_PROMISE_IS_NOT_STORED
  promised[h] = accepted[h];
#elif defined(MUTATION_PROPOSAL_IS_NOT_STORED)
  accepted[h] = 0;
#endif
  assert(!RUNS_EPOCH(known[h], h))
}

/* An empty state, or a copy of any earlier one. The host detects the copy, and revokes its votes. */
inline roll_back_state() {
  select (i : 0 .. generation[known[h]]);
  learn_value(chosen[i]);
#ifndef MUTATION_OLD_COPY_VOTES
  for (i : 0 .. BALLOTS) { listed_states[i] = listed_states[i] & ~BIT(h) }
#endif
  retired_count[h] = 0
}

/* The host retires from its membership and, if b is 2, from that membership's successor. */
inline report_to_rendezvous() {
  join_count++;
  b = generation[known[h]] + b;
  retired_count[h] = (b > retired_count[h] -> b : retired_count[h]);
  for (i : 0 .. BALLOTS) { count_retirement(i, h) }
  if
  :: generation[known[h]] > generation[reported_membership] -> reported_membership = known[h]; reported_ballot = accepted[h]
  :: known[h] == reported_membership && accepted[h] > reported_ballot -> reported_ballot = accepted[h]
  :: else
  fi
}

/* A call needs every host with ranks. */
inline check_old_job() {
  b = 0;
  for (i : 0 .. HOSTS - 1) { b = b | (RUNS_EPOCH(last_chosen, i) -> BIT(i) : 0) }
  has_new_job = has_new_job || MAY_START_NEW_JOB;
  assert(!(has_new_job && b != 0 && b == rank_hosts[last_chosen]))
}

active proctype job() {
  byte b, h, i;
  voters[0] = ALL_HOSTS; rank_hosts[0] = ALL_HOSTS >> IDLE; tie_breaker[0] = BIT(0);
  listed_states[0] = ALL_HOSTS; listed_agents[0] = rank_hosts[0];
  do
  :: atomic {
       select (h : 0 .. HOSTS - 1);
       select (b : 1 .. BALLOTS);
       if
       :: b == ballot_count + 1 && HAS(rank_hosts[known[h]], h) ->
          ballot_count = b; base[b] = known[h]; coordinator[b] = h + 1
       :: coordinator[b] != 0 && IS_CURRENT(b, h) && MAY_ANSWER(b, h) -> answer_poll()
       :: coordinator[b] == h + 1 && proposal[b] == 0 && IS_QUORUM(votes[b], base[b]) -> propose_value()
       :: chosen[b] != 0 && b > generation[known[h]] -> learn_value(chosen[b])
       :: b == 1 && restart_count < RESTARTS ->
          restart_count++;
          restart_agent();
          if
          :: roll_back_state()
          :: skip
          fi
       :: b == 1 && join_count < JOINS && voters[known[h]] != 0 ->
          if
          :: retired_count[h] == 0 -> restart_agent()
          :: else
          fi;
          select (b : 1 .. 2);
          report_to_rendezvous()
       :: else
       fi;
       check_old_job();
       b = 0; h = 0; i = 0
     }
  od
}
