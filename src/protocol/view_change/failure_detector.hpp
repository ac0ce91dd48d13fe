// The heartbeats between one host and its overlay neighbors, and the suspicion of hosts that stop sending them.
//
// Heartbeats keep the overlay's paths warm, and tell a view change which hosts it need not wait for. With a suspicion
// timeout the detector also probes each overdue host, and reports it as failed once a second observer agrees. It may be
// wrong at any time: that costs a recovery, and never affects safety.
#pragma once

#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "base/omitted_if_default.hpp"
#include "protocol/epoch_config.hpp"
#include "protocol/peer_table.hpp"
#include "protocol/view_change/index_set.hpp"

namespace rankscan::protocol {

// The part of each overlay message that one detector addresses to another.
struct Heartbeat {
  bool is_receiver_silent = false;  // The sender has stopped receiving the receiver's heartbeats.
  std::uint16_t silence_ms = 0;   // Of the receiver. If it is not 0, this is a probe, and the receiver replies at once.
  std::uint16_t interval_ms = 0;  // Until the sender's next heartbeat to this receiver.
  std::uint16_t tolerance_ms = 0;  // For how long the sender's load may keep it silent.
  std::vector<int>
      overdue_hosts;  // Those that have left several probes of the sender unanswered. The receiver probes them too.

  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.is_receiver_silent, self.silence_ms, self.interval_ms, self.tolerance_ms),
                          std::tuple(OmittedIfDefault(self.overdue_hosts)));
  }
};

struct Suspicion {
  int host = 0;
  Nanoseconds silence_ns = 0;
};

class FailureDetector {
 public:
  FailureDetector(Nanoseconds now, const EpochSettings& settings);

  // The least silence after which a host is suspected. kNever, the initial value, ends all probes and suspicions.
  void set_suspicion_timeout(Nanoseconds now, Nanoseconds timeout_ns);
  // For how long this host's ranks can keep its agent from a core.
  void set_scheduling_delay(Nanoseconds delay_ns) { scheduling_delay_ns_ = delay_ns; }
  // The load of a host outlasts an overlay.
  void inherit_load(const FailureDetector& previous) {
    scheduling_delay_ns_ = previous.scheduling_delay_ns_;
    lateness_ns_ = previous.lateness_ns_;
  }
  // This host's calls make no progress, and depend on `peers`. Those are probed too, and one observer then suffices,
  // so that a broken link ends the epoch.
  void begin_stall(Nanoseconds now, const std::set<int>& peers);
  void end_stall();
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  // The kernel of `host` has refused a datagram to the port of its agent.
  void record_closed_port(int host);

  // The hosts that get a message now. Heartbeats are spread evenly over the period, so that no burst delays an
  // execution.
  std::vector<int> take_due_receivers(Nanoseconds now);
  [[nodiscard]] Heartbeat make_heartbeat(Nanoseconds now, int receiver) const;
  // Every message counts as a heartbeat.
  void record_message(Nanoseconds now, int sender, const Heartbeat& heartbeat);
  // No neighbor is silent or suspected afterwards. The detector still answers probes.
  void stop() { is_stopped_ = true; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  [[nodiscard]] bool has_pending_replies() const { return !reply_hosts_.empty(); }
  // True if `host` is a neighbor that has missed two heartbeats or several probes while this host was running.
  [[nodiscard]] bool is_silent(Nanoseconds now, int host) const;
  [[nodiscard]] std::vector<int> list_silent_hosts(Nanoseconds now) const;
  // When the latest message of `host`, which is a neighbor, arrived.
  [[nodiscard]] Nanoseconds get_receive_time(int host) const { return peers_.find_entry(host)->receive_time; }
  // The neighbors that are silent, or to which this host is.
  [[nodiscard]] IndexSet find_unreachable_hosts(Nanoseconds now) const;
  // The neighbors that have not answered the latest probe, and are not suspected yet.
  [[nodiscard]] std::vector<int> list_probed_hosts() const;
  // `host`, which is a neighbor, has been silent for the suspicion timeout, as this host alone has observed it.
  [[nodiscard]] bool is_suspected(int host) const { return is_suspected(*peers_.find_entry(host)); }
  // A host whose silence should end the epoch.
  [[nodiscard]] std::optional<Suspicion> find_failed_host() const;

 private:
  struct MonitoredPeer {
    int host = 0;
    Nanoseconds send_time = kNever;  // Of the next heartbeat. kNever for a peer of begin_stall that is no neighbor.
    Nanoseconds receive_time = 0;
    Nanoseconds probe_time = 0;      // Of the next probe, unless a message arrives first.
    int missed_heartbeat_count = 0;  // Heartbeats sent since receive_time.
    // From the first missed heartbeat to the latest probe, without the time in which this host did not run.
    Nanoseconds silence_ns = 0;
    bool is_port_closed = false;
    bool is_reported = false;  // As overdue, by another observer.
    Heartbeat heartbeat;       // The latest.

    [[nodiscard]] bool is_neighbor() const { return send_time != kNever; }
  };

  void spread_heartbeats(Nanoseconds now);
  void record_lateness(Nanoseconds now, Nanoseconds lateness_ns);
  void record_probe(Nanoseconds now, int sender, Nanoseconds silence_ns);
  void probe_peer(Nanoseconds now, MonitoredPeer& peer, IndexSet& receivers);
  [[nodiscard]] bool is_probing() const { return !is_stopped_ && timeout_ns_ != kNever; }
  [[nodiscard]] Nanoseconds get_tolerance() const;
  [[nodiscard]] Nanoseconds get_silence_limit(const MonitoredPeer& peer) const;
  [[nodiscard]] bool is_overdue(const MonitoredPeer& peer) const;
  [[nodiscard]] bool is_silent(Nanoseconds now, const MonitoredPeer& peer) const;
  [[nodiscard]] bool is_suspected(const MonitoredPeer& peer) const;
  [[nodiscard]] bool is_confirmed(const MonitoredPeer& suspect) const;
  // The neighbors that are neighbors of `host` too.
  [[nodiscard]] std::vector<const MonitoredPeer*> list_other_observers(int host) const;

  int own_host_;
  int host_count_;
  Nanoseconds period_ns_ = 0;        // Of the heartbeats to one neighbor, without a suspicion timeout.
  Nanoseconds short_period_ns_ = 0;  // With one.
  Nanoseconds probe_interval_ns_;
  Nanoseconds timeout_ns_ = kNever;
  Nanoseconds scheduling_delay_ns_ = 0;
  Nanoseconds lateness_ns_ = 0;  // A decaying maximum of the delays of this host's timers and heartbeats.
  Nanoseconds lateness_time_;    // Of its latest update.
  PeerTable<MonitoredPeer> peers_;
  Suspicion longest_probe_;  // The sender and the silence of the recent probe that has the longest.
  Nanoseconds longest_probe_time_ = 0;
  std::set<int> stall_peers_;
  std::vector<int> reply_hosts_;
  bool is_stalled_ = false;
  bool is_stopped_ = false;
};

}  // namespace rankscan::protocol
