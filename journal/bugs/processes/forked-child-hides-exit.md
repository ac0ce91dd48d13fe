# A forked child hid the death of its rank

**Found by** two independent model testers, of the clients and of the code, with `multiprocessing` under `torchrun`'s variables.

**Symptom.** The others got `kTimeout` instead of `kRankFailed`, or waited forever without a timeout. The agent stayed, so the restarted job could
not bind its socket.

**Cause.** Under another launcher, the agent learned of a death only by the end of the rank's connection, which the child had inherited.

**Fix.** The agent holds a `pidfd` of each connected process. When that becomes readable, it shuts down the reading side of the connection, so
the remaining messages and the end arrive by the usual path. A `pthread_atfork` handler in the library was the alternative. It would
miss `clone` and `_Fork`, and needs a list of open sessions that is safe in the child of a threaded process.

**Cost and limit.** One descriptor for each rank in the agent. Before Linux 5.3, or for a rank in a PID namespace that the agent cannot see, only the
end of the connection shows the death.

**Test.** `ForeignLauncher.ForkedChildDoesNotHideTheExitOfItsRank` hangs to its limit without the fix.
