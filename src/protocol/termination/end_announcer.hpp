// Tells a host's neighbors that the job has ended, until each has acknowledged it or its time has passed. Every host
// that learns of the end does the same, so the outcome floods the overlay.
#pragma once

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

inline constexpr std::size_t kMaxSenderCount = 3;

// The idle and lost hosts that the host `host_id` informs, if each is informed by `sender_count` hosts.
std::vector<Peer> list_informed_hosts(const Membership& membership, int host_id, std::size_t sender_count = 1);

class EndAnnouncer {
 public:
  // `outbox` outlives this object.
  EndAnnouncer(Nanoseconds now, const FormationOptions& options, EndedJob job, Outbox& outbox)
      : job_(std::move(job)), outbox_(outbox), timer_(options.get_poll_interval(), 2 * options.get_poll_interval()) {
    timer_.restart(now);
  }

  // `neighbors` exchange polls with this host. One that is a voter is awaited until `linger_time`.
  void add_receivers(Nanoseconds now, const FormationOptions& options, const Membership& membership,
                     const std::vector<Peer>& neighbors, Nanoseconds linger_time);
  // A later agent at the same address answers for a dead one.
  void remove_receiver(const Peer& peer);
  void on_tick(Nanoseconds now);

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
