#include "protocol/termination/output_audit.hpp"

#include "base/assert.hpp"

namespace rankscan::protocol {

void DiskAudit::reset() {
  started_number_ = 0;
  response_ = {.launcher_id = options_.launcher_id};
}

bool DiskAudit::follow_poll(Nanoseconds now, std::uint32_t audit_number) {
  if (audit_number <= response_.audit_number) return false;
  std::optional<std::vector<std::uint64_t>> missing_ids;
  if (std::exchange(started_number_, audit_number) == audit_number) {
    missing_ids = options_.finish_disk_check();
  } else if (std::vector<std::uint64_t> ids = membership_.outputs.list_disks(options_.launcher_id); ids.empty()) {
    missing_ids.emplace();
  } else {
    options_.begin_disk_check(now, std::move(ids));
  }
  if (missing_ids) response_ = {options_.launcher_id, audit_number, std::move(*missing_ids)};
  return missing_ids.has_value();
}

void OutputAudit::on_response(const HostResponse& response) {
  const StorageResponse& storage = response.storage;
  if (storage.launcher_id == StorageHost::kNoLauncher || storage.audit_number != audit_number_) return;
  missing_disk_ids_[storage.launcher_id] = storage.missing_disk_ids;
  host_ids_.insert(response.peer.host_id);
}

bool OutputAudit::is_confirmed(const StorageHost& host) const {
  const auto missing = missing_disk_ids_.find(host.launcher_id);
  return missing != missing_disk_ids_.end() && std::ranges::count(missing->second, host.disk_id) == 0;
}

// Its disk is gone, the membership no longer lists the host, or another launcher answers for it. In the last two cases
// it may still run, without ranks or beside its replacement, so it first has as much time to answer as any idle host.
bool OutputAudit::has_left(Nanoseconds now, const StorageHost& host) const {
  if (host.launcher_id == StorageHost::kNoLauncher) return true;
  if (missing_disk_ids_.contains(host.launcher_id)) return !is_confirmed(host);
  return now - start_time_ >= 2 * options_.get_silence_timeout() &&
         (membership_.find_listed_peer(host.host_id) == nullptr || host_ids_.contains(host.host_id));
}

std::optional<JobOutcome> OutputAudit::check_outcome(Nanoseconds now, const JobOutcome& outcome,
                                                     Nanoseconds outcome_time) const {
  RANKSCAN_ASSERT(outcome.kind != OutcomeKind::kFailed);
  const std::optional<LostOutput> unconfirmed = membership_.outputs.find_lost_output([&](const CopySet& copy_set) {
    return std::ranges::none_of(copy_set, [&](const auto& host) { return is_confirmed(host); });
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
