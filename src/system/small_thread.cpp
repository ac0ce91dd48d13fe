#include "system/small_thread.hpp"

#include <csignal>
#include <cstddef>

namespace rankscan {

std::optional<pthread_t> start_small_thread(void* (*function)(void*), void* argument) noexcept {
  constexpr std::size_t kStackBytes = 256 << 10U;
  sigset_t signals;
  sigset_t previous_signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, &previous_signals);
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_t thread{};
  // The program's thread-local variables may exceed that stack.
  const bool is_started = ::pthread_create(&thread, &attributes, function, argument) == 0 ||
                          ::pthread_create(&thread, nullptr, function, argument) == 0;
  ::pthread_attr_destroy(&attributes);
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return is_started ? std::optional(thread) : std::nullopt;
}

}  // namespace rankscan
