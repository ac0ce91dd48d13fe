// Everything that an agent's membership logic needs from its machine. The runtime and the simulator implement it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "context/loop_reporter.hpp"
#include "protocol/membership/formation_messages.hpp"
#include "protocol/policy/link_prober.hpp"
#include "protocol/view_change/failure_detector.hpp"

namespace rankscan::protocol {

struct StoppedRank {
  int rank = 0;
  Nanoseconds duration_ns = 0;  // Since the agent first saw it stopped.
};

// The sockets, the shared memory and the view change of one communicator's epochs on this host.
class EpochDriver {
 public:
  virtual ~EpochDriver() = default;

  // Binds ports, which stay bound until begin_epoch uses them. `ranks` ascend. Throws Error.
  virtual HostOffer make_offer(const std::vector<int>& ranks) = 0;
  // For the job's communicator, before any begin_epoch for `membership`. `voter` indexes Membership::list_voters.
  virtual void begin_overlay(Nanoseconds /*now*/, const Membership& /*membership*/, int /*voter*/) {}
  // Replaces the current epoch. `job_ranks` maps this host's ranks in the communicator to their ranks in the job.
  // Returns the indexes of the hosts to which paths should be warm. Throws Error, and then has no epoch.
  virtual std::set<int> begin_epoch(Nanoseconds now, const Membership& membership, std::map<int, int> job_ranks) = 0;
  // What begin_epoch will probably return for `placement`, which has no epoch, and in which this host's index is
  // `host`.
  [[nodiscard]] virtual std::set<int> predict_peers(const Membership& placement, int host) const = 0;
  virtual void end_epoch() = 0;
  // No rank will use the communicator again.
  virtual void on_finish() = 0;

  // The remaining functions require an epoch.
  virtual void attach_rank(int rank, std::uint64_t request_id) = 0;
  virtual void on_rank_closed(Nanoseconds now, int rank) = 0;
  virtual void start_view_change(Nanoseconds now, const Cause& cause) = 0;
  // Lets a view change time out from `start_time` on, although no call of this host has reached its deadline. The
  // earliest `start_time` counts.
  virtual void enable_view_change_timeout(Nanoseconds /*start_time*/) {}
  // The voters for which `is_lost` is true never vote again. If the others are no quorum, a view change may time out.
  virtual void record_lost_voters(const std::function<bool(const Peer&)>& /*is_lost*/) {}
  virtual void on_tick(Nanoseconds now) = 0;
  [[nodiscard]] virtual Nanoseconds get_next_deadline() const = 0;
  [[nodiscard]] virtual bool is_frozen() const = 0;
  [[nodiscard]] virtual const std::optional<Decision>& get_decision() const = 0;
  // For the job's communicator. Its host indexes are those of the epoch.
  [[nodiscard]] virtual FailureDetector& get_detector() const = 0;
  // A rank of this host that the kernel has stopped, while the ranks raise LoopSignal::kSupervised.
  [[nodiscard]] virtual std::optional<StoppedRank> find_stopped_rank() const { return std::nullopt; }

  // Shows `action`, which is not kNone, to the ranks.
  virtual void publish_action(JobAction /*action*/) {}
  // Tells the ranks that their host is leaving, so that a step loop copies its output to the others.
  virtual void publish_drain() {}
  // A rank of this host has asked for the action in this epoch, so the ranks leave the epoch by themselves in a drain.
  [[nodiscard]] virtual bool is_action_polled() const { return false; }
  // Such a rank has also received an action.
  [[nodiscard]] virtual bool is_action_observed() const { return false; }
  // A rank of this host raises `signal`.
  [[nodiscard]] virtual bool has_loop_signal(LoopSignal /*signal*/) const { return false; }
  // Asks the stages of a subgroup whether they can finish without this host.
  virtual void request_release() {}
  [[nodiscard]] virtual HostRelease get_release() const { return {}; }

  // The indexes of this host's peers in short calls, and in the latest steps.
  [[nodiscard]] virtual std::set<int> list_data_peers() const { return {}; }
  // These two use the endpoints' sockets, so all ranks of the job must have left the epoch. See LinkProber.
  virtual void send_probe(const LinkProbe& /*probe*/) {}
  virtual std::vector<LinkProbe> receive_probes() { return {}; }
};

struct NetworkProblem {
  std::string description;
  bool is_rejection = false;  // A receiver has rejected this host's datagrams, for example for their key.
};

class AgentPlatform {
 public:
  virtual ~AgentPlatform() = default;

  virtual std::unique_ptr<EpochDriver> create_epoch_driver(std::uint64_t communicator_id, int rank_count) = 0;
  virtual void send_message(const AddressedMessage& message) = 0;
  virtual void refuse_attachment(int job_rank, std::uint64_t request_id, const Status& failure) = 0;
  // For the user. All hosts give the same `identifier` for the same event.
  virtual void report_event(std::uint64_t identifier, const std::string& message) = 0;
  [[nodiscard]] virtual std::optional<NetworkProblem> find_network_problem() const = 0;
};

}  // namespace rankscan::protocol
