#include "library_thread.hpp"

#include <cerrno>
#include <csignal>
#include <memory>
#include <system_error>
#include <utility>

#include "idle_work.hpp"

namespace rankscan::mpi {
namespace {

using Function = std::function<void()>;

// After mlockall(MCL_FUTURE), a default stack can exceed `ulimit -l`. It is still tried first, because a stack also
// holds the program's thread-local variables.
constexpr std::size_t kFallbackStackBytes = std::size_t{1} << 20U;

void* run_function(void* address) noexcept {
  const std::unique_ptr<Function> function(static_cast<Function*>(address));
  mark_library_thread();
  (*function)();
  return nullptr;
}

}  // namespace

pthread_t start_library_thread(Function function) {
  auto* const argument = new Function(std::move(function));
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  pthread_t thread{};
  int error_number = ::pthread_create(&thread, nullptr, &run_function, argument);
  if (error_number == EAGAIN) {
    pthread_attr_t attributes;
    ::pthread_attr_init(&attributes);
    ::pthread_attr_setstacksize(&attributes, kFallbackStackBytes);
    error_number = ::pthread_create(&thread, &attributes, &run_function, argument);
    ::pthread_attr_destroy(&attributes);
  }
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (error_number == 0) return thread;
  delete argument;
  throw std::system_error(error_number, std::generic_category(), "cannot create a thread; check ulimit -l, -u and -v");
}

}  // namespace rankscan::mpi
