# A rank that outlived its agent failed the job

**Found by** one failure of `NightFault.TheLossOfAHostChangesNoResult/KillInTheSteps` under load. Host 0 was killed, and the other hosts exited with status 1:
"the step loop has saved its output, but the job has not recorded its copies".

## Cause
The kernel closes a dying process's sockets before it sends its children their parent-death signal. Rank 0 was waiting for its agent's reply to the output report.
It read the end of the connection, and passed `kUnavailable` to all ranks in an all-reduce before its own SIGKILL arrived. That error is permanent. The query for a disk's id had the same window.
No output was wrong or lost, but a night that should have survived the host needed a resume.

## Fix
A rank that will be killed with its agent waits for that signal when the connection ends, for at most 10 s. This covers every request to the agent.
`tests/process/loop/lost_agent_test.cpp` extends the window to 0.3 s. Its two tests failed in 8 of 8 runs before, and in none of 120 after.

## Options that lost
- **A transient status for the output report alone** would leave the other requests.
- **Waiting in a script's program too.** The agent closes that connection on purpose when the script has exited, so that the program can end within its grace period. Such a program is
  killed by the closing of its hangup pipe, in the same pass over the agent's descriptors as its socket. That shorter window remains, and was not observed.

The first version of the test passed without the fix, because the launcher kills a dead agent's process group at once. The test now stops the launcher meanwhile.
