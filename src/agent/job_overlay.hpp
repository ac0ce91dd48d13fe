// The overlay nodes of the job's epochs on this host, connected to the agent's socket.
#pragma once

#include <deque>
#include <memory>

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
  JobOverlay(Nanoseconds now, const protocol::EpochConfig& job_config, int agent_socket);

  std::optional<protocol::Datagram> open(Bytes sealed) override { return link_.open(sealed); }
  void on_datagram(Nanoseconds now, Bytes plaintext) override { node_.on_datagram(now, plaintext); }
  // Runs timers and sends.
  void on_tick(Nanoseconds now);

  [[nodiscard]] protocol::OverlayNode& get_node() { return node_; }
  // EpochHosts::job_hosts for the communicator of `config`. Throws Error(kUnavailable) if the job lacks one of its
  // hosts.
  [[nodiscard]] std::vector<int> find_job_hosts(const protocol::EpochConfig& config) const;

 private:
  std::vector<protocol::Address> addresses_;
  std::vector<int> host_ids_;  // Ascending.
  transport::EpochLink link_;
  protocol::OverlayNode node_;
};

// A subgroup's voters are the hosts of the job's epoch that formed it, so the overlays of earlier epochs remain.
class JobOverlays {
 public:
  // For a new epoch of the job.
  std::shared_ptr<JobOverlay> add_overlay(Nanoseconds now, const protocol::EpochConfig& job_config, int agent_socket);
  // Throws Error(kUnavailable) if this agent did not take part in that epoch.
  [[nodiscard]] std::shared_ptr<JobOverlay> get_overlay(std::uint64_t job_epoch_id) const;
  // By the identifier in a sealed datagram. May return null.
  [[nodiscard]] EpochReceiver* find_receiver(std::uint64_t datagram_epoch_id) const;

  void on_tick(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_deadline() const;

 private:
  std::deque<std::shared_ptr<JobOverlay>> overlays_;  // The newest first.
};

}  // namespace rankscan::agent
