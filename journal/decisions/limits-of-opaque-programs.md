# The wrong results that no change can remove

[An earlier entry](remaining-wrong-results-of-calls.md) left nine cases. The skipped first call is [fixed](unknown-positions.md), by
refusing a valid program that has a one-line upgrade. This entry tries the same for the others. Nothing here was built or measured, except
[J17 for plain types](../bugs/loop/parameters-equality-ignored-a-field.md).

Each proof names a valid program V and a faulty program F from which the library observes the same things. It must treat both alike, so it accepts F or
refuses V. The last column says why V cannot be refused.

| Case | V and F | Attempt | Why V stays |
|---|---|---|---|
| A false `is_exact`, `is_element_wise` or `has_exact_identity` in a plain call | F's operator equals V's except on one pair of operands, which the sequential order meets and the call's plan does not | Compute the sequential order too. It is a chain of p − 1 dependent applications; checking each prefix against its neighbor takes one more application and a reduction | That exceeds the brief's bounds on rounds and applications. Ignoring the options gives the canonical tree, which is not the sequential result either |
| An element with a union, whose `operator==` ignores bytes | V has indeterminate bytes in an inactive member, as in an empty `std::optional`. F has a field there | Compare all bytes, or refuse such types | The first fails V at random. The second refuses `std::optional`, and the upgrade is a rewrite of the element |
| Parameters without value bytes, such as a map, or with `are_equal` in C (J17) | V's ignored bytes are addresses or caches. F's fold reads them | Fold each step again with the true parameters, and compare | It decides this case, but doubles the work of every loop with such parameters. This is a choice and not a proof: equality is a stated contract, and an in-place loop already verifies it |
| A C value mask that calls value bytes padding (J17) | V's masked bytes are uninitialised | Compare them | The mask exists because V would fail at random |
| Two equal loops without an identity, and a rank that omits the first after it has died in `on_finish` | V has one loop, whose `on_finish` must be repeated. F's new process makes the same call for its second loop | Refuse the restart. This was built | It ends the promise that `on_finish` is repeated, for the manual's simplest program. F is refused in every run without faults |
| A file that differs between hosts, read by a task | V's task reads a file that only its host has. F's reads a stale copy | Run each task on two hosts, or intercept `open` | V has no second host. Two equal stale copies pass, and so does a file that differs on a third host. Interception sees neither network input nor which files matter |
| A script that repeats a command which has failed before `connect()` | V is `DAY=$(day_of_rank) ./program`. In F the first attempt can fail before the library is loaded | Compare the variables that the script has changed, or report each load of the library to the agent | Wrappers give ranks their own devices and directories. Neither attempt sees a replaced input file, or a failure before the load |
| Two `run` jobs with one key, rendezvous and command or name | V's host is a replacement, started with the lost host's command. F's belongs to the other job | Compare the environment, or require `--job-name` | Environments differ between healthy hosts. The row's second job has the same name too, so only a value that the operator chooses for each job helps, and that is the name |
| A wrapper that hides the ancestors and drops the variables | V is a program started alone in a container | Refuse `connect()` without a launcher in a PID namespace | That is every container's single-process run, `rankscan convert` included |

The reference pages state each as a limit. Their `KnownIssue` tests remain, and show what happens.
