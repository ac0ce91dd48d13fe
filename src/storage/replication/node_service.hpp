// The background work of a node's leader: it reads the node's files back from the device, sends their blocks to other
// nodes, and receives theirs. It makes no collective call, and never blocks on a disk or on the network.
#pragma once

#include "storage/replication/replica_sender.hpp"
#include "storage/replication/replica_server.hpp"

namespace rankscan::storage {

// A loop's input. Both functions are empty if there is none.
struct InputAccess {
  // Equal on all leaders of an epoch.
  std::function<std::vector<InputHost>()> list_hosts{};
  // One other thread uses each result, which can outlive the loop.
  std::function<LocalCellReader()> make_cell_reader{};
};

class NodeService {
 public:
  struct Environment {
    FileSystem* file_system = nullptr;
    std::filesystem::path path;
    std::chrono::nanoseconds io_timeout{};
    std::shared_ptr<LoopReporter> reporter;
    std::size_t thread_count = 1;  // Each has its own share of the partitions.
    InputAccess input{};
    std::chrono::nanoseconds max_send_time{};  // See StoreEnvironment.
    bool combines_partitions = false;          // See PartWriter.
  };

  explicit NodeService(Environment environment);
  NodeService(const NodeService&) = delete;
  NodeService& operator=(const NodeService&) = delete;
  ~NodeService() { end_epoch(); }

  // Cancels the scans and the sends, and closes the server. What has been verified stays known.
  void end_epoch() noexcept;
  void begin_epoch(const Manifest& manifest, const StorageLayout& layout, std::uint32_t node_index,
                   const detail::HostResources& resources);
  // See ReplicaServer::listen.
  ServerAddress listen(const Manifest& manifest, const detail::HostDescription& host);
  void set_network(ReplicaNetwork network);
  void set_transfers(const std::vector<Transfer>& transfers);

  // Cancels the scan in progress. A scan of kVerify also sends.
  void start_scan(ScanDepth depth, std::uint64_t end_step);
  // Runs a scan of kVerify in each interval, until any other method changes the work.
  void repeat_scans(std::uint64_t end_step, std::chrono::milliseconds interval);
  // True if a scan that began at `time` or earlier is still sending new output. One that restores earlier copies, or
  // follows a failed send, does not count.
  [[nodiscard]] bool is_sending_since(std::chrono::steady_clock::time_point time) const noexcept;
  // True from set_transfers() until a scan has sent all that this node had for them, while the targets accept it.
  [[nodiscard]] bool is_restoring() const noexcept;
  // Both throw the failure of any file operation of this node.
  [[nodiscard]] bool is_scan_complete();
  void throw_if_failed() const;
  [[nodiscard]] bool has_failed() const;
  // Lets the next scan read all files again.
  void clear_catalogs();
  [[nodiscard]] bool take_foreign_change() noexcept { return server_ && server_->take_foreign_change(); }
  [[nodiscard]] bool has_foreign_change() const noexcept { return server_ && server_->has_foreign_change(); }

  // As of each thread's latest scan.
  [[nodiscard]] std::vector<CommittedRange> list_ranges(bool is_only_durable) const;
  [[nodiscard]] std::optional<SendFailure> find_oldest_failure() const;

 private:
  struct Share;
  struct Worker {
    explicit Worker(const Environment& environment);

    std::shared_ptr<Share> share;
    IoThread thread;
    IoThread::Ticket scan_ticket = 0;
  };

  [[nodiscard]] ThreadAssignment assign_threads(const Manifest& manifest) const noexcept {
    return {manifest.partition_count, manifest.group_host_count, workers_.size()};
  }
  void submit_scans(ScanDepth depth, std::uint64_t end_step, std::optional<std::chrono::milliseconds> interval);

  Environment environment_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::unique_ptr<ReplicaServer> server_;
  std::stop_source epoch_stop_source_;
  std::stop_source scan_stop_source_;
  bool is_scan_repeated_ = false;  // The latest one.
};

}  // namespace rankscan::storage
