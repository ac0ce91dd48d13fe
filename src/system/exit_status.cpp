#include "system/exit_status.hpp"

#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>

namespace rankscan {
namespace {

std::atomic<pid_t> failed_process = 0;
std::atomic<bool> must_replace_status = false;
std::atomic<bool> is_finalized = false;

// Only an exit handler learns the status, and only a finalizer follows the program's own handlers. Either can be last.
void replace_exit_status() {
  if (!must_replace_status || !is_finalized) return;
  std::fflush(nullptr);
  std::_Exit(EXIT_FAILURE);
}

void on_process_exit(int status, void* /*argument*/) {
  must_replace_status = status == EXIT_SUCCESS && ::getpid() == failed_process;
  replace_exit_status();
}

[[gnu::destructor]] void finalize_library() {
  is_finalized = true;
  replace_exit_status();
}

}  // namespace

// The shared library is linked with -z nodelete, so the handler outlives dlclose.
void fail_process_at_exit() noexcept {
  if (failed_process.exchange(::getpid()) == 0) ::on_exit(on_process_exit, nullptr);
}

}  // namespace rankscan
