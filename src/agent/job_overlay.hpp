// The overlay nodes of the job's successive sets of voters on this host, connected to the agent's socket.
#pragma once

#include <deque>
#include <memory>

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
  // EpochHosts::job_hosts for the communicator of `config`.
  [[nodiscard]] std::vector<int> find_job_hosts(const protocol::EpochConfig& config) const;
  // Null if this is the newest overlay, or if this host has missed the next one.
  [[nodiscard]] std::shared_ptr<JobOverlay> get_successor() const { return successor_.lock(); }
  void set_successor(const std::shared_ptr<JobOverlay>& successor) { successor_ = successor; }

 private:
  std::vector<protocol::Peer> voters_;
  std::weak_ptr<JobOverlay> successor_;
  transport::EpochLink link_;
  protocol::OverlayNode node_;
};

// Earlier overlays remain, because a view change needs a quorum on one to move to the next.
class JobOverlays {
 public:
  // `overlay_count` is that of its membership.
  void add_overlay(std::shared_ptr<JobOverlay> overlay, std::uint32_t overlay_count);
  // Throws Error(kUnavailable) if this agent did not take part in that epoch.
  [[nodiscard]] std::shared_ptr<JobOverlay> get_overlay(std::uint64_t job_epoch_id) const;
  // By the identifier in a sealed datagram. May return null.
  [[nodiscard]] EpochReceiver* find_receiver(std::uint64_t datagram_epoch_id) const;

  void on_tick(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_deadline() const;

 private:
  std::deque<std::shared_ptr<JobOverlay>> overlays_;  // The newest first.
  std::uint32_t overlay_count_ = 0;                   // Of the newest.
};

}  // namespace rankscan::agent
