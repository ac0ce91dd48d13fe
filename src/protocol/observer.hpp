// Notifications from the executor, for tracing.
#pragma once

#include "protocol/decision.hpp"

namespace rankscan::protocol {

class Observer {
 public:
  virtual ~Observer() = default;
  virtual void on_application(Nanoseconds start_time, Nanoseconds end_time) = 0;
  // The rank is about to send, or has received, a message of `round`.
  virtual void on_message(ExecutionIndex execution, int round) = 0;
};

}  // namespace rankscan::protocol
