# A launcher forked while its watchdog's thread started

**Found by** the stage `asan` of CI: 2 of 3,793 tests failed in one run, after 300 s each.

**How it showed.** A launcher exited with "the state directory has blocked for 5min", while other tests wrote to the same disk. In the second test, whose
output has no message, one host of a conversion never finished, and the other exited with 1 after the same time.

**Cause, inferred.** `run_launcher` starts the thread of `StallWatchdog`, and forks the probe of the state directory soon after. Under AddressSanitizer a thread's
start-up allocates, and that allocator has no fork handlers. A child that inherits its lock blocks in an allocation. The allocator of glibc has such handlers.

**Evidence.** A small program under Clang 14's sanitizer started a thread, forked within 300 µs, and allocated in the child. The child hung in 37 of 2,000 runs,
and in 0 of 2,000 if the parent first waited for the thread. The launcher itself did not hang in 9,787 starts before the fix, nor in 2,800 after it, so
these say nothing about the fix. No stack of the blocked probe exists, because the launcher had killed it.

**Fix.** `StallWatchdog::start_thread` returns only when the thread has finished its start-up. The thread then allocates only to report a stall.

**Tests.** None, because no test can hold the sanitizer's lock at the fork.

**Wrong guess.** That a loop of launchers under the sanitizer would reproduce it, on saturated cores or with three at a time.

**Not examined.** The monitor of `io_deadline.cpp` is also a thread that can precede a fork of the launcher.
