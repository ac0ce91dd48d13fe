# A false `is_in_place` promise gave wrong output with default options

**Found by** the review of [lanes](../../decisions/lane-leader.md). An independent model tester of the loop reproduced it.

**Symptom.** In step 5, `apply` added 1 too much on one rank and 1 too little on the next. The loop succeeded, saved a wrong record, and
a resume with the corrected program kept it. Functions that both overwrite an element escaped too, while its state was the identity.

**Cause.** By default the loop checked each rank only in every 128th step, and otherwise only a lane's final state. Even with
`in_place_check_interval = 1`, ranks folded onto the lane's input unchecked, so a false `fold` gave other lanes' `apply` wrong states
before the failure. The checks of the generated programs had been widened to accept that.

**Fix.** The default interval is 1, and with it the loop relies on nothing:

- A follower folds on the identity, and combines that with the lane's input by the operator. Every prefix and total is then that of
  the sequential program, whatever the promise.
- Before the next rank gets a state, its predecessor has compared it with state·input. It also checks `fold` on a copy of its state, so
  that a test with the default finds a false `fold` on any layout.
- If state·input cannot be computed, what `fold` makes of the state takes its role, as in a step that runs rank after rank.

**Tests.** `tests/process/loop/default_checks_test.cpp`. With an interval of 1, the generated programs again accept no wrong state in
any `apply`, and the simulator runs every program with that interval too.

**A mistake on the way.** The check made an `apply` three calls long, but the work budget still read the clock only for every fourth. Three of
about 1,000 further simulator seeds had a timeout without a fault, after `fold` had become costly. Each checked step now reads the clock.

That was not enough. An independent tester of the fix had one `fold` of 0.9 s with a timeout of 2 s, which earlier versions passed. The two checks and the next
`fold` ran between two calls, and the loop ended after ten timeouts. A step now yields to the next period after each check that ends beyond the
deadline, for two more reads of the clock. Test: `DefaultChecks.TheChecksOfASlowFoldDoNotAddUpToATimeout`.

**What cannot be fixed.** With an interval above 1, the next rank's state is by definition what `apply` has left. Only state·input can
show that it is wrong, and computing that for each rank is exactly the work that the option exists to save. Errors that cancel leave
the lane's input and final state correct, so no check of the lane can see them. A program must therefore ask for a sample explicitly.
The replay does: its two functions add the same events, and its tests compare it with a sequential run. For such programs the
generated tests still accept wrong states in `apply`, provided that the loop fails.

**Rejected, unbuilt.** Ignoring the promise by default would be faster than checking it. But a sparse vector too long for a frame on each rank has
no other layout, and a test with default options would then say nothing about a later run with a greater interval.

**Cost.** Seconds for `user_loop --steps 2000` with 32 ranks on 4 cores of a loaded machine, as the range of three alternating runs. The
new figures include the [check of parameters](loop-stale-parameters.md) and the [proof of identities](loop-placeholder-identity.md).

| Loop | A cheap operator, before | Now | `--operator-cost 1000`, before | Now |
|---|---|---|---|---|
| Default options | 0.25 to 0.27 | 0.26 to 0.29 | 1.66 to 1.70 | 2.15 to 2.22 |
| `is_in_place` alone | 0.17 to 0.22 | 0.31 to 0.32 | 1.00 to 1.05 | 3.41 to 3.59 |
| With an interval of 128 and `has_uniform_parameters` | The same | 0.16 to 0.20 | The same | 1.08 to 1.14 |
