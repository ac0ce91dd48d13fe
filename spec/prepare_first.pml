/* A blocking call in one phase (Plan::prepares_first): each lane writes its input, prepares, signals, and folds all
 * inputs once all lanes have signalled or a decision commits the execution. Each statement is one memory access, so a
 * process may pause or die between any two. lane_freeze.pml checks the steps of preparing and of publishing a decision.
 *
 * Properties: no execution succeeds on one lane and fails on another; a lane folds only the inputs of its execution;
 * after a decision, a lane finishes without the help of any other. Each MUTATION_ macro must yield a counterexample.
 * Two of them remove a condition of the plan: all lanes are on one host, and the operator cannot fail. */
#ifndef EXECUTIONS
#define EXECUTIONS 3
#endif
#define LANES 3
#ifdef MUTATION_ONE_ENTRY
#define ENTRIES 1
#else
#define ENTRIES 2
#endif
#define NONE 63
#define get_input(lane) inputs[(lane) * ENTRIES + execution % ENTRIES]

byte inputs[LANES * ENTRIES]; /* The execution whose input a slot holds. */
byte prepared[LANES];
bool is_frozen[LANES];
byte signalled[LANES];
byte commit_index = NONE;

byte greatest_success;
byte least_failure = NONE;

#define is_decided (commit_index != NONE)
#define has_all_signals (signalled[0] >= execution && signalled[1] >= execution && signalled[2] >= execution)

inline record_failure() {
  least_failure = (execution < least_failure -> execution : least_failure);
  assert(greatest_success < least_failure)
}

inline prepare() {
  if
  :: d_step { !is_frozen[lane] || (is_decided && execution <= commit_index) -> prepared[lane] = execution }
  :: is_decided && execution > commit_index -> goto fail
  fi
}

/* The agent always decides in the end, so a lane that waits for a dead one after that is an invalid end state. */
proctype leader(byte lane) {
  byte execution, peer;
  for (execution : 1 .. EXECUTIONS) {
#ifdef MUTATION_PREPARE_BEFORE_INPUT
    prepare();
    get_input(lane) = execution;
#elif defined(MUTATION_SIGNAL_BEFORE_PREPARE)
    get_input(lane) = execution;
    signalled[lane] = execution;
    prepare();
#else
    get_input(lane) = execution;
    prepare();
#endif
    if
    :: signalled[lane] = execution
    :: goto done /* The process dies. At any other point, that has the effect of an endless pause. */
    fi;
    if
    :: has_all_signals
#ifndef MUTATION_DECISION_NEEDS_THE_SIGNALS
    :: is_decided && execution <= commit_index
#endif
    :: is_decided && execution > commit_index -> goto fail
    fi;
    for (peer : 0 .. LANES - 1) {
      assert(get_input(peer) == execution)
    }
#ifdef MUTATION_OPERATOR_CAN_FAIL
    if
    :: goto fail
    :: skip
    fi;
#endif
    atomic {
      greatest_success = (execution > greatest_success -> execution : greatest_success);
      assert(greatest_success < least_failure)
    }
  }
  goto done;
fail:
  atomic { record_failure() }
done:
}

#ifdef MUTATION_HOST_MAY_BE_SILENT
#define MEMBER_LANES (LANES - 1)
#else
#define MEMBER_LANES LANES
#endif

proctype agent() {
  byte lane, report = NONE;
  for (lane : 0 .. MEMBER_LANES - 1) {
    d_step { is_frozen[lane] = true; report = (prepared[lane] < report -> prepared[lane] : report) }
  }
  commit_index = report
}

init {
  atomic { run leader(0); run leader(1); run leader(2); run agent() }
}
