// The agent's resources and state machines for one epoch of one communicator.
#pragma once

#include <algorithm>
#include <functional>
#include <set>
#include <vector>

#include "agent/job_overlay.hpp"
#include "protocol/engine/host_control.hpp"
#include "protocol/policy/link_prober.hpp"
#include "protocol/view_change/decision_request.hpp"
#include "protocol/view_change/view_change.hpp"
#include "system/clock.hpp"
#include "system/futex.hpp"
#include "system/shared_memory.hpp"
#include "transport/epoch_link.hpp"

namespace rankscan::agent {

class HostEpoch final : public EpochReceiver, private protocol::Platform {
 public:
  // `endpoint_sockets` has one socket for each endpoint of this host, or none if the epoch has one endpoint.
  // `is_rank_stopped` takes a rank of the communicator. See EpochHosts for `known_fault`. Throws Error.
  HostEpoch(protocol::EpochConfig config, std::shared_ptr<JobOverlay> overlay, int agent_socket,
            std::vector<FileDescriptor> endpoint_sockets, std::vector<std::string> host_names,
            std::function<bool(int)> is_rank_stopped, std::string known_fault = "");

  void start_view_change(Nanoseconds now, const protocol::Cause& cause);
  std::optional<protocol::Datagram> open(Bytes sealed) override { return link_.open(sealed); }
  void on_datagram(Nanoseconds now, Bytes plaintext) override;
  // Runs timers and publishes the decision. Returns the decision the first time that there is one.
  std::optional<protocol::Decision> on_tick(Nanoseconds now);

  // A timeout then names `rank` as stopped, even if it leads no lane.
  void set_stopped_rank(std::optional<int> rank) { stopped_rank_ = rank; }

  // See EpochDriver.
  void enable_view_change_timeout(Nanoseconds start_time) {
    timeout_start_time_ = std::min(timeout_start_time_, start_time);
  }
  void record_lost_voters(const std::function<bool(const protocol::Peer&)>& is_lost);
  void send_probe(const protocol::LinkProbe& probe);
  std::vector<protocol::LinkProbe> receive_probes();

  [[nodiscard]] Nanoseconds get_next_deadline() const {
    return std::min(view_change_.get_next_deadline(), control_.get_next_deadline());
  }
  [[nodiscard]] bool is_frozen() const { return view_change_.is_frozen(); }
  [[nodiscard]] const std::optional<protocol::Decision>& get_decision() const { return view_change_.get_decision(); }
  [[nodiscard]] const protocol::EpochConfig& get_config() const { return config_; }
  [[nodiscard]] const protocol::HostControl& get_control() const { return control_; }
  [[nodiscard]] protocol::SharedRegion get_region() const { return protocol::SharedRegion(mapping_.get_address()); }
  // The ranks can do nothing until a message from another host arrives.
  [[nodiscard]] bool is_waiting_for_peers() const;
  [[nodiscard]] bool is_supervised() const { return !config_.is_subgroup && get_region().is_supervised(); }
  // The shared memory, then the socket if there is one. `local_endpoint` counts this host's endpoints.
  [[nodiscard]] std::vector<int> get_descriptors(std::size_t local_endpoint) const;

 private:
  Nanoseconds get_time() override { return get_monotonic_time(); }
  void wake_all(std::atomic<std::uint32_t>& word) override { wake_futex(word); }
  void notify_agent() override {}
  protocol::HostReport freeze_host();
  void change_overlay(Nanoseconds now);
  void update_quorum_possibility();
  [[nodiscard]] bool is_timeout_running() const;
  void send_decision(const protocol::DecisionRequest& request);

  protocol::EpochConfig config_;
  std::shared_ptr<JobOverlay> overlay_;
  std::vector<int> job_hosts_;
  std::vector<int> successor_job_hosts_;  // On the successor of overlay_. Empty until there is one.
  std::vector<std::string> host_names_;
  std::string known_fault_;
  std::vector<FileDescriptor> endpoint_sockets_;
  std::function<bool(int)> is_rank_stopped_;
  FileDescriptor memory_;
  SharedMapping mapping_;
  // Call data leaves through an endpoint's socket and never blocks, so that votes and heartbeats do not wait for it.
  transport::EpochLink link_;
  protocol::HostControl control_;
  Nanoseconds timeout_start_time_ = kNever;    // Of the view change, unless a call reaches its deadline earlier.
  std::set<std::uint64_t> lost_incarnations_;  // Of voters.
  bool is_quorum_possible_ = true;             // On overlay_, without lost_incarnations_.
  protocol::ViewChange view_change_;
  std::vector<protocol::LinkProbe> probe_replies_;  // They arrive at the agent's socket.
  std::optional<int> stopped_rank_;
  bool is_published_ = false;
};

}  // namespace rankscan::agent
