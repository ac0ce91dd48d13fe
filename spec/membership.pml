/* The sequence of memberships (src/protocol/membership): the agents of each membership choose the next one by
 * single-decree Paxos. The next one may drop hosts, add spares, and list restarted agents.
 *
 * Each message is one atomic step of its receiver, at any later time or never. That covers loss, delay and every
 * partition. A coordinator may propose any membership, which covers every outcome of the timers.
 *
 * Checked: each generation has one membership, so two sets of hosts never both continue; and an agent runs the epoch
 * only of a membership that was chosen with its incarnation.
 *
 * A quorum that has every host may count restarted agents. That is safe while one agent remembers each chosen value,
 * so an agent restarts only if that stays true. MUTATION_ALL_VOTERS_RESTART shows that this assumption is needed.
 */
#ifndef HOSTS
#define HOSTS 3
#endif
#ifndef BALLOTS
#define BALLOTS 2 /* In all generations together. */
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif

#define BIT(host) (1 << (host))
#define ALL_HOSTS (BIT(HOSTS) - 1)
#define HAS(set, host) (((set) & BIT(host)) != 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define FIRST(set) ((set) & -(set))

/* A membership is named by the ballot that created it. Membership 0 is the first. */
byte hosts[BALLOTS + 1];
byte members[BALLOTS + 1]; /* The listed hosts whose current agent is the listed incarnation. */
byte generation[BALLOTS + 1];
byte chosen[BALLOTS + 1]; /* By generation. */

/* Agents. A restarted one fetches any chosen membership, which may be an old one. */
byte known[HOSTS];
byte promised[HOSTS];
byte accepted[HOSTS];
byte restart_count;

/* Ballots. */
byte ballot_count;
byte base[BALLOTS + 1];
byte proposal[BALLOTS + 1];
byte voters[BALLOTS + 1]; /* In the current phase. */
byte member_voters[BALLOTS + 1];
byte restarted_voters[BALLOTS + 1];
byte coordinator[BALLOTS + 1]; /* Its host plus 1, or 0 once it has ended. */
byte greatest_accepted[BALLOTS + 1];

#ifdef MUTATION_MAJORITY_OF_THE_FIRST_MEMBERSHIP_SUFFICES
#define IS_OTHER_QUORUM(b) (2 * COUNT(voters[b]) > HOSTS && restart_count == 0)
#define MAY_VOTE(b, h) true
#else
#define IS_OTHER_QUORUM(b) false
#define MAY_VOTE(b, h) HAS(hosts[base[b]], h)
#endif

#ifdef MUTATION_ANY_HALF_IS_A_QUORUM
#define TIE_BREAK(b) 1
#else
#define TIE_BREAK(b) ((member_voters[b] & FIRST(hosts[base[b]])) != 0)
#endif
#define HAS_QUORUM(b) \
  (2 * COUNT(member_voters[b]) + TIE_BREAK(b) > COUNT(hosts[base[b]]) || voters[b] == hosts[base[b]] || IS_OTHER_QUORUM(b))

#ifdef MUTATION_RESTARTED_AGENT_COUNTS_AS_A_MEMBER
#define IS_MEMBER(m, h) HAS(hosts[m], h)
#else
#define IS_MEMBER(m, h) HAS(members[m], h)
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
#define RUNS_EPOCH(m, h) HAS(hosts[m], h)
#else
#define RUNS_EPOCH(m, h) HAS(members[m], h)
#endif

/* For the check only: the agents that restarted after a membership was created, and so have none of its state. */
byte younger_agents[BALLOTS + 1];

/* An agent stops coordinating when it promises a greater ballot, adopts a membership or dies. */
inline end_ballots_below(limit) {
  for (i : 1 .. limit - 1) { coordinator[i] = (coordinator[i] == h + 1 -> 0 : coordinator[i]) }
}

inline adopt_membership() {
  if
  :: known[h] != chosen[b] -> known[h] = chosen[b];
     promised[h] = 0; accepted[h] = 0; end_ballots_below(BALLOTS + 1)
  :: else
  fi;
  assert(!(RUNS_EPOCH(known[h], h) && HAS(younger_agents[known[h]], h)))
}

inline answer_poll() {
  end_ballots_below(b);
  promised[h] = (promised[h] > b -> promised[h] : b);
  voters[b] = voters[b] | BIT(h);
  member_voters[b] = member_voters[b] | (IS_MEMBER(base[b], h) -> BIT(h) : 0);
  if
  :: proposal[b] != 0 -> accepted[h] = b
  :: else -> greatest_accepted[b] = (accepted[h] > greatest_accepted[b] -> accepted[h] : greatest_accepted[b])
  fi;
  if
  :: proposal[b] != 0 && HAS_QUORUM(b) ->
     assert(chosen[generation[proposal[b]]] == 0 || chosen[generation[proposal[b]]] == proposal[b]);
     chosen[generation[proposal[b]]] = proposal[b]
  :: else
  fi
}

inline propose_membership() {
  if
  :: MUST_REPEAT(b) -> proposal[b] = proposal[greatest_accepted[b]]
  :: else ->
     /* The hosts of a membership matter only if a ballot remains for its successor. */
     if
     :: ballot_count < BALLOTS -> select (i : 1 .. ALL_HOSTS)
     :: else -> i = ALL_HOSTS
     fi;
     proposal[b] = b; hosts[b] = i; members[b] = i; generation[b] = generation[base[b]] + 1
  fi;
  voters[b] = 0; member_voters[b] = 0; greatest_accepted[b] = 0
}

/* Sets `is_remembered` unless agent h is the last that has accepted some proposal. */
inline check_memory() {
  is_remembered = true;
#ifndef MUTATION_ALL_VOTERS_RESTART
  for (i : 1 .. BALLOTS) {
    if
    :: proposal[i] != 0 && HAS(voters[i], h) && (voters[i] & ~restarted_voters[i] & ~BIT(h)) == 0 -> is_remembered = false
    :: else
    fi
  }
#endif
}

inline restart_agent() {
  restart_count++;
  for (i : 0 .. ballot_count) {
    if
    :: i == 0 || proposal[i] == i -> members[i] = members[i] & ~BIT(h); younger_agents[i] = younger_agents[i] | BIT(h)
    :: else
    fi;
    restarted_voters[i] = restarted_voters[i] | (proposal[i] != 0 -> (voters[i] & BIT(h)) : 0)
  }
  promised[h] = 0; accepted[h] = 0; end_ballots_below(BALLOTS + 1);
  if
  :: b = 0
  :: chosen[b] != 0
  fi;
  adopt_membership()
}

active proctype job() {
  byte b, h, i;
  bool is_remembered;
  hosts[0] = ALL_HOSTS; members[0] = ALL_HOSTS;
  do
  :: atomic {
       select (h : 0 .. HOSTS - 1);
       select (b : 1 .. BALLOTS);
       if
       :: b == ballot_count + 1 && HAS(hosts[known[h]], h) ->
          ballot_count = b; base[b] = known[h]; coordinator[b] = h + 1; answer_poll()
       :: coordinator[b] != 0 && IS_CURRENT(b, h) && MAY_VOTE(b, h) && MAY_ANSWER(b, h) -> answer_poll()
       :: coordinator[b] == h + 1 && proposal[b] == 0 && HAS_QUORUM(b) -> propose_membership()
       :: chosen[b] != 0 && b > generation[known[h]] -> adopt_membership()
       :: restart_count < RESTARTS ->
          check_memory();
          if
          :: is_remembered -> restart_agent()
          :: else
          fi
       :: skip
       fi;
       b = 0; h = 0; i = 0; is_remembered = false
     }
  od
}
