#include "storage/replication/replicator.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <thread>
#include <utility>

#include "system/diagnostic.hpp"

namespace rankscan::storage {
namespace {

// The job repeats the steps whose output a lost host had not sent yet.
constexpr std::chrono::milliseconds kSendInterval{200};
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
  next_scan_time_ = Clock::now();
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
  if (!is_leader() || is_scan_awaited_ || Clock::now() < next_scan_time_) return;
  next_scan_time_ = Clock::now() + (can_send() ? kSendInterval : kReadBackInterval);
  if (!service_->is_scan_complete()) return;
  report_send_failure();
  service_->start_scan(ScanDepth::kVerify, step_count_);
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

bool Replicator::run_scan(ScanDepth depth, std::uint64_t end_step, const std::function<bool()>& should_give_up) {
  enum : std::uint8_t { kComplete, kScanning, kAbandoned };
  start_scan(depth, end_step);
  std::uint64_t state = kScanning;
  for (int round = 0; state == kScanning; ++round) {
    state = wait_for_scan(round) ? kComplete : kScanning;
    state = io_.group.reduce_max(should_give_up && should_give_up() ? std::uint64_t{kAbandoned} : state);
  }
  is_scan_awaited_ = false;
  return state == kComplete;
}

Coverage Replicator::gather_coverage(bool is_only_durable, std::uint64_t end_step) {
  for (int round = 0;; ++round) {
    std::uint64_t is_scanning = wait_for_scan(round) ? 0 : 1;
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
    ranges = io_.group.all_gather<StoredRange>(merge_ranges(ranges, end_step), kExpectedRangeCount, {&is_scanning, 1});
    if (is_scanning == 0) return is_leader() ? compute_coverage(ranges, layout_, rule_, end_step) : Coverage();
  }
}

std::vector<StoredRange> Replicator::plan_transfers() {
  Coverage coverage = gather_coverage(false, step_count_);
  std::erase_if(coverage.transfers, [this](const Transfer& transfer) { return transfer.source_node != node_index_; });
  if (is_leader()) service_->set_transfers(coverage.transfers);
  if (io_.group.get_rank() != 0) coverage.gaps.clear();
  return io_.group.all_gather<StoredRange>(coverage.gaps, kExpectedGapCount);
}

Replicator::Evaluation Replicator::evaluate_copies(std::uint64_t end_step) {
  Coverage coverage = gather_coverage(true, end_step);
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

OutputState Replicator::complete_copies(const Completion& completion) {
  std::uint64_t has_foreign_change =
      completion.has_foreign_change || (is_leader() && service_->take_foreign_change()) ? 1 : 0;
  const std::uint8_t is_leaving = completion.is_host_leaving ? 1 : 0;
  const auto flags = io_.group.all_gather<std::uint8_t>({&is_leaving, can_send() && is_leader() ? 1U : 0U}, 1,
                                                        {&has_foreign_change, 1});
  if (has_foreign_change != 0 && is_leader()) service_->clear_catalogs();
  for (std::uint32_t node = 0; node < flags.size(); ++node) layout_.set_leaving(node, flags[node] != 0);
  std::uint64_t min_uncopied_count = UINT64_MAX;
  for (int stalled_round_count = 0;;) {
    const std::uint64_t end_step = completion.end_step;
    const bool is_scanned = (!can_send() || run_scan(ScanDepth::kVerify, end_step, completion.should_give_up)) &&
                            run_scan(ScanDepth::kSyncQuiescent, end_step, completion.should_give_up);
    const std::optional<SendFailure> failure = report_send_failure();
    Evaluation evaluation = evaluate_copies(end_step);
    const bool has_gap = summarize_gaps(evaluation.state.gaps, end_step).extent_count > 0;
    if (!is_scanned || evaluation.uncopied_extent_count == 0 || (has_gap && completion.returns_at_gap))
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

std::vector<CommittedRange> Replicator::gather_committed_ranges(bool is_receiver) {
  std::vector<CommittedRange> ranges = is_leader() ? service_->list_ranges(true) : std::vector<CommittedRange>();
  for (CommittedRange& range : ranges) range.directory_index = layout_.get_nodes()[node_index_].directory_index;
  return io_.group.gather<CommittedRange>(ranges, is_receiver);
}

}  // namespace rankscan::storage
