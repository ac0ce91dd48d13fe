// What one process knows of a data set. The public handle shares it.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "context/set_registry.hpp"
#include "input/copy_restoration.hpp"
#include "input/leader_run.hpp"
#include "input/remote_copies.hpp"
#include "input/set_files.hpp"
#include "input/set_history.hpp"
#include "input/set_record.hpp"

namespace rankscan::input {

class BlockPlan;
class CopyServer;

struct SetOptions {
  std::vector<std::filesystem::path> directories;
  std::uint64_t key = 0;
  std::uint64_t set_id = 0;  // Names the handle in messages. It is random, and the leaders agree on it.
  bool is_durable = true;
  bool is_recomputable = false;
  std::chrono::nanoseconds io_timeout = std::chrono::seconds(60);
  SetWriter writer{};
};

// What a host's leader reports of its copies.
struct CopyReport {
  std::uint64_t set_id = 0;
  ServerAddress server{};
  std::vector<PartitionRange> held{};
  std::vector<PartitionRange> complete{};
  std::uint64_t recomputable_partition_count = 0;  // 0 unless the set is recomputable.
  std::vector<PartitionRange> damaged{};
  std::uint64_t directory_inode = 0;
  std::string directory{};
  bool has_read_all_files = false;

  [[nodiscard]] HostCopies get_copies() const {
    return {
        server,    make_partition_set(held), make_partition_set(complete), make_partition_set(damaged), directory_inode,
        directory, has_read_all_files};
  }
  static auto get_fields(auto& self) {
    return std::tie(self.set_id, self.server, self.held, self.complete, self.recomputable_partition_count, self.damaged,
                    self.directory_inode, self.directory, self.has_read_all_files);
  }
};

// How often this thread has called DataSetState::is_local.
[[nodiscard]] std::uint64_t count_locality_queries() noexcept;

// The thread that uses the HostNetwork calls the methods that are not const, and remove().
class DataSetState {
 public:
  // `network` is null without a job.
  DataSetState(SetOptions options, const std::shared_ptr<HostNetwork>& network);
  DataSetState(const DataSetState&) = delete;
  DataSetState& operator=(const DataSetState&) = delete;
  ~DataSetState();

  [[nodiscard]] const SetOptions& get_options() const noexcept { return options_; }
  [[nodiscard]] const std::shared_ptr<SetFiles>& get_files() const noexcept { return files_; }
  [[nodiscard]] const std::shared_ptr<RemoteCopies>& get_remote() const noexcept { return remote_; }
  [[nodiscard]] DirectoryWorker& get_worker(const detail::HostResources& resources);
  // Ends the thread of a worker without jobs.
  void release_worker() { worker_.reset(); }
  [[nodiscard]] StoreOptions make_store_options(const detail::HostResources& resources) const;

  void keep_server(std::shared_ptr<CopyServer> server) noexcept { server_ = std::move(server); }

  void assign_set_id(std::uint64_t set_id) noexcept;
  // Before a stage inspects or stores files. A set that `is_new` has only the files of this origin, under a claim.
  void assign_origin(std::uint64_t origin_id, bool is_new);
  void select_committed_files(const SetRecord& record);
  [[nodiscard]] std::uint64_t get_origin_id() const noexcept { return origin_id_; }

  // Once, before there is a handle. Without `has_handle`, the record may be outdated, so the SetHistory omits it.
  void set_record(std::shared_ptr<const SetRecord> record, bool has_handle = true);
  [[nodiscard]] const std::shared_ptr<const SetRecord>& get_record() const noexcept { return record_; }
  [[nodiscard]] const RunIdentity& get_identity() const noexcept { return identity_; }
  [[nodiscard]] std::uint64_t get_fingerprint() const noexcept { return fingerprint_; }
  [[nodiscard]] bool is_local(std::uint64_t partition) const;
  // A plan sorts all chunks, so the readers share it.
  [[nodiscard]] std::shared_ptr<const BlockPlan> get_block_plan(std::uint64_t block_bytes) const;

  // On a leader: reads the directory again, after all earlier jobs. Without `record` no partition is complete.
  [[nodiscard]] std::future<CopyReport> start_inspection(const detail::HostResources& resources,
                                                         std::shared_ptr<const SetRecord> record);
  // On a leader: reads all its cells from the device, and marks the damaged files. The result is false if there are
  // any.
  [[nodiscard]] std::future<bool> start_verification(const detail::HostResources& resources);
  // On a deputy: keeps the files of a temporary set claimed, so that no other job removes them if the leader dies.
  void start_claim_lock(const detail::HostResources& resources);
  // On a leader: fetches the copies that the current placement lacks for `copy_count`, and that belong on this host.
  // The result is invalid if there are none. A fault only causes a warning. With `skips_hosts_without_set`, no copy is
  // planned for a host that does not serve the set.
  std::future<bool> start_restoration(std::size_t copy_count, bool skips_hosts_without_set = false);
  // The job that it would start.
  [[nodiscard]] std::optional<CopyRestoration> plan_restoration(std::size_t copy_count,
                                                                bool skips_hosts_without_set) const;

  // Removes the files of this origin, and with `removes_directory` the directory if that is then empty.
  void remove(bool removes_directory = true);
  [[nodiscard]] bool is_removed() const noexcept { return *is_removed_; }
  // It outlives the handle.
  [[nodiscard]] std::shared_ptr<const std::atomic<bool>> get_removal_flag() const noexcept { return is_removed_; }

  // Collective among the leaders: writes the cells again that no host has. It is set if the set is recomputable.
  std::function<void(const LeaderContext&)> recompute_cells;

 private:
  SetOptions options_;
  std::shared_ptr<CopyServer> server_;
  std::shared_ptr<SetFiles> files_;
  std::shared_ptr<RemoteCopies> remote_;
  std::shared_ptr<SetHistory> history_;
  std::shared_ptr<SetRegistry> registry_;  // It may be null.
  std::shared_ptr<DamageRepair> repair_ = std::make_shared<DamageRepair>();
  std::uint64_t origin_id_ = 0;
  std::shared_ptr<SetClaim> claim_;
  std::shared_ptr<const SetRecord> record_;
  RunIdentity identity_;
  std::uint64_t fingerprint_ = 0;
  std::shared_ptr<std::atomic<bool>> is_removed_ = std::make_shared<std::atomic<bool>>(false);
  std::optional<DirectoryWorker> worker_;

  mutable std::mutex mutex_;  // Guards the next two.
  mutable std::weak_ptr<const FragmentCatalog> local_catalog_;
  mutable PartitionSet local_partitions_;
  mutable std::mutex plan_mutex_;
  mutable std::map<std::uint64_t, std::shared_ptr<const BlockPlan>> block_plans_;  // By block_bytes.
};

}  // namespace rankscan::input
