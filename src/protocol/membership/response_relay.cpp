#include "protocol/membership/response_relay.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::size_t kMaxBatchSize = 32;
// The last one goes to the coordinator. Responses that are still lost are repeated for the next poll.
constexpr int kMaxTransmissionCount = 3;

}  // namespace

void ResponseRelay::reset() {
  route_.reset();
  pending_responses_.clear();
  unacknowledged_batches_.clear();
  silent_incarnations_.clear();
}

void ResponseRelay::replace_silent_parent(Nanoseconds now, const Peer& peer) {
  if (!route_ || !is_parent_silent() || silent_incarnations_.contains(peer.incarnation)) return;
  route_->parent = peer;
  for (const auto& [batch_id, batch] : unacknowledged_batches_) outbox_.emplace_back(peer, batch);
  transmission_count_ = 1;
  timer_.restart_after_interval(now);
}

void ResponseRelay::on_ack(const Peer& sender, std::uint32_t batch_id) {
  unacknowledged_batches_.erase(batch_id);
  silent_incarnations_.erase(sender.incarnation);
}

void ResponseRelay::add_response(const HostResponse& response) {
  HostResponse& pending = pending_responses_[response.peer.incarnation];
  if (response.sequence >= pending.sequence) pending = response;
}

void ResponseRelay::on_tick(Nanoseconds now, const std::optional<AcceptedMembership>& accepted) {
  if (!route_) return;
  if (!unacknowledged_batches_.empty()) {
    if (!timer_.consume_expiry(now)) return;
    const bool is_last = ++transmission_count_ == kMaxTransmissionCount;
    for (const auto& [batch_id, batch] : unacknowledged_batches_) {
      outbox_.emplace_back(is_last ? route_->coordinator : route_->parent, batch);
    }
    if (!is_last) return;
    silent_incarnations_.insert(route_->parent.incarnation);
    unacknowledged_batches_.clear();
  }
  while (!pending_responses_.empty()) {
    ResponseBatch batch{.batch_id = ++batch_count_, .accepted = accepted};
    while (!pending_responses_.empty() && batch.responses.size() < kMaxBatchSize) {
      batch.responses.push_back(std::move(pending_responses_.extract(pending_responses_.begin()).mapped()));
    }
    outbox_.emplace_back(route_->parent, batch);
    unacknowledged_batches_.emplace(batch_count_, std::move(batch));
  }
  transmission_count_ = 1;
  timer_.restart_after_interval(now);
}

}  // namespace rankscan::protocol
