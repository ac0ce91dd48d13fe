// The sockets, the shared memory and the monitors of one communicator's epochs on this host.
#pragma once

#include "agent/agent_options.hpp"
#include "agent/closure_monitor.hpp"
#include "agent/host_epoch.hpp"
#include "agent/host_monitor.hpp"
#include "agent/stall_monitor.hpp"
#include "protocol/membership/agent_platform.hpp"

namespace rankscan::agent {

// What the communicators of an agent share.
struct HostResources {
  const AgentOptions& options;
  RankServer& server;
  HostCores cores;  // Known before a communicator has all its members.
  JobOverlays overlays;
  bool has_rank_mapping_limit = false;  // Of any rank that has connected.
  int job_host_count = 1;               // Of those with ranks in the latest epoch of the job's communicator.
  Nanoseconds split_timeout_ns = 0;     // Known once a rank has connected.
};

class EpochResources final : public protocol::EpochDriver {
 public:
  EpochResources(HostResources& host, bool is_job_communicator, int rank_count)
      : host_(host), is_job_communicator_(is_job_communicator), rank_count_(rank_count) {}

  protocol::HostOffer make_offer(const std::vector<int>& ranks) override;
  void begin_overlay(Nanoseconds now, const protocol::Membership& membership, int voter) override;
  std::set<int> begin_epoch(Nanoseconds now, const protocol::Membership& membership,
                            std::map<int, int> job_ranks) override;
  [[nodiscard]] std::set<int> predict_peers(const protocol::Membership& placement, int host) const override;
  void end_epoch() override;
  void on_finish() override;

  void attach_rank(int rank, std::uint64_t request_id) override;
  void on_rank_closed(Nanoseconds now, int rank) override;
  void start_view_change(Nanoseconds now, const protocol::Cause& cause) override {
    epoch_->start_view_change(now, cause);
  }
  void enable_view_change_timeout(Nanoseconds start_time) override { epoch_->enable_view_change_timeout(start_time); }
  void record_lost_voters(const std::function<bool(const protocol::Peer&)>& is_lost) override {
    epoch_->record_lost_voters(is_lost);
  }
  void on_tick(Nanoseconds now) override;
  [[nodiscard]] Nanoseconds get_next_deadline() const override;
  [[nodiscard]] bool is_frozen() const override { return epoch_->is_frozen(); }
  [[nodiscard]] const std::optional<protocol::Decision>& get_decision() const override {
    return epoch_->get_decision();
  }
  [[nodiscard]] protocol::FailureDetector& get_detector() const override {
    return host_.overlays.get_heartbeat_overlay().get_node().get_detector();
  }
  [[nodiscard]] std::optional<protocol::StoppedRank> find_stopped_rank() const override {
    return stall_monitor_ ? stall_monitor_->get_stopped_rank() : std::nullopt;
  }
  void publish_drain() override;
  void publish_action(protocol::JobAction action) override;
  [[nodiscard]] bool is_action_polled() const override { return epoch_->get_region().get_job_request().is_polled; }
  [[nodiscard]] bool is_action_observed() const override { return epoch_->get_region().get_job_request().is_observed; }
  [[nodiscard]] bool has_loop_signal(LoopSignal signal) const override {
    return epoch_->get_region().get_loop_signals().get_count(signal) > 0;
  }
  void request_release() override { epoch_->get_region().get_loop_signals().release.request_release(); }
  [[nodiscard]] HostRelease get_release() const override {
    return epoch_->get_region().get_loop_signals().release.load_release(epoch_->get_config().settings.host_set_id);
  }
  [[nodiscard]] std::set<int> list_data_peers() const override;
  void send_probe(const protocol::LinkProbe& probe) override { epoch_->send_probe(probe); }
  std::vector<protocol::LinkProbe> receive_probes() override { return epoch_->receive_probes(); }

  [[nodiscard]] protocol::HostActivity describe_activity() const {
    return monitor_ ? monitor_->describe_activity() : protocol::HostActivity();
  }
  // Null without an epoch.
  [[nodiscard]] HostEpoch* get_epoch() const { return epoch_.get(); }

 private:
  [[nodiscard]] protocol::EpochConfig make_config(const protocol::Membership& membership, int host) const;
  [[nodiscard]] bool is_caused_by_drain(const protocol::Decision& decision) const;
  [[nodiscard]] bool is_rank_stopped(int rank) const;
  void monitor_stall(Nanoseconds now);
  void bind_endpoint_sockets(std::size_t count);
  [[nodiscard]] bool is_monitored() const { return monitor_ && !epoch_->is_frozen(); }

  HostResources& host_;
  bool is_job_communicator_;
  int rank_count_;
  std::vector<FileDescriptor> offered_sockets_;
  std::unique_ptr<HostEpoch> epoch_;
  std::map<int, int> job_ranks_;  // Of this host's ranks in the epoch.
  std::vector<plan::EndpointLayout> local_endpoints_;
  std::optional<HostMonitor> monitor_;  // For the job's communicator, until the host's ranks change or finish.
  std::optional<ClosureMonitor> closure_monitor_;  // From the first local closure until the epoch fails.
  std::optional<StallMonitor> stall_monitor_;      // While the epoch runs and is supervised.
};

}  // namespace rankscan::agent
