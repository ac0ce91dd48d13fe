# Failures have typed causes

## The problem
Eleven files recognised a failure by a part of its message, with eight constants in `base/failure_text.hpp`. Two further tags, for a `RecoveryRequest` and an overrun,
travelled inside messages, so every text of a program's exception had to be cleaned of them. A truncated message, or a host named like a constant, changed a decision.

## Options
| Option | Result |
|---|---|
| More values of `StatusCode` | Rejected: programs and the C API switch on the codes, and a cause such as a closure occurs with three of them |
| A private field that only the library reads | Rejected: the replay uses only the public API, and a user's recovery loop needs the same distinctions |
| `Status::cause()`, an enumeration of one byte | Chosen |

The cause travels beside the message, in the rank's record, the report summary, the proposal, the decision, the agent's reply, a step's failure and a loop's record. Where causes
with one code merge, it is that of the host whose message is kept, so the two never disagree.

## What changed in behaviour
- `kNoQuorum` and `kEvicted` that quoted a recovery request were converted to `kTimeout`, although their outcome is unknown. They now keep their codes.
- `fail_call` passes on the cause of a permanent status only. A transient one comes from another communicator.

## What still compares text
`run_attempts` and a stage compare two whole statuses, to learn whether an exception is the agreed failure itself. The Python binding finds the exception object for `__cause__` by
its text. None of them looks for a fixed phrase.
