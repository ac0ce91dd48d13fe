#include "storage/replication/replicator.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <thread>
#include <utility>

#include "storage/uncopied_output.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::storage {
namespace {

// For one scan. A longer one has met a faulty disk or host, which the steps must not wait for.
constexpr std::chrono::seconds kMaxSendPause{2};
constexpr std::chrono::milliseconds kReadBackInterval{1000};
// Ends a job whose copies are removed or corrupted as fast as they are written.
constexpr int kMaxStalledRoundCount = 5;
constexpr std::chrono::milliseconds kRetryDelay{50};
// A rank notices a failure only in a call, so this wait can delay a failover.
constexpr std::chrono::nanoseconds kMaxFirstScanWait = std::chrono::milliseconds(100);
constexpr std::chrono::nanoseconds kScanSleepIncrement = std::chrono::milliseconds(5);
constexpr std::chrono::microseconds kScanPollInterval{500};
// For each host. It stores its own partitions and a part of each partner's.
constexpr std::size_t kExpectedRangeCount = 12;
constexpr std::size_t kExpectedGapCount = 3;
constexpr int kWarningTimeDivisor = 6;
// A partner whose disk is blocked fails after io_timeout, and is evicted. Its senders must outlast that.
constexpr int kSendTimeoutFactor = 2;

}  // namespace

void Replicator::end_epoch() noexcept {
  if (is_leader()) service_->end_epoch();
  is_scan_awaited_ = false;
}

std::vector<StoredRange> Replicator::begin_epoch(const Manifest& manifest, StorageLayout layout,
                                                 const detail::HostDescription& host, std::uint64_t checkpoint_step,
                                                 IoThread::Ticket ticket) {
  step_count_ = manifest.step_count;
  rule_.copy_count = host.job_machine_count == 1 ? 1 : requested_copy_count_;
  rule_.group_host_count = manifest.group_host_count;
  layout_ = std::move(layout);
  node_index_ = layout_.find_node(io_.group.get_rank());
  if (layout_.get_nodes()[node_index_].leader_rank != io_.group.get_rank()) {
    service_.reset();
  } else {
    if (!service_) service_ = std::make_unique<NodeService>(environment_);
    service_->begin_epoch(manifest, layout_, node_index_, host.resources);
    if (can_send() && environment_.input.list_hosts) rule_.input = InputPlacement(environment_.input.list_hosts());
  }
  exchange_server_addresses(manifest, host, ticket);
  start_scan(ScanDepth::kList, checkpoint_step);
  return plan_transfers();
}

void Replicator::exchange_server_addresses(const Manifest& manifest, const detail::HostDescription& host,
                                           IoThread::Ticket ticket) {
  const bool has_server = can_send() && is_leader();
  const ServerAddress own = has_server ? service_->listen(manifest, host) : ServerAddress();
  std::vector<ServerAddress> servers =
      io_.gather_after_task<ServerAddress>(ticket, [&] { return std::span(&own, has_server ? 1U : 0U); });
  if (!has_server) return;
  service_->set_network(
      {manifest.run_id, std::move(servers), host.link_local_interface, kSendTimeoutFactor * environment_.io_timeout});
}

[[gnu::hot]] void Replicator::poll() {
  if (!is_leader() || is_scan_awaited_) return;
  service_->throw_if_failed();
  report_send_failure();
  service_->repeat_scans(step_count_, can_send() ? kSendInterval : kReadBackInterval);
}

bool Replicator::are_copies_behind() const noexcept {
  if (!is_leader() || !can_send()) return false;
  const Clock::time_point start_time = Clock::now() - environment_.max_send_time;
  return service_->is_sending_since(start_time) && !service_->is_sending_since(start_time - kMaxSendPause);
}

bool Replicator::wait_for_copies() const {
  const Clock::time_point deadline = Clock::now() + io_.max_blocking_time;
  while (are_copies_behind() && Clock::now() < deadline) std::this_thread::sleep_for(kScanPollInterval);
  return !are_copies_behind();
}

void Replicator::start_scan(ScanDepth depth, std::uint64_t end_step) {
  if (!is_leader()) return;
  is_scan_awaited_ = true;
  service_->start_scan(depth, end_step);
}

bool Replicator::is_scan_complete() {
  is_scan_awaited_ = is_scan_awaited_ && !service_->is_scan_complete();
  return !is_scan_awaited_;
}

// A short scan takes one call. After that all ranks sleep alike, whether or not they have work, so that the hosts that
// end last are not taken for slow ones.
bool Replicator::wait_for_scan(int round) {
  if (round > 0) {
    std::this_thread::sleep_for(std::min(round * kScanSleepIncrement, io_.max_blocking_time));
    return is_scan_complete();
  }
  const Clock::time_point deadline = Clock::now() + std::min(kMaxFirstScanWait, io_.max_blocking_time);
  while (!is_scan_complete() && Clock::now() < deadline) std::this_thread::sleep_for(kScanPollInterval);
  return is_scan_complete();
}

std::uint64_t Replicator::poll_give_up(const Completion* completion) const {
  const Clock::duration copy_time = sync_time_ ? Clock::now() - *sync_time_ : Clock::duration();
  return completion != nullptr && completion->should_give_up(copy_time) ? 1 : 0;
}

std::vector<StoredRange> Replicator::gather_ranges(bool is_only_durable, std::uint64_t end_step,
                                                   const Completion* completion) {
  for (int round = 0;; ++round) {
    std::array<std::uint64_t, 2> flags{wait_for_scan(round) ? 0U : 1U, poll_give_up(completion)};
    const auto& [is_scanning, is_giving_up] = flags;
    std::vector<StoredRange> ranges;
    if (is_leader() && is_scanning == 0) {
      for (const CommittedRange& range : service_->list_ranges(is_only_durable)) {
        ranges.push_back({range.partition_count,
                          range.partition,
                          range.partition + 1,
                          node_index_,
                          {range.first_step, range.end_step}});
      }
    }
    ranges = io_.group.all_gather<StoredRange>(merge_ranges(ranges, end_step), kExpectedRangeCount, flags);
    if (is_scanning == 0) return ranges;
    if (is_giving_up == 0) continue;
    has_given_up_ = true;
    is_scan_awaited_ = false;
  }
}

std::vector<StoredRange> Replicator::plan_transfers() {
  const std::vector<StoredRange> ranges = gather_ranges(false, step_count_);
  Coverage coverage;
  if (is_leader()) {
    coverage = compute_coverage(ranges, layout_, rule_, step_count_);
    planned_steps_.reset();
    if (coverage.is_plan_sufficient) planned_steps_ = list_planned_steps(ranges, coverage, layout_, node_index_);
    std::erase_if(coverage.transfers, [this](const Transfer& transfer) { return transfer.source_node != node_index_; });
    service_->set_transfers(coverage.transfers);
  }
  if (io_.group.get_rank() != 0) coverage.gaps.clear();
  return io_.group.all_gather<StoredRange>(coverage.gaps, kExpectedGapCount);
}

bool Replicator::is_plan_fulfilled(std::uint64_t step) const {
  if (!is_leader()) return true;
  if (!planned_steps_) return false;
  StepsByPartition durable_steps;
  for (const CommittedRange& range : service_->list_ranges(true))
    durable_steps[{range.partition_count, range.partition}].insert({range.first_step, range.end_step});
  return std::ranges::all_of(*planned_steps_, [&](const auto& planned) {
    return std::ranges::all_of(planned.second.get_ranges(), [&](StepRange steps) {
      return durable_steps[planned.first].contains(steps.intersect({0, step}));
    });
  });
}

Replicator::Evaluation Replicator::evaluate_copies(std::uint64_t end_step, const Completion* completion) {
  const std::vector<StoredRange> ranges = gather_ranges(true, end_step, completion);
  Coverage coverage = is_leader() ? compute_coverage(ranges, layout_, rule_, end_step) : Coverage();
  copy_sets_ = std::move(coverage.copy_sets);
  const bool is_unsaved = is_leader() && coverage.saved_step_count < end_step;
  const std::uint64_t word = io_.group.reduce_max(coverage.uncopied_extent_count << 1U | (is_unsaved ? 1U : 0U));
  Evaluation evaluation{{.is_saved = (word & 1U) == 0}, word >> 1U};
  if (word != 0) evaluation.state.gaps = plan_transfers();
  if (evaluation.state.is_saved) evaluation.state.gaps.clear();
  return evaluation;
}

void Replicator::invalidate_only_copy() {
  if (is_leader() && (rule_.copy_count == 1 || layout_.get_nodes()[node_index_].is_shared)) service_->clear_catalogs();
}

void Replicator::gather_node_reports(const Completion& completion) {
  struct NodeReport {
    std::int64_t host_id = 0;
    std::uint64_t launcher_id = 0;
    std::uint64_t disk_id = 0;
    std::uint64_t is_leaving = 0;
  };
  std::vector<NodeReport> reports;
  for (std::uint64_t is_writing = 1; is_writing != 0;) {
    const std::optional<StorageHost> disk = completion.wait_for_writes();
    reports.clear();
    if (disk && is_leader())
      reports.push_back({disk->host_id, disk->launcher_id, disk->disk_id, completion.is_host_leaving ? 1U : 0U});
    is_writing = disk ? 0 : 1;
    reports = io_.group.all_gather<NodeReport>(reports, 1, {&is_writing, 1});
  }
  disks_.clear();
  for (const NodeReport& report : reports) {
    if (can_send()) layout_.set_leaving(static_cast<std::uint32_t>(disks_.size()), report.is_leaving != 0);
    disks_.push_back({static_cast<int>(report.host_id), report.launcher_id, report.disk_id});
  }
}

void Replicator::send_copies(const Completion& completion) {
  is_scan_awaited_ = false;
  if (can_send()) start_scan(ScanDepth::kVerify, completion.end_step);
  // While a rank waits for its disk, the others wait for it in the call, which shows whose disk is slow.
  for (int round = 0;; round += sync_time_ ? 1 : 0) {
    const bool is_synced = completion.wait_for_sync();
    const bool is_scanned = is_synced && wait_for_scan(round);
    const bool is_changed =
        is_synced && (completion.take_foreign_change() || (is_leader() && service_->take_foreign_change()));
    std::array<std::uint64_t, 4> flags{is_synced ? 0U : 1U, is_scanned ? 0U : 1U, is_changed ? 1U : 0U,
                                       poll_give_up(&completion)};
    io_.group.reduce_maxima(flags);
    const auto& [is_syncing, is_scanning, has_foreign_change, is_giving_up] = flags;
    if (is_syncing == 0 && !sync_time_) sync_time_ = Clock::now();
    if (has_foreign_change != 0) {
      if (is_leader()) service_->clear_catalogs();
      if (can_send()) start_scan(ScanDepth::kVerify, completion.end_step);
    } else if (is_syncing == 0 && is_scanning == 0) {
      return;
    }
    if (is_syncing == 0 && is_giving_up != 0) {
      has_given_up_ = true;
      is_scan_awaited_ = false;
      return;
    }
  }
}

OutputState Replicator::complete_copies(const Completion& completion) {
  sync_time_.reset();
  has_given_up_ = false;
  gather_node_reports(completion);
  std::uint64_t min_uncopied_count = UINT64_MAX;
  for (int stalled_round_count = 0;;) {
    const std::uint64_t end_step = completion.end_step;
    send_copies(completion);
    const std::optional<SendFailure> failure = report_send_failure();
    if (!has_given_up_) start_scan(ScanDepth::kSyncQuiescent, end_step);
    Evaluation evaluation = evaluate_copies(end_step, &completion);
    const bool has_gap = summarize_gaps(evaluation.state.gaps, end_step).extent_count > 0;
    if (has_given_up_ || evaluation.uncopied_extent_count == 0 || (has_gap && completion.returns_at_gap))
      return std::move(evaluation.state);
    if (failure && Clock::now() - failure->start_time > kSendTimeoutFactor * environment_.io_timeout)
      throw std::runtime_error(failure->description + ". Allow TCP between the hosts, and resume the run");
    if (io_.group.reduce_max(failure ? 1 : 0) != 0) {
      std::this_thread::sleep_for(std::min<std::chrono::nanoseconds>(kRetryDelay, io_.max_blocking_time));
    } else if (evaluation.uncopied_extent_count < min_uncopied_count) {
      min_uncopied_count = evaluation.uncopied_extent_count;
      stalled_round_count = 0;
    } else if (++stalled_round_count == kMaxStalledRoundCount) {
      throw std::runtime_error(fmt::format("copies of the output in {} are missing or corrupt after {} transfers",
                                           environment_.path.string(), kMaxStalledRoundCount));
    }
  }
}

std::optional<SendFailure> Replicator::report_send_failure() {
  std::optional<SendFailure> failure = is_leader() ? service_->find_oldest_failure() : std::nullopt;
  if (failure && Clock::now() - failure->start_time > environment_.io_timeout / kWarningTimeDivisor &&
      !std::exchange(has_reported_send_failure_, true)) {
    print_diagnostic("warning: " + failure->description);
  }
  return failure;
}

std::vector<CommittedRange> Replicator::list_committed_ranges() const {
  std::vector<CommittedRange> ranges = is_leader() ? service_->list_ranges(true) : std::vector<CommittedRange>();
  for (CommittedRange& range : ranges) range.directory_index = layout_.get_nodes()[node_index_].directory_index;
  return ranges;
}

std::vector<CommittedRange> Replicator::gather_committed_ranges(bool is_receiver) {
  committed_ranges_ = list_committed_ranges();
  return io_.group.gather<CommittedRange>(committed_ranges_, is_receiver);
}

bool Replicator::confirm_committed_ranges(const std::function<std::optional<bool>()>& wait_for_check) {
  start_scan(ScanDepth::kSyncQuiescent, step_count_);
  for (int round = 0;;) {
    const std::optional<bool> is_intact = wait_for_check();
    const bool is_complete = is_intact && wait_for_scan(round);
    const bool is_changed = is_complete && (!*is_intact || (is_leader() && service_->has_foreign_change()) ||
                                            list_committed_ranges() != committed_ranges_);
    std::array<std::uint64_t, 3> flags{is_intact ? 0U : 1U, is_complete ? 0U : 1U, is_changed ? 1U : 0U};
    io_.group.reduce_maxima(flags);
    const auto& [is_checking, is_scanning, has_change] = flags;
    if (is_scanning == 0 || has_change != 0) return has_change == 0;
    if (is_checking == 0) ++round;
  }
}

}  // namespace rankscan::storage
