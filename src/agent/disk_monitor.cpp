#include "agent/disk_monitor.hpp"

#include <algorithm>

#include "system/detached_task.hpp"

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kMinPollIntervalNs = 200'000;
constexpr Nanoseconds kMaxPollIntervalNs = 100'000'000;

template <typename Function>
auto start_or_run_task(const Function& function) {
  try {
    return start_detached_task(function);
  } catch (const std::system_error&) {  // The host is at its ulimit -u.
    std::packaged_task<std::invoke_result_t<Function>()> task(function);
    task();
    return task.get_future();
  }
}

bool is_ready(const auto& future) { return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }

}  // namespace

void DiskMonitor::add_query(Nanoseconds now, const protocol::RankRequest& request, const MountKey& mount,
                            Nanoseconds timeout_ns) {
  queries_.push_back({request, mount, add_duration(now, timeout_ns)});
  if (lookups_.contains(mount) && !is_ready(lookups_[mount])) return;
  lookups_[mount] = start_or_run_task([mount] { return read_disk_id(mount); });
  start_time_ = now;
}

void DiskMonitor::forget_rank(int job_rank) {
  std::erase_if(queries_, [job_rank](const Query& query) { return query.request.job_rank == job_rank; });
}

std::vector<DiskMonitor::Reply> DiskMonitor::take_replies(Nanoseconds now) {
  std::vector<Reply> replies;
  std::erase_if(queries_, [&](const Query& query) {
    const std::shared_future<std::uint64_t>& lookup = lookups_.at(query.mount);
    const std::optional<std::uint64_t> disk_id = is_ready(lookup) ? std::optional(lookup.get()) : std::nullopt;
    if (!disk_id && now < query.deadline) return false;
    replies.push_back({query.request, disk_id});
    return true;
  });
  return replies;
}

void DiskMonitor::begin_check(Nanoseconds now, std::vector<std::uint64_t> disk_ids) {
  check_ = start_or_run_task([disk_ids = std::move(disk_ids)]() mutable {
    std::erase_if(disk_ids, is_disk_mounted);
    return disk_ids;
  });
  start_time_ = now;
}

std::optional<std::vector<std::uint64_t>> DiskMonitor::finish_check() {
  return check_.valid() && is_ready(check_) ? std::optional(check_.get()) : std::nullopt;
}

Nanoseconds DiskMonitor::get_next_deadline(Nanoseconds now) const {
  if (queries_.empty() && !check_.valid()) return kNever;
  Nanoseconds deadline = now + std::clamp(now - start_time_, kMinPollIntervalNs, kMaxPollIntervalNs);
  for (const Query& query : queries_) deadline = std::min(deadline, query.deadline);
  return deadline;
}

}  // namespace rankscan::agent
