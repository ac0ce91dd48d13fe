// Carries responses one hop towards the coordinator, to the neighbor from which the latest poll came first.
// Responses that arrive while a batch is unacknowledged share the next one, as in Nagle's algorithm.
#pragma once

#include <set>

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

class ResponseRelay {
 public:
  // `outbox` outlives the relay.
  ResponseRelay(const FormationOptions& options, Outbox& outbox)
      : outbox_(outbox), timer_(options.make_retransmission_timer()) {}

  // Discards the route and all responses, which belong to an earlier ballot.
  void reset();
  // A batch that `parent` does not acknowledge goes to `coordinator` directly.
  void set_route(const Peer& parent, const Peer& coordinator) { route_ = {parent, coordinator}; }
  // If the parent is silent and `peer` is not, `peer` becomes the parent and gets the unacknowledged batches.
  void replace_silent_parent(Nanoseconds now, const Peer& peer);
  void add_response(const HostResponse& response);
  void on_ack(const Peer& sender, std::uint32_t batch_id);
  void on_tick(Nanoseconds now, const std::optional<AcceptedMembership>& accepted);

  // The parent has missed a batch, and has acknowledged none since. The link may work in one direction only.
  [[nodiscard]] bool is_parent_silent() const {
    return route_ && silent_incarnations_.contains(route_->parent.incarnation);
  }
  [[nodiscard]] Nanoseconds get_next_deadline() const {
    return unacknowledged_batches_.empty() ? kNever : timer_.get_deadline();
  }

 private:
  struct Route {
    Peer parent;
    Peer coordinator;
  };

  Outbox& outbox_;
  BackoffTimer timer_;
  std::optional<Route> route_;
  std::map<std::uint64_t, HostResponse> pending_responses_;  // By incarnation.
  std::map<std::uint32_t, ResponseBatch> unacknowledged_batches_;
  std::set<std::uint64_t> silent_incarnations_;
  std::uint32_t batch_count_ = 0;
  int transmission_count_ = 0;
};

}  // namespace rankscan::protocol
