# A host that was cut off logged the job's encoded result as an error

**Found by** a model tester of the operator's tools, in `convert` and `records --export`. The host exited with 0.

**Cause.** The message of a complete outcome is the result's summary, and the agent made it the reason for which it refused its waiting ranks. Only a
declared outcome, and not an agreed one, gave them the cause `kJobComplete`.

**Fix.** The reason is "the job is complete", both outcomes give that cause, and the commands print no error for it.

**Test.** The tester's script passes for both commands. No test in CI cuts a host off in those commands.
