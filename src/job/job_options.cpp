#include "job/job_options.hpp"

#include <algorithm>
#include <utility>

#include "protocol/membership/job_settings.hpp"

namespace rankscan::job {

void select_automatic_takeover(LaunchOptions& options) {
  options.takeover_after_ns = protocol::kDefaultTakeoverAfterNs;
  options.is_takeover_automatic = true;
}

LaunchOptions apply_relocation_defaults(LaunchOptions options) {
  constexpr int kDefaultMaxRestarts = 100;
  constexpr Nanoseconds kDefaultKillAfterNs = 10'000'000'000;
  if (!std::exchange(options.has_max_restarts, true)) options.max_restarts = kDefaultMaxRestarts;
  if (options.kill_after_ns == 0) {
    options.kill_after_ns = kDefaultKillAfterNs;
    options.has_default_kill_after = true;
  }
  if (!std::exchange(options.has_takeover_after, true)) select_automatic_takeover(options);
  // Such a program writes the same bytes in each run. A start without a host moves that host's ranks.
  options.is_idempotent = options.takeover_after_ns != kNever;
  return options;
}

Nanoseconds get_recover_timeout(const LaunchOptions& options, bool spans_machines) {
  constexpr Nanoseconds kMinuteNs = 60'000'000'000;
  if (options.recover_timeout_ns != 0) return options.recover_timeout_ns;
  return spans_machines ? 5 * kMinuteNs : kMinuteNs;
}

Nanoseconds get_start_timeout(const LaunchOptions& options) {
  constexpr Nanoseconds kDefaultStartTimeoutNs = 30'000'000'000;
  if (options.node_count == 0) return kNever;
  return options.start_timeout_ns.value_or(
      options.is_idempotent ? std::min(kDefaultStartTimeoutNs, get_recover_timeout(options, true) / 2) : kNever);
}

std::vector<std::string> split_rendezvous(std::string_view rendezvous) {
  std::vector<std::string> names(1);
  for (const char character : rendezvous) {
    if (character == ',') {
      names.emplace_back();
    } else if (character != ' ' || !names.back().empty()) {
      names.back() += character;
    }
  }
  for (std::string& name : names) name.erase(name.find_last_not_of(' ') + 1);
  return names;
}

protocol::JobIdentity get_job_identity(const LaunchOptions& options) {
  std::string name = split_rendezvous(options.rendezvous).front();
  // The interface of a link-local address is each host's own.
  if (const std::size_t start = name.find('%'); start != std::string::npos) name.erase(start, name.find(']') - start);
  protocol::JobIdentity identity = options.identity;
  identity.rendezvous_names = {std::move(name)};
  return identity;
}

}  // namespace rankscan::job
