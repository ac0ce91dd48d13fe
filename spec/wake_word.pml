/* WakeWord of src/protocol/shared_region/shared_state.hpp, with a leader that may die between any two memory accesses.
 *
 * Property: no rank sleeps forever, even without a timeout. Each MUTATION_ macro must give an invalid end state. */
#define SLEEPERS 2

byte word; /* Bit 0: a process may be asleep. */
bool is_finished, is_decided, is_leader_dead;
byte futex_queue; /* One bit for each sleeping rank. */

active [SLEEPERS] proctype sleeper() {
  byte expected;
  do
  :: is_finished || is_decided -> break
  :: else ->
    d_step { word = word | 1; expected = word }
    if
#ifndef MUTATION_NO_CHECK_AFTER_ARM
    :: is_finished || is_decided
#endif
    :: else ->
      d_step { futex_queue = (word == expected -> futex_queue | (1 << _pid) : futex_queue) }
      (futex_queue & (1 << _pid)) == 0
    fi
  od
}

inline notify() {
  if
  :: (word & 1) != 0 -> word++; futex_queue = 0
  :: else
  fi
}

active proctype leader() {
  { is_finished = true; notify() } unless { is_leader_dead }
}

/* The leader need not die. If it does, the agent publishes a decision. */
active proctype agent() {
  if
  :: skip
  :: is_leader_dead = true;
    is_decided = true;
#ifdef MUTATION_PUBLISH_WAKES_ONLY_IF_ARMED
    notify()
#else
    word = word + 2;
    futex_queue = 0
#endif
  fi
}
