#include "storage/replication/node_service.hpp"

#include <algorithm>
#include <atomic>
#include <condition_variable>

namespace rankscan::storage {

// Only its thread uses it, apart from the members after the mutex.
struct NodeService::Share {
  using Clock = std::chrono::steady_clock;

  explicit Share(const Environment& environment)
      : watchdog(std::make_shared<IoWatchdog>(environment.io_timeout)),
        directory(*environment.file_system, environment.path, watchdog) {}

  void scan_files(ScanDepth depth, std::uint64_t end_step, const std::stop_token& stop_token) {
    sender.retry_failed_targets();
    if (depth == ScanDepth::kVerify && has_sent_backlog) send_start_time = Clock::now();
    FileCatalog::Scan scan{depth, end_step, [&] { return stop_token.stop_requested(); },
                           depth == ScanDepth::kVerify ? &sender : nullptr};
    if (depth == ScanDepth::kVerify && !has_sent_backlog) send_backlog(scan);
    catalog.scan_files(scan);
    send_start_time = Clock::time_point::max();
    if (depth == ScanDepth::kVerify && !stop_token.stop_requested()) has_sent_backlog = !sender.find_oldest_failure();
    std::array ranges{catalog.list_ranges(false), catalog.list_ranges(true)};
    const std::scoped_lock lock(mutex);
    listed_ranges = std::move(ranges[0]);
    durable_ranges = std::move(ranges[1]);
    send_failure = sender.find_oldest_failure();
  }

  // A received copy outlives the loss of another host even before its read-back, so the sends come first.
  void send_backlog(FileCatalog::Scan scan) {
    scan.reads_only_for_consumer = true;
    sender.set_progress(&restoration);
    catalog.scan_files(scan);
    sender.set_progress(nullptr);
    if (!scan.is_cancelled()) restoration.record_end();
  }

  std::shared_ptr<IoWatchdog> watchdog;
  Directory directory;
  FileCatalog catalog{directory};
  ReplicaSender sender;
  // A scan has fulfilled the latest transfers, so later ones send only new output.
  bool has_sent_backlog = false;

  std::mutex mutex;
  RestorationProgress restoration;
  std::atomic<Clock::time_point> send_start_time = Clock::time_point::max();  // Of such a later scan, while it runs.
  std::vector<CommittedRange> listed_ranges;
  std::vector<CommittedRange> durable_ranges;
  std::optional<SendFailure> send_failure;
};

// It has no reporter: the time for which a partner's disk delays a send must not count against this host's.
NodeService::Worker::Worker(const Environment& environment)
    : share(std::make_shared<Share>(environment)), thread(share->watchdog) {}

NodeService::NodeService(Environment environment) : environment_(std::move(environment)) {
  while (workers_.size() < environment_.thread_count) workers_.push_back(std::make_unique<Worker>(environment_));
}

void NodeService::end_epoch() noexcept {
  scan_stop_source_.request_stop();
  epoch_stop_source_.request_stop();
  if (server_) server_->close();
}

void NodeService::begin_epoch(const Manifest& manifest, const StorageLayout& layout, std::uint32_t node_index,
                              const detail::HostResources& resources) {
  epoch_stop_source_ = {};
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    auto includes_partition = [layout, node_index, index, threads = assign_threads(manifest)](std::uint32_t partition) {
      const std::uint32_t directory_index = layout.get_nodes()[node_index].directory_index;
      return threads.find_thread(partition) == index && layout.find_owner(directory_index, partition) == node_index;
    };
    workers_[index]->thread.submit_task([share = workers_[index]->share, manifest, includes_partition, resources] {
      enter_host_thread(resources);
      share->catalog.configure(manifest, includes_partition);
      share->sender.set_network(nullptr);
    });
  }
}

ServerAddress NodeService::listen(const Manifest& manifest, const detail::HostDescription& host) {
  if (!server_) {
    server_ = std::make_unique<ReplicaServer>(*environment_.file_system, environment_.path, environment_.io_timeout,
                                              environment_.reporter, environment_.input.make_cell_reader,
                                              assign_threads(manifest));
  }
  return server_->listen(manifest, host, environment_.combines_partitions);
}

void NodeService::set_network(ReplicaNetwork network) {
  network.stop_token = epoch_stop_source_.get_token();
  const auto shared_network = std::make_shared<const ReplicaNetwork>(std::move(network));
  for (const auto& worker : workers_)
    worker->thread.submit_task([share = worker->share, shared_network] { share->sender.set_network(shared_network); });
}

// Every thread gets all transfers, because an earlier version wrote files with blocks of any partitions.
void NodeService::set_transfers(const std::vector<Transfer>& transfers) {
  scan_stop_source_.request_stop();
  for (const auto& worker : workers_) {
    worker->share->restoration.record_progress();
    worker->thread.submit_task([share = worker->share, transfers] {
      share->sender.set_transfers(transfers);
      share->has_sent_backlog = false;
    });
  }
}

void NodeService::start_scan(ScanDepth depth, std::uint64_t end_step) { submit_scans(depth, end_step, std::nullopt); }

void NodeService::repeat_scans(std::uint64_t end_step, std::chrono::milliseconds interval) {
  if (!is_scan_repeated_ || scan_stop_source_.stop_requested()) submit_scans(ScanDepth::kVerify, end_step, interval);
}

void NodeService::submit_scans(ScanDepth depth, std::uint64_t end_step,
                               std::optional<std::chrono::milliseconds> interval) {
  scan_stop_source_.request_stop();
  scan_stop_source_ = {};
  is_scan_repeated_ = interval.has_value();
  for (const auto& worker : workers_) {
    worker->scan_ticket = worker->thread.submit_task(
        [share = worker->share, depth, end_step, interval, stop_token = scan_stop_source_.get_token()] {
          do {
            const auto start_time = std::chrono::steady_clock::now();
            share->scan_files(depth, end_step, stop_token);
            if (!interval) return;
            std::unique_lock lock(share->mutex);
            std::condition_variable_any().wait_until(lock, stop_token, start_time + *interval, [] { return false; });
          } while (!stop_token.stop_requested());
        });
  }
}

bool NodeService::is_sending_since(std::chrono::steady_clock::time_point time) const noexcept {
  return std::ranges::any_of(workers_,
                             [&](const auto& worker) { return worker->share->send_start_time.load() <= time; });
}

bool NodeService::is_restoring() const noexcept {
  return std::ranges::any_of(workers_, [](const auto& worker) { return worker->share->restoration.is_advancing(); });
}

bool NodeService::is_scan_complete() {
  throw_if_failed();
  return std::ranges::all_of(workers_,
                             [](const auto& worker) { return worker->thread.is_complete(worker->scan_ticket); });
}

void NodeService::throw_if_failed() const {
  if (server_) server_->throw_if_failed();
  for (const auto& worker : workers_) worker->thread.throw_if_failed();
}

bool NodeService::has_failed() const {
  return (server_ && server_->has_failed()) ||
         std::ranges::any_of(workers_, [](const auto& worker) { return worker->thread.has_failed(); });
}

void NodeService::clear_catalogs() {
  scan_stop_source_.request_stop();
  for (const auto& worker : workers_) worker->thread.submit_task([share = worker->share] { share->catalog.clear(); });
}

std::vector<CommittedRange> NodeService::list_ranges(bool is_only_durable) const {
  std::vector<CommittedRange> ranges;
  for (const auto& worker : workers_) {
    const std::scoped_lock lock(worker->share->mutex);
    std::ranges::copy(is_only_durable ? worker->share->durable_ranges : worker->share->listed_ranges,
                      std::back_inserter(ranges));
  }
  return ranges;
}

std::optional<SendFailure> NodeService::find_oldest_failure() const {
  std::optional<SendFailure> oldest;
  for (const auto& worker : workers_) {
    const std::scoped_lock lock(worker->share->mutex);
    const std::optional<SendFailure>& failure = worker->share->send_failure;
    if (failure && (!oldest || failure->start_time < oldest->start_time)) oldest = failure;
  }
  return oldest;
}

}  // namespace rankscan::storage
