// Notices that a receiver keeps asking for a message that this host has sent, so that no answer reaches it.
#pragma once

#include <map>

#include "protocol/messaging/call_datagram.hpp"

namespace rankscan::protocol {

class LostAnswerMonitor {
 public:
  // The agent has answered a probe for `key`, of which nothing had arrived. Returns true if it has kept doing so for
  // `timeout_ns`.
  bool record_answer(Nanoseconds now, const MessageKey& key, Nanoseconds timeout_ns) {
    Probes& probes = probes_[key.receiver];
    if (probes.count == 0 || now - probes.last_time > kMaxProbeGapNs) probes = {key, now};
    if (probes.key != key) return false;
    probes.last_time = now;
    return ++probes.count >= kMinProbeCount && now - probes.first_time >= timeout_ns;
  }

 private:
  // After a longer gap the message has arrived, or one of the two hosts was paused.
  static constexpr Nanoseconds kMaxProbeGapNs = 400'000'000;
  static constexpr int kMinProbeCount = 10;

  struct Probes {
    MessageKey key;
    Nanoseconds first_time = 0;
    Nanoseconds last_time = 0;
    int count = 0;
  };

  std::map<std::uint32_t, Probes> probes_;  // By the receiving endpoint.
};

}  // namespace rankscan::protocol
