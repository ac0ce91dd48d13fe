// One host's part in the view change of one epoch: single-decree Paxos on the outcome of the calls in flight.
// A state machine without I/O or clocks. spec/view_change.pml is its model.
//
// After each of start, on_message and on_tick, the caller sends take_messages(), publishes get_decision() once it has a
// value, and calls on_tick no later than get_next_deadline(). It reads its socket between ticks, because a broadcast is
// emitted in batches with a deadline that has already expired.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/decision.hpp"
#include "protocol/epoch_config.hpp"
#include "protocol/platform.hpp"

namespace rankscan::protocol {

// The part of `timeout_ns` (which may be kNever) to reserve for a view change: EpochSettings::allowance_ns.
// `latency_ns` is one hop between hosts.
Nanoseconds compute_allowance(Nanoseconds timeout_ns, int host_count, Nanoseconds latency_ns);

struct OutgoingMessage {
  int host = 0;                  // The destination; never this host.
  std::vector<std::byte> bytes;  // At most 1,200. The first byte is 0x80 or above, unlike any other datagram's.
};

class ViewChange {
 public:
  // `config` outlives this object. `freeze_host` is called at most once, from start or on_message.
  // `host_names` is empty or has one name for each host; error messages show them.
  ViewChange(const EpochConfig& config, std::function<HostReport()> freeze_host,
             std::vector<std::string> host_names = {});

  // Freezes the host and asks for a decision. May be called repeatedly. `cause` is merged with the cause in the host's
  // report, so an empty one suffices after a rank has written its own.
  void start(Nanoseconds now, const Cause& cause);

  // `message` is an authenticated datagram of this epoch; it names its sender. Returns false, without any effect, if it
  // is not a well-formed view-change message.
  bool on_message(Nanoseconds now, Bytes message);

  void on_tick(Nanoseconds now);

  // kNever if no timer is pending.
  [[nodiscard]] Nanoseconds get_next_deadline() const;

  std::vector<OutgoingMessage> take_messages();

  [[nodiscard]] bool is_frozen() const;

  // The agreed decision, or kNoQuorum if the allowance ended first. It never changes once it has a value. The host
  // still answers and votes afterwards.
  [[nodiscard]] const std::optional<Decision>& get_decision() const;

  // True once every host has the decision and has prepared its cut, so that none needs anything from this host. It may
  // never become true; the caller bounds the wait by a linger time.
  [[nodiscard]] bool is_acknowledged() const;
};

}  // namespace rankscan::protocol
