// A retransmission timer with exponential backoff.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace rankscan {

class BackoffTimer {
 public:
  BackoffTimer(Nanoseconds initial_interval_ns, Nanoseconds max_interval_ns)
      : initial_interval_ns_(initial_interval_ns), max_interval_ns_(std::max(initial_interval_ns, max_interval_ns)) {}

  // The timer expires at once, and then after the initial interval.
  void restart(Nanoseconds now) {
    deadline_ = now;
    interval_ns_ = initial_interval_ns_;
  }
  // The timer expires after the initial interval.
  void restart_after_interval(Nanoseconds now) {
    restart(now);
    consume_expiry(now);
  }
  void slow_down(Nanoseconds now) {
    interval_ns_ = max_interval_ns_;
    deadline_ = now + interval_ns_;
  }
  void stop() { deadline_ = kNever; }

  // Returns true if the timer has expired, and schedules the next expiry.
  bool consume_expiry(Nanoseconds now) {
    if (now < deadline_) return false;
    deadline_ = now + interval_ns_;
    interval_ns_ = std::min(2 * interval_ns_, max_interval_ns_);
    return true;
  }

  [[nodiscard]] Nanoseconds get_deadline() const { return deadline_; }

 private:
  Nanoseconds initial_interval_ns_;
  Nanoseconds max_interval_ns_;
  Nanoseconds interval_ns_ = 0;
  Nanoseconds deadline_ = kNever;
};

}  // namespace rankscan
