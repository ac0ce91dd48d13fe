// Invariant checks that stay enabled in release builds. A violation aborts the process, which the other ranks observe
// as a crash: a failed call is better than a corrupted result. Never assert on input from a user, a file or a peer.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace rankscan::base {

[[noreturn, gnu::cold, gnu::noinline]] inline void report_failed_assertion(const char* condition, const char* file,
                                                                           int line) {
  std::fprintf(stderr, "rankscan: internal error: assertion `%s` failed at %s:%d\n", condition, file, line);
  std::abort();
}

}  // namespace rankscan::base

#define RANKSCAN_ASSERT(condition)                      \
  (__builtin_expect(static_cast<bool>(condition), true) \
       ? static_cast<void>(0)                           \
       : ::rankscan::base::report_failed_assertion(#condition, __FILE__, __LINE__))
