#include "system/polling.hpp"

#include <poll.h>
#include <sys/epoll.h>

#include "system/clock.hpp"
#include "system/system_error.hpp"
#include "system/timespec.hpp"

namespace rankscan {

bool wait_for_event(int descriptor, short event, Nanoseconds deadline) {
  pollfd entry{.fd = descriptor, .events = event};
  if (deadline == kNever) return ::ppoll(&entry, 1, nullptr, nullptr) > 0;
  const timespec timeout = to_timespec(deadline - get_monotonic_time());
  return ::ppoll(&entry, 1, &timeout, nullptr) > 0;
}

bool wait_until_readable(int descriptor, Nanoseconds deadline) { return wait_for_event(descriptor, POLLIN, deadline); }

void watch_descriptor(int poller, int descriptor) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  check_system_call(::epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event), "add a descriptor to epoll");
}

}  // namespace rankscan
