#include "protocol/termination/output_audit.hpp"

#include "base/assert.hpp"

namespace rankscan::protocol {

void OutputAudit::on_response(const HostResponse& response) {
  const StorageResponse& storage = response.storage;
  if (storage.launcher_id == StorageHost::kNoLauncher || storage.poll_number < first_poll_number_) return;
  launcher_ids_.insert(storage.launcher_id);
  host_ids_.insert(response.peer.host_id);
}

// The membership no longer lists the host, or another launcher answers for it. Such a host may still run, without ranks
// or beside its replacement, so it first has as much time to answer as any idle host.
bool OutputAudit::has_left(Nanoseconds now, const StorageHost& host) const {
  if (host.launcher_id == StorageHost::kNoLauncher) return true;
  return !launcher_ids_.contains(host.launcher_id) && now - start_time_ >= 2 * options_.get_silence_timeout() &&
         (membership_.find_listed_peer(host.host_id) == nullptr || host_ids_.contains(host.host_id));
}

std::optional<JobOutcome> OutputAudit::check_outcome(Nanoseconds now, const JobOutcome& outcome,
                                                     Nanoseconds outcome_time) const {
  RANKSCAN_ASSERT(outcome.kind != OutcomeKind::kFailed);
  const std::optional<LostOutput> unconfirmed = membership_.outputs.find_lost_output([&](const CopySet& copy_set) {
    return std::ranges::none_of(copy_set, [&](const auto& host) { return launcher_ids_.contains(host.launcher_id); });
  });
  if (!unconfirmed) return outcome;
  const std::optional<LostOutput> lost = membership_.outputs.find_lost_output([&](const CopySet& copy_set) {
    return std::ranges::all_of(copy_set, [&](const StorageHost& host) { return has_left(now, host); });
  });
  if (lost) return JobOutcome{.message = lost->describe_loss()};
  // A stop promises no complete output, and must end within the grace period, so a silent host does not fail it.
  if (!outcome.is_complete()) {
    return now - start_time_ >= 2 * options_.get_silence_timeout() ? std::optional(outcome) : std::nullopt;
  }
  if (now < add_duration(std::min(start_time_, outcome_time), options_.result_timeout_ns)) return std::nullopt;
  return JobOutcome{.message = unconfirmed->describe_loss()};
}

}  // namespace rankscan::protocol
