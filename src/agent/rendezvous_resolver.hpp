// Resolves the rendezvous name, which may not exist yet at the start, and may move to another machine later.
#pragma once

#include <future>
#include <optional>
#include <string>

#include "base/backoff_timer.hpp"
#include "protocol/epoch_config.hpp"

namespace rankscan::agent {

// `rendezvous` is HOST:PORT. Retries for `timeout_ns`, unless the name is malformed. Throws Error.
protocol::Address resolve_rendezvous(const std::string& rendezvous, Nanoseconds timeout_ns);

// Repeats the lookup on another thread, because a name server may take longer to answer than a vote may.
class RendezvousResolver {
 public:
  explicit RendezvousResolver(std::string rendezvous);

  // Returns the result of a lookup that has succeeded since the last call. Lookups repeat while `is_needed`.
  std::optional<protocol::Address> on_tick(Nanoseconds now, bool is_needed);
  [[nodiscard]] Nanoseconds get_next_deadline() const { return timer_.get_deadline(); }

 private:
  std::string rendezvous_;
  BackoffTimer timer_;
  std::future<protocol::Address> lookup_;
};

}  // namespace rankscan::agent
