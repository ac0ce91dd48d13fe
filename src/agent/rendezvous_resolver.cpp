#include "agent/rendezvous_resolver.hpp"

#include <fmt/core.h>

#include "base/duration.hpp"
#include "job/job_options.hpp"
#include "system/clock.hpp"
#include "system/detached_task.hpp"
#include "system/diagnostic.hpp"
#include "system/polling.hpp"
#include "system/process_info.hpp"
#include "transport/address.hpp"

namespace rankscan::agent {
namespace {

BackoffTimer make_lookup_timer() { return {250'000'000, 1'000'000'000}; }

bool has_empty_label(const std::string& name) { return name.starts_with('.') || name.find("..") != std::string::npos; }

// The name of a host that is down may not exist. Throws the first name's error if no name resolves.
RendezvousAddresses resolve_names(const std::string& rendezvous) {
  RendezvousAddresses addresses;
  std::exception_ptr first_error;
  for (const std::string& name : job::split_rendezvous(rendezvous)) {
    try {
      addresses.emplace_back(transport::resolve_host_and_port(name));
    } catch (const Error& error) {
      if (error.status().code() != StatusCode::kUnavailable) throw;
      if (!first_error) first_error = std::current_exception();
      addresses.emplace_back();
    }
  }
  const std::vector<protocol::Address> contacts = list_contacts(addresses);
  if (contacts.empty()) std::rethrow_exception(first_error);
  if (std::ranges::any_of(contacts, transport::is_ipv4) != std::ranges::all_of(contacts, transport::is_ipv4)) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("'{}' mixes IPv4 and IPv6 addresses", rendezvous));
  }
  return addresses;
}

}  // namespace

std::vector<protocol::Address> list_contacts(const RendezvousAddresses& addresses) {
  std::vector<protocol::Address> contacts;
  for (const std::optional<protocol::Address>& address : addresses) {
    if (address && std::ranges::count(contacts, *address) == 0) contacts.push_back(*address);
  }
  return contacts;
}

RendezvousAddresses resolve_rendezvous(const std::string& rendezvous, Nanoseconds timeout_ns, int cancel_descriptor) {
  const Nanoseconds deadline = add_duration(get_monotonic_time(), timeout_ns);
  BackoffTimer timer = make_lookup_timer();
  while (true) {
    try {
      return resolve_names(rendezvous);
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
      if (wait_until_readable(cancel_descriptor, std::min(timer.get_deadline(), deadline))) throw;
    }
  }
}

RendezvousResolver::RendezvousResolver(std::string rendezvous, RendezvousAddresses addresses)
    : rendezvous_(std::move(rendezvous)), addresses_(std::move(addresses)), timer_(make_lookup_timer()) {}

std::optional<RendezvousAddresses> RendezvousResolver::on_tick(Nanoseconds now, bool is_needed) {
  if (!is_needed) {
    timer_.stop();
  } else if (timer_.get_deadline() == kNever) {
    timer_.restart_after_interval(now);
  }
  const bool is_due = timer_.consume_expiry(now);
  try {
    if (lookup_.valid() && lookup_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
      const RendezvousAddresses resolved = lookup_.get();
      bool has_changed = false;
      for (std::size_t index = 0; index < addresses_.size(); ++index) {
        if (resolved[index]) has_changed |= std::exchange(addresses_[index], resolved[index]) != resolved[index];
      }
      return has_changed ? std::optional(addresses_) : std::nullopt;
    }
    if (!is_due || lookup_.valid()) return std::nullopt;
    lookup_ = start_detached_task([rendezvous = rendezvous_] { return resolve_names(rendezvous); });
  } catch (const std::exception&) {
    // The lookup or the creation of its thread failed. The previous address stays in use until the next attempt.
  }
  return std::nullopt;
}

}  // namespace rankscan::agent
