// Tells a host's neighbors that the job has ended, until each has acknowledged it or its time has passed. Every host
// that learns of the end does the same, so the outcome floods the overlay.
#pragma once

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

class EndAnnouncer {
 public:
  // `outbox` outlives this object.
  EndAnnouncer(Nanoseconds now, const FormationOptions& options, EndedJob job, Outbox& outbox)
      : job_(std::move(job)), outbox_(outbox), timer_(options.get_poll_interval(), 2 * options.get_poll_interval()) {
    timer_.restart(now);
  }

  void add_receiver(const Peer& peer, Nanoseconds expiry_time) { receivers_[peer.incarnation] = {peer, expiry_time}; }
  // A later agent at the same address answers for a dead one.
  void remove_receiver(const Peer& peer) {
    std::erase_if(receivers_, [&](const auto& entry) {
      return entry.first == peer.incarnation || entry.second.peer.address == peer.address;
    });
  }
  void on_tick(Nanoseconds now) {
    if (!timer_.consume_expiry(now)) return;
    for (const auto& [incarnation, receiver] : receivers_) outbox_.emplace_back(receiver.peer, JobEnd{job_, true});
    std::erase_if(receivers_, [this](const auto& entry) { return timer_.get_deadline() > entry.second.expiry_time; });
  }

  [[nodiscard]] const EndedJob& get_job() const { return job_; }
  [[nodiscard]] bool is_complete() const { return receivers_.empty(); }
  [[nodiscard]] Nanoseconds get_next_deadline() const { return is_complete() ? kNever : timer_.get_deadline(); }

 private:
  struct Receiver {
    Peer peer;
    Nanoseconds expiry_time = 0;
  };

  EndedJob job_;
  Outbox& outbox_;
  BackoffTimer timer_;
  std::map<std::uint64_t, Receiver> receivers_;  // By incarnation.
};

}  // namespace rankscan::protocol
