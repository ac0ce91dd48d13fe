# C calls in an exit handler used freed memory

**Found by** an independent model tester of the clients.

**Symptom.** An `atexit` handler made a last exclusive scan with the affine operator. Rank 0 got `RANKSCAN_OK` and a prefix that was not the identity.

**Cause.** The operator was a static object that had been created after the handler's registration, and was therefore destroyed before it ran. The thread's latest failure is destroyed
before all exit handlers.

**Fix.** The C API's static objects are never destroyed. The thread's status lives in raw storage, and is only cleared when the thread ends. A `pthread` key would also have avoided a leak
for each thread, but its destructor can outlive `dlclose`.

**Test.** `c_api.exit_handler`. Its first version passed without the fix, because the freed identity was still intact. It now makes the C library overwrite freed memory, and fails with the
earlier library.
