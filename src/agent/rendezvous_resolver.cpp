#include "agent/rendezvous_resolver.hpp"

#include <fmt/core.h>

#include <thread>

#include "base/duration.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"
#include "system/process_info.hpp"
#include "transport/address.hpp"

namespace rankscan::agent {
namespace {

BackoffTimer make_lookup_timer() { return {250'000'000, 1'000'000'000}; }

bool has_empty_label(const std::string& name) { return name.starts_with('.') || name.find("..") != std::string::npos; }

}  // namespace

protocol::Address resolve_rendezvous(const std::string& rendezvous, Nanoseconds timeout_ns) {
  const Nanoseconds deadline = add_duration(get_monotonic_time(), timeout_ns);
  BackoffTimer timer = make_lookup_timer();
  while (true) {
    try {
      return transport::resolve_host_and_port(rendezvous);
    } catch (const Error& error) {
      const Nanoseconds now = get_monotonic_time();
      if (error.status().code() != StatusCode::kUnavailable || has_empty_label(rendezvous) || now >= deadline) {
        throw Error(error.status().code(),
                    fmt::format("{}; set --rendezvous (RANKSCAN_RENDEZVOUS) to the address of node 0", error.what()));
      }
      if (!timer.consume_expiry(now)) {
        print_diagnostic(fmt::format("warning: {}; retrying until --recover-timeout ({})", error.what(),
                                     format_duration(timeout_ns)));
        timer.restart_after_interval(now);
      }
      std::this_thread::sleep_for(std::chrono::nanoseconds(std::min(timer.get_deadline(), deadline) - now));
    }
  }
}

RendezvousResolver::RendezvousResolver(std::string rendezvous)
    : rendezvous_(std::move(rendezvous)), timer_(make_lookup_timer()) {}

std::optional<protocol::Address> RendezvousResolver::on_tick(Nanoseconds now, bool is_needed) {
  if (!is_needed) {
    timer_.stop();
  } else if (timer_.get_deadline() == kNever) {
    timer_.restart_after_interval(now);
  }
  const bool is_due = timer_.consume_expiry(now);
  try {
    if (lookup_.valid() && lookup_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) return lookup_.get();
    if (!is_due || lookup_.valid()) return std::nullopt;
    std::packaged_task<protocol::Address()> task(
        [name = rendezvous_] { return transport::resolve_host_and_port(name); });
    lookup_ = task.get_future();
    std::thread(std::move(task)).detach();
  } catch (const std::exception&) {
    // The lookup or the creation of its thread failed. The previous address stays in use until the next attempt.
  }
  return std::nullopt;
}

}  // namespace rankscan::agent
