// One host's part in the overlay of one set of the job's voters. It sends the heartbeats, and carries the view changes
// of the job's communicator and of all subgroups. A state machine without I/O or clocks.
//
// After datagrams have arrived, and no later than get_next_deadline(), the caller ticks the host's ViewChange objects,
// then calls on_tick, and sends the result.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/fragments.hpp"
#include "protocol/view_change/failure_detector.hpp"
#include "protocol/view_change/voter.hpp"

namespace rankscan::protocol {

struct OutgoingDatagram {
  int host = 0;                  // The destination; never this host.
  std::vector<std::byte> bytes;  // At most kBaseDatagramBytes.
};

class OverlayNode {
 public:
  // `settings` are those of the job's epoch. The idle voters have the indexes from settings.host_count on. They have no
  // neighbors, and only answer.
  OverlayNode(Nanoseconds now, const EpochSettings& settings, int idle_voter_count = 0);
  OverlayNode(const OverlayNode&) = delete;
  OverlayNode& operator=(const OverlayNode&) = delete;

  // For a communicator with ranks on this host. The paths to `peers` are kept warm until detach_voter.
  Voter& attach_voter(std::uint64_t epoch_id, const std::vector<int>& peers);
  // A voter that has voted remains, because it must not forget its promises.
  void detach_voter(std::uint64_t epoch_id);
  // For an overlay on which no epoch of the job runs. The node still votes, and sends heartbeats only while an attached
  // voter is undecided.
  void stop_heartbeats() { detector_.stop(); }

  // Finds out which voters have adopted this overlay. The caller repeats the call for as long as it needs the answer.
  void poll_adoption(Nanoseconds now);
  [[nodiscard]] bool is_adopted_by(const IndexSet& hosts) const;
  [[nodiscard]] bool is_adopted_by_all() const;

  // `datagram` is authenticated. Returns false if it completes no well-formed message.
  bool on_datagram(Nanoseconds now, Bytes datagram);
  std::vector<OutgoingDatagram> on_tick(Nanoseconds now);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  [[nodiscard]] const EpochSettings& get_settings() const { return settings_; }
  [[nodiscard]] int get_voter_count() const { return voter_count_; }
  // For the view changes that had a retransmission pending in the latest on_tick.
  [[nodiscard]] Nanoseconds get_timeout_extension() const { return timeout_extension_ns_; }
  [[nodiscard]] const std::vector<int>& get_neighbors() const { return neighbors_; }
  [[nodiscard]] const FailureDetector& get_detector() const { return detector_; }
  [[nodiscard]] FailureDetector& get_detector() { return detector_; }

 private:
  Voter& find_or_add_voter(std::uint64_t epoch_id, const std::vector<int>& peers);
  void complete_adoption_poll(Nanoseconds now);
  [[nodiscard]] bool is_decided(std::uint64_t epoch_id) const;
  [[nodiscard]] bool needs_heartbeats() const;
  std::vector<int> take_heartbeat_receivers(Nanoseconds now);
  void send_queued_states(Nanoseconds now, std::vector<OutgoingDatagram>& datagrams);
  void send_message(Nanoseconds now, int host, bool is_heartbeat, std::vector<OutgoingDatagram>& datagrams);

  EpochSettings settings_;
  int voter_count_;
  std::vector<int> neighbors_;
  std::vector<int> relay_peers_;  // The neighbors, and this host's share of the idle voters.
  Nanoseconds send_spacing_ns_;
  FailureDetector detector_;
  std::map<std::uint64_t, Voter> voters_;                  // By epoch identifier.
  std::map<std::uint64_t, std::vector<int>> extra_peers_;  // Of attached voters: the peers that are not neighbors.
  std::set<std::uint64_t> attached_epoch_ids_;
  Nanoseconds timeout_extension_ns_ = 0;
  Nanoseconds keepalive_time_ = 0;
  Nanoseconds adoption_query_time_ = kNever;
  int adoption_query_host_ = 0;  // The last host that was queried.
  std::deque<int> send_queue_;   // Hosts, each at most once.
  Nanoseconds send_time_ = 0;    // The queue is not served earlier.
  Reassembler reassembler_;
};

}  // namespace rankscan::protocol
