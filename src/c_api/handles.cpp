#include "c_api/handles.hpp"

#include <pthread.h>

#include <new>

namespace rankscan::c_api {

// A counter, because getpid() would add a system call to every collective.
unsigned get_fork_depth() {
  static unsigned fork_depth = 0;
  static const int registration_error = ::pthread_atfork(nullptr, nullptr, [] { ++fork_depth; });
  if (registration_error != 0) throw std::bad_alloc();
  return fork_depth;
}

}  // namespace rankscan::c_api
