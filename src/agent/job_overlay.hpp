// The overlay nodes of the job's successive sets of voters on this host, connected to the agent's socket.
#pragma once

#include <map>
#include <memory>

#include "agent/port_prober.hpp"
#include "protocol/membership/membership.hpp"
#include "protocol/view_change/overlay_node.hpp"
#include "transport/epoch_link.hpp"

namespace rankscan::agent {

// The receiver of the datagrams that have one epoch identifier.
class EpochReceiver {
 public:
  virtual ~EpochReceiver() = default;
  virtual std::optional<protocol::Datagram> open(Bytes sealed) = 0;
  virtual void on_datagram(Nanoseconds now, Bytes plaintext) = 0;
};

// It has an identifier and a key of its own, because it outlives the epoch's HostEpoch.
class JobOverlay final : public EpochReceiver {
 public:
  // `voters` are the settings.host_count hosts with ranks, and then the idle voters.
  JobOverlay(Nanoseconds now, const protocol::EpochSettings& settings, std::vector<protocol::Peer> voters,
             int agent_socket);

  std::optional<protocol::Datagram> open(Bytes sealed) override { return link_.open(sealed); }
  void on_datagram(Nanoseconds now, Bytes plaintext) override { node_.on_datagram(now, plaintext); }
  // Runs timers and sends.
  void on_tick(Nanoseconds now);

  [[nodiscard]] protocol::OverlayNode& get_node() { return node_; }
  [[nodiscard]] const std::vector<protocol::Peer>& get_voters() const { return voters_; }
  // EpochHosts::job_hosts for the communicator of `config`.
  [[nodiscard]] std::vector<int> find_job_hosts(const protocol::EpochConfig& config) const;
  // Null if this is the newest overlay, or if this host has missed the next one.
  [[nodiscard]] std::shared_ptr<JobOverlay> get_successor() const { return successor_.lock(); }
  // The nodes of the successor, of its successor, and so on.
  [[nodiscard]] std::vector<protocol::OverlayNode*> list_successor_nodes() const;
  void set_successor(const std::shared_ptr<JobOverlay>& successor) { successor_ = successor; }

 private:
  std::vector<protocol::Peer> voters_;
  std::weak_ptr<JobOverlay> successor_;
  transport::EpochLink link_;
  protocol::OverlayNode node_;
  PortProber port_prober_;
};

// Earlier overlays remain, because a view change needs a quorum on one to move to the next.
class JobOverlays {
 public:
  void add_overlay(std::shared_ptr<JobOverlay> overlay, const protocol::Membership& membership);
  // The overlay on which the epoch of `membership` begins. Throws Error(kUnavailable) if this agent did not take part
  // in the job's epoch.
  [[nodiscard]] std::shared_ptr<JobOverlay> get_overlay(const protocol::Membership& membership) const;
  // The overlay that has the heartbeats of the job's latest epoch. Requires such an epoch.
  [[nodiscard]] JobOverlay& get_heartbeat_overlay() const { return *heartbeat_overlay_; }
  // HostOffer::overlay_count.
  [[nodiscard]] std::uint32_t find_adopted_overlay_count() const;
  // By the identifier in a sealed datagram. May return null.
  [[nodiscard]] EpochReceiver* find_receiver(std::uint64_t datagram_epoch_id) const;

  void on_tick(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_deadline() const;

 private:
  std::map<std::uint32_t, std::shared_ptr<JobOverlay>, std::greater<>> overlays_;  // By Membership::overlay_count.
  std::shared_ptr<JobOverlay> heartbeat_overlay_;
};

}  // namespace rankscan::agent
