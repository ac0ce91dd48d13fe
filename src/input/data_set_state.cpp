#include "input/data_set_state.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include "input/block_loader.hpp"
#include "input/cell_verification.hpp"
#include "input/host_network.hpp"
#include "input/set_directory.hpp"
#include "system/diagnostic.hpp"
#include "system/hidden_directories.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::input {
namespace {

// A longer removal continues in the background.
constexpr std::chrono::milliseconds kRemovalWaitTime{200};

thread_local std::uint64_t locality_query_count = 0;

}  // namespace

// A tool that reads without a job has no other copy to turn to, so it waits for its disk.
DataSetState::DataSetState(SetOptions options, const std::shared_ptr<HostNetwork>& network)
    : options_(std::move(options)),
      files_(
          std::make_shared<SetFiles>(options_.directories, options_.key, network ? options_.io_timeout : kNoTimeout)),
      remote_(std::make_shared<RemoteCopies>(network ? network->get_client() : std::make_shared<CopyClient>())),
      history_(network ? network->get_set_history() : std::make_shared<SetHistory>()),
      registry_(network ? network->get_set_registry() : nullptr) {
  remote_->assign_set_id(options_.set_id);
}

DataSetState::~DataSetState() {
  remote_->outdate_placement();
  recompute_cells = nullptr;
}

DirectoryWorker& DataSetState::get_worker(const detail::HostResources& resources) {
  if (!worker_) worker_.emplace(files_->get_path(), options_.io_timeout, resources);
  return *worker_;
}

StoreOptions DataSetState::make_store_options(const detail::HostResources& resources) const {
  return {files_->get_path(), options_.key, options_.is_durable, options_.io_timeout, resources, origin_id_, claim_};
}

void DataSetState::assign_set_id(std::uint64_t set_id) noexcept {
  options_.set_id = set_id;
  remote_->assign_set_id(set_id);
}

void DataSetState::assign_origin(std::uint64_t origin_id, bool is_new) {
  if (std::exchange(origin_id_, origin_id) != origin_id || !is_new) claim_.reset();
  if (is_new && !claim_)
    claim_ = std::make_shared<SetClaim>(format_claim_name(options_.key, origin_id, options_.writer));
  files_->select_files(origin_id, is_new);
}

void DataSetState::select_committed_files(const SetRecord& record) {
  assign_origin(record.origin_id, !options_.is_durable);
  // The files of a replaced set are about to be removed.
  if (!record.replaced_origin_ids.empty()) files_->select_files(record.origin_id, true);
}

void DataSetState::set_record(std::shared_ptr<const SetRecord> record, bool has_handle) {
  record_ = std::move(record);
  select_committed_files(*record_);
  identity_ = record_->definition.get_identity();
  fingerprint_ = record_->compute_fingerprint();
  if (options_.is_durable && has_handle) {
    history_->add_set(files_->get_path(), origin_id_);
    // This record may be replaced or removed before an absent host returns with one of those.
    for (const std::uint64_t origin_id : record_->replaced_origin_ids)
      history_->add_replacement(files_->get_path(), origin_id);
  }
  files_->set_damage_handler([weak_repair = std::weak_ptr(repair_), remote = remote_, record = record_,
                              options = make_store_options({})](const std::shared_ptr<SetFiles>& files,
                                                                const std::string& stem) {
    const std::shared_ptr<const SetPlacement> placement = remote->get_placement();
    const std::shared_ptr<DamageRepair> repair = weak_repair.lock();
    // A tool that reads without a job changes nothing.
    if (!placement || !repair || !mark_file_as_damaged({storage::get_kernel_file_system(), files->get_path()}, stem))
      return;
    const HostLayout& layout = *placement->layout;
    if (layout.leaders.size() == 1) return;
    CopyRestoration restoration{files,  remote, record, placement, placement->copies.at(layout.own_index).complete,
                                options};
    restoration.options.resources = layout.own_host.resources;
    repair->start_restoration(std::move(restoration));
  });
}

std::uint64_t count_locality_queries() noexcept { return locality_query_count; }

bool DataSetState::is_local(std::uint64_t partition) const {
  ++locality_query_count;
  const std::shared_ptr<const FragmentCatalog> catalog = files_->get_catalog();
  const std::scoped_lock lock(mutex_);
  if (local_catalog_.lock() != catalog) {
    local_partitions_ = catalog->find_complete_partitions(record_->chunks, record_->definition.partition_count);
    local_catalog_ = catalog;
  }
  return partition < record_->definition.partition_count && local_partitions_.contains({partition, partition + 1});
}

std::shared_ptr<const BlockPlan> DataSetState::get_block_plan(std::uint64_t block_bytes) const {
  const std::scoped_lock lock(plan_mutex_);
  std::shared_ptr<const BlockPlan>& plan = block_plans_[block_bytes];
  if (!plan) plan = std::make_shared<const BlockPlan>(*record_, block_bytes);
  return plan;
}

std::future<CopyReport> DataSetState::start_inspection(const detail::HostResources& resources,
                                                       std::shared_ptr<const SetRecord> record) {
  return get_worker(resources).submit_job([files = files_, record = std::move(record), set_id = options_.set_id,
                                           claim = claim_](const storage::Directory& directory) {
    if (claim) claim->acquire_lock(directory);
    const std::shared_ptr<const FragmentCatalog> catalog = files->reload_catalog(directory);
    CopyReport report{.set_id = set_id, .held = list_ranges(catalog->get_held_partitions())};
    report.directory = files->get_path();
    report.has_read_all_files = catalog->get_fault().empty();
    if (record) {
      report.complete =
          list_ranges(catalog->find_complete_partitions(record->chunks, record->definition.partition_count));
      report.damaged =
          list_ranges(catalog->find_damaged_partitions(record->chunks, record->definition.partition_count));
    }
    if (const std::optional<storage::FileStatus> status = directory.read_status(""))
      report.directory_inode = status->inode;
    return report;
  });
}

std::future<bool> DataSetState::start_verification(const detail::HostResources& resources) {
  return get_worker(resources).submit_job([files = files_](const storage::Directory& directory) {
    files->forget_verification();
    return files->verify_files(directory, [](const std::string& /*stem*/) { return true; });
  });
}

void DataSetState::start_claim_lock(const detail::HostResources& resources) {
  if (!claim_) return;
  get_worker(resources).submit_job(
      [claim = claim_](const storage::Directory& directory) { return claim->acquire_lock(directory); });
}

std::future<bool> DataSetState::start_restoration(std::size_t copy_count, bool skips_hosts_without_set) {
  std::optional<CopyRestoration> restoration = plan_restoration(copy_count, skips_hosts_without_set);
  if (!restoration) return {};
  DirectoryWorker& worker = get_worker(restoration->options.resources);
  return worker.submit_job(std::move(*restoration));
}

std::optional<CopyRestoration> DataSetState::plan_restoration(std::size_t copy_count,
                                                              bool skips_hosts_without_set) const {
  const std::shared_ptr<const SetPlacement> placement = remote_->get_placement();
  HostLayout layout = *placement->layout;
  for (std::size_t host = 0; skips_hosts_without_set && host < layout.leaders.size(); ++host) {
    layout.leaders[host].is_draining |= placement->copies[host].server.address.port == 0;
  }
  const std::uint64_t partition_count = record_->definition.partition_count;
  PartitionSet available;
  for (const HostCopies& host : placement->copies) available.insert(host.complete);
  copy_count = std::min<std::size_t>(copy_count, layout.own_host.job_machine_count);
  const PartitionSet planned =
      plan_copies(layout, placement->copies, record_->definition.partition_count, copy_count, false)[layout.own_index];
  PartitionSet partitions = subtract_partitions(planned, placement->copies[layout.own_index].complete);
  partitions = subtract_partitions(partitions, available.get_complement(partition_count));
  partitions.insert(placement->copies[layout.own_index].damaged);
  if (partitions.get_ranges().empty()) return {};
  return CopyRestoration{files_,    remote_,    record_,
                         placement, partitions, make_store_options(layout.own_host.resources)};
}

void DataSetState::remove(bool removes_directory) {
  if (is_removed_->exchange(true)) return;
  remote_->outdate_placement();
  recompute_cells = nullptr;
  files_->close_store();
  // A restarted rank has no placement. It may have been the leader.
  const std::shared_ptr<const SetPlacement> placement = remote_->get_placement();
  const bool is_remembered = record_ && options_.is_durable;
  if (placement && !placement->layout->is_leader) {
    if (is_remembered) history_->add_removal(files_->get_path(), origin_id_, {}, {});
    claim_.reset();
    return files_->clear_catalog();
  }
  if (registry_ && options_.is_durable) {
    registry_->remove_sets([this](std::uint64_t /*set_id*/, const RegisteredSet& set) {
      return set.origin_id == origin_id_ && set.directory == files_->get_path();
    });
  }
  std::vector<std::uint64_t> origin_ids = record_ ? record_->replaced_origin_ids : std::vector<std::uint64_t>();
  origin_ids.push_back(origin_id_);
  const auto remove_files = [files = files_, paths = options_.directories, origin_ids, removes_directory,
                             claim = std::move(claim_)](const storage::Directory& /*first*/) {
    for (const storage::Directory& directory : storage::make_directories(paths)) {
      if (is_path_hidden(directory.get_path())) continue;
      try {
        remove_sets(directory, origin_ids);
        if (removes_directory)
          run_file_operation("remove", directory.get_path(), [&] { ::rmdir(directory.get_path().c_str()); });
      } catch (const std::system_error& error) {
        // Another host of a shared directory may have removed it meanwhile.
        if (error.code().value() != ENOENT) print_diagnostic(fmt::format("warning: {}", error.what()));
      }
    }
    files->clear_catalog();
  };
  const std::shared_future<void> removal = get_worker({}).submit_job(remove_files);
  if (is_remembered) history_->add_removal(files_->get_path(), origin_id_, removal, options_.io_timeout);
  if (placement && placement->layout->rank_count > 1) {
    removal.wait_for(kRemovalWaitTime);
  } else {
    removal.wait_for(options_.io_timeout);
  }
}

}  // namespace rankscan::input
