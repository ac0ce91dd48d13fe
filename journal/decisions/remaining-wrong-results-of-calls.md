# The remaining wrong results of calls, loops and processes

Nine rows of the README's known issues remained after [positions](positions-and-marks.md), [one process](one-process-for-each-start.md) and
[verification](loop-verification.md). This entry has the fix for each, or the reason why none is left. No speed was measured.

## Fixed

### A sparse chained loop trusted a `get_parameters` without captures
Only a slice's owner has a step's carry, so its call stood for that of rank 0. "No captures" was an inference: such a function can read a global variable.

| Option | Verdict |
|---|---|
| Chain only with `bind_constants` | Rejected. Its function can read a global too |
| Evaluate each step on two hosts | Rejected. Neither need be rank 0 |
| Send every carry to rank 0 | Rejected. That is the work which chaining divides |
| Chain only if the parameters' type is empty | Chosen. It has one value, so nothing is trusted. `bind_constants` is gone |

The cost falls on a replay of more than 256 books with a position limit, and on users' sparse loops with parameters: their batches are not chained.

### The sign of a zero, and NaNs
The hasher cleared what `operator==` ignored, so a false `is_in_place` could show `apply` 0.0 instead of −0.0.

| Option | Verdict |
|---|---|
| Normalise every state before `apply` | Rejected. The result is then independent of the layout, but is not the sequential program's, and each rank pays a pass over its vector |
| Run the step rank after rank after a difference | Rejected, as before: a call for each rank in each such step |
| All bits count | Chosen, and C has always done so. An operator whose zeros depend on the grouping now fails the loop with a message that names the sign. Adding 0.0 corrects it |

This undoes half of [an earlier fix](../bugs/loop/sign-of-zero.md), which had preferred a possibly wrong sign to a failure.

### A resume of a loop that release 0.2.0 had started
The directory has neither the operator nor the initial carry, so the resume is refused. A program whose identity determines both states that with
`has_complete_identity`, as the replay does. Recomputing silently was rejected, because it would leave two runs' files under one identity.

### All ranks restart, and omit a finished loop without an identity
The next loop on that path returned the stored result. If no process remembers a finished run and neither an identity nor a mark names it, a new run
now supersedes it. A refusal would have failed a valid program of one loop.

If some ranks survive, the new process still gets the first loop's result for its second call. The survivors then reach the second loop, which is refused, so the job
never exits with 0. Refusing the new process would break the documented program of one loop whose rank dies in `on_finish`: the two make the same call.

## Narrowed to what is undecidable

### A skipped first call
A rank now hashes the signature and the input of its first call, if ranks can restart. The agents tell each epoch whether it has a new process. If it has,
a rank whose calls have all failed must have repeated that first call, or its position is unknown and the call fails.

Refusing every restart without a mark would be complete, but breaks the third promise: a failed call that is rerun with the same inputs after a restart succeeds.
What remains is a program that skips the call, and then passes the same operator and the same bytes on all survivors. The library receives exactly what it does from that rerun.
A batch's input is written after its position is sent, so a first call that is a batch needs marks.

### Bytes that `operator==` ignores, in an element with a union
An empty `std::optional` has indeterminate bytes, and C++20 cannot tell which member of a union is active. Only `operator==` distinguishes those bytes from a field.
Comparing all bytes would fail the true operator "last price" on `std::optional`, at random. The same holds for padding that the compiler cannot identify.

## No fix is left

| Case | Why | The documented program that a refusal would break |
|---|---|---|
| A false `is_exact`, `has_exact_identity` or `is_element_wise` in a plain call | An opaque function can deviate for one triple of operands. Only the chain of the call's own inputs shows that, which takes a further application and a further reduction, beyond the fourth promise | Ignoring the flags instead would refuse every vector above 1 MiB, which must be cut |
| A fallback to the same command with another environment, directory or input | The agent sees one process for each rank, whose input differs on some ranks. Comparing what the script has changed would catch `DAY=2`, but not a script that replaces a file | `sh -c 'CUDA_VISIBLE_DEVICES=$RANKSCAN_LOCAL_RANK ./program'`, and any wrapper that gives a rank its own directory or input |
| Two jobs at once with one key, rendezvous, and command or name | A host of the second sends what a late host or a replacement of the first sends. Only a value that the operator chooses for each job differs, and that is `--job-name` | A replacement, which is started with the lost host's command |
| A script that sets `RANK` and runs one command twice | It is a launcher that starts two jobs with one name | A shell or a harness that does so on purpose |
| A wrapper that removes the variables and hides the ancestors | The process has no fact that differs from a program started alone in a container | `./program` as a job of one rank, and a local `rankscan convert` |
| A second program under another launcher, with hidden ancestors | Nothing outlives the first program, and those launchers' job identifiers repeat | A requeued Slurm job, and a second `torchrun` job |
