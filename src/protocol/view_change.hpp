// One host's part in the view change of one epoch: single-decree Paxos on the outcome of the calls in flight.
// A state machine without I/O or clocks. spec/view_change.pml is its model.
//
// After each of start, on_message and on_tick, the caller sends take_messages(), publishes get_decision() once it has a
// value, and calls on_tick no later than get_next_deadline(). It reads its socket between ticks, because a broadcast is
// emitted in batches with a deadline that has already expired.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/decision.hpp"
#include "protocol/epoch_config.hpp"
#include "protocol/platform.hpp"
#include "protocol/view_change_coordinator.hpp"
#include "protocol/view_change_message.hpp"
#include "protocol/view_change_schedule.hpp"

namespace rankscan::protocol {

struct OutgoingMessage {
  int host = 0;                  // The destination; never this host.
  std::vector<std::byte> bytes;  // At most 1,200. The first byte is 0x80 or above, unlike any other datagram's.
};

struct HostCallbacks {
  std::function<HostReport()> freeze;  // Called at most once, from start or on_message.
  // The greatest step that a lane of the host knows every lane of the epoch to have prepared. It can grow after freeze.
  std::function<Step()> find_confirmed_step;
};

class ViewChange {
 public:
  // `config` outlives this object.
  // `host_names` is empty or has one name for each host; error messages show them.
  ViewChange(const EpochConfig& config, HostCallbacks host, std::vector<std::string> host_names = {});
  ViewChange(const ViewChange&) = delete;
  ViewChange& operator=(const ViewChange&) = delete;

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

  [[nodiscard]] bool is_frozen() const { return report_.has_value(); }

  // The agreed decision, or kNoQuorum if the allowance ended first. It never changes once it has a value. The host
  // still answers and votes afterwards.
  [[nodiscard]] const std::optional<Decision>& get_decision() const { return decision_; }

  // True once every host has the decision and has prepared its commit index, so that none needs anything from this
  // host. It may never become true; the caller bounds the wait by a linger time.
  [[nodiscard]] bool is_acknowledged() const { return is_acknowledged_; }

 private:
  void advance_clock(Nanoseconds now);
  HostReport& freeze();
  void run_until_idle();
  void dispatch_local_messages();
  void run_timers();
  void take_over();
  void send_commit_queries();
  void dispatch_message(const ViewChangeMessage& message);
  void on_coordinator_message(const ViewChangeMessage& message);
  void on_decide(const ViewChangeMessage& message);
  void on_commit(const ViewChangeMessage& message);
  Step update_confirmed_step();
  void raise_promise(Ballot ballot);
  void defer_takeover(int coordinator_position);
  void begin_ballot();
  void send_message(int host, ViewChangeMessage message);
  [[nodiscard]] Nanoseconds get_request_interval() const;
  [[nodiscard]] Nanoseconds get_give_up_time() const;

  const EpochConfig& config_;
  HostCallbacks host_;
  std::vector<std::string> host_names_;
  ViewChangeSchedule schedule_;

  // The time since the freeze in which the agent ran. All timers are on this clock.
  Nanoseconds clock_ = 0;
  Nanoseconds last_now_ = 0;
  Nanoseconds takeover_time_ = kNever;
  Nanoseconds request_time_ = kNever;
  Nanoseconds commit_query_time_ = kNever;
  std::int64_t request_count_ = 0;
  int observed_ballot_count_ = 0;

  std::optional<HostReport> report_;
  Step confirmed_step_ = 0;  // The greatest that this host or a peer has found.
  Ballot promised_ballot_ = 0;
  Ballot accepted_ballot_ = 0;
  Proposal accepted_proposal_;
  std::optional<Proposal> chosen_proposal_;
  std::optional<Coordinator> coordinator_;
  std::optional<Decision> decision_;
  bool is_acknowledged_ = false;

  std::vector<ViewChangeMessage> local_messages_;  // From this host to itself.
  std::vector<OutgoingMessage> outgoing_messages_;
};

}  // namespace rankscan::protocol
