/* Prepare, freeze and publish in shared memory (LaneExecutor::prepare, HostControl::freeze and publish, and
 * RankEngine::read_decision). Each statement is one memory access, so a process may pause or die between any two.
 *
 * Host 0 has lanes 0 and 1, and host 1 has lane 2. Paxos is one atomic choice here; view_change.pml checks it. Either
 * host may be left out of the members. A lane's signal stands for its confirm signal and for its first message of the
 * next execution alike, since both follow its prepare.
 *
 * Properties: no execution succeeds on one lane and fails on another; a success is within the commit index, and on a lane
 * that has prepared the execution; no lane of a member is behind it. Each MUTATION_ macro must make an assertion fail. */
#ifndef EXECUTIONS
#define EXECUTIONS 2
#endif
#define LANES 3
#define get_host(lane) ((lane) / 2)

#define FROZEN 128
#define DECIDED 64
#define get_execution(word) ((word) & 63)
#define NONE 63

byte states[LANES];    /* LaneControl::state */
byte signalled[LANES]; /* The last execution that the lane has confirmed to the others. */
byte published_commit_indexes[2];
byte reports[2] = NONE;
byte members;
byte agreed_commit_index = NONE;

byte greatest_success;
byte least_failure = NONE;

#define is_confirmed(execution) (signalled[0] >= (execution) && signalled[1] >= (execution) && signalled[2] >= (execution))

inline prepare() {
  expected = states[lane];
  if
  :: (expected & FROZEN) != 0 && execution > commit_index
  :: else ->
#ifdef MUTATION_PREPARE_IS_A_PLAIN_STORE
    states[lane] = expected - get_execution(expected) + execution
#else
    d_step { states[lane] = (states[lane] == expected -> expected - get_execution(expected) + execution : states[lane]) }
#endif
  fi;
  expected = 0
}

inline succeed() {
  d_step {
    assert(get_execution(states[lane]) >= execution);
    greatest_success = (execution > greatest_success -> execution : greatest_success);
    execution++
  }
}

proctype leader(byte lane) {
  byte execution = 1, commit_index, expected;
  bool is_decided;
end:
  do
  :: execution <= EXECUTIONS && get_execution(states[lane]) < execution -> prepare()
#ifdef MUTATION_SIGNAL_BEFORE_PREPARE
  :: execution <= EXECUTIONS && signalled[lane] < execution -> signalled[lane] = execution
#else
  :: get_execution(states[lane]) >= execution && signalled[lane] < execution -> signalled[lane] = execution
#endif
  :: is_confirmed(execution) && get_execution(states[lane]) >= execution -> succeed()
#ifdef MUTATION_DECISION_COMMITS_AN_UNPREPARED_EXECUTION
  :: execution <= commit_index -> succeed()
#else
  :: execution <= commit_index && get_execution(states[lane]) >= execution -> succeed()
#endif
  :: !is_decided && (states[lane] & DECIDED) != 0 ->
     commit_index = published_commit_indexes[get_host(lane)]; is_decided = true
  :: is_decided && execution > commit_index ->
     d_step { least_failure = (execution < least_failure -> execution : least_failure) }; break
  od
}

proctype agent(byte host) {
  byte lane, prepared, report = NONE;
  for (lane : 2 * host .. host + 1) {
#ifdef MUTATION_READ_BEFORE_FREEZE
    prepared = get_execution(states[lane]);
    states[lane] = states[lane] | FROZEN;
#else
    d_step { prepared = get_execution(states[lane]); states[lane] = states[lane] | FROZEN }
#endif
#ifdef MUTATION_REPORT_ONE_LANE
    d_step { report = prepared; prepared = 0 }
#else
    d_step { report = (prepared < report -> prepared : report); prepared = 0 }
#endif
  }
  reports[host] = report;
  agreed_commit_index != NONE;
#ifndef MUTATION_FLAG_BEFORE_DECISION
  published_commit_indexes[host] = agreed_commit_index;
#endif
  for (lane : 2 * host .. host + 1) {
    states[lane] = states[lane] | DECIDED
  }
  published_commit_indexes[host] = agreed_commit_index
}

proctype coordinator() {
  atomic {
    if
    :: reports[0] != NONE -> members = 1; agreed_commit_index = reports[0]
    :: reports[1] != NONE -> members = 2; agreed_commit_index = reports[1]
    :: reports[0] != NONE && reports[1] != NONE ->
      members = 3;
      agreed_commit_index = (reports[0] < reports[1] -> reports[0] : reports[1])
    fi
  }
}

#define is_behind(lane) (((members >> get_host(lane)) & 1) != 0 && get_execution(states[lane]) < agreed_commit_index)
#define is_safe (greatest_success < least_failure && greatest_success <= agreed_commit_index && \
                 !is_behind(0) && !is_behind(1) && !is_behind(2))

proctype monitor() {
end:
  atomic { !is_safe -> assert(is_safe) }
}

init {
  atomic { run leader(0); run leader(1); run leader(2); run agent(0); run agent(1); run coordinator(); run monitor() }
}
