#include "storage/output_store.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <stdexcept>
#include <utility>

#include "base/assert.hpp"
#include "context/lane.hpp"
#include "context/loop_state.hpp"
#include "storage/boot_hash.hpp"
#include "storage/format/partition_groups.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::storage {
namespace {

// A rank waits for its disk for this fraction of the timeout, between two calls.
constexpr int kBlockingTimeDivisor = 8;
// A rank that waits does not notice a failure, so it delays the recovery.
constexpr std::chrono::nanoseconds kMaxBlockingTime = std::chrono::milliseconds(100);
// Enough requests in flight for a disk or a link whose latency is several milliseconds.
constexpr int kMaxScanThreadCount = 4;
// Ends a job whose files are removed as fast as it writes them.
constexpr int kMaxStalledRepairCount = 5;

// Each loop of a program has its own id, so that a recovery does not let it continue the run of an earlier loop.
Launch read_launch(Communicator& communicator, std::uint64_t directory_key) {
  const std::uint64_t job_id = detail::get_loop_state(communicator).job_id;
  const char* const restart_count = std::getenv("RANKSCAN_RESTART_COUNT");
  detail::DirectoryKeys& keys = *detail::get_loop_state(communicator).history->directory_keys;
  return {.id = read_launch_id().value_or(job_id) + directory_key,
          .is_restarted = communicator.get_recovery_count() > 0 || keys.is_in_repetition() ||
                          (restart_count != nullptr && std::atoi(restart_count) > 0),
          .job_id = job_id + directory_key,
          .has_mark = keys.has_marks(),
          .boot_hash = get_boot_hash()};
}

std::uint32_t get_copy_count(const OutputOptions& options) {
  if (options.copy_count < 1)
    throw std::invalid_argument(fmt::format("the output's copy_count is {}; expected at least 1", options.copy_count));
  return static_cast<std::uint32_t>(options.copy_count);
}

bool combines_partitions(const PartitionMap& map) {
  return map.get_max_range_length() > PartWriter::kMaxOpenPartitionCount;
}

std::optional<StorageHost> identify_disk(Communicator& communicator, const MountKey& mount) {
  const detail::LoopState& state = detail::get_loop_state(communicator);
  std::optional<std::uint64_t> disk_id = StorageHost::kNoDisk;
  if (mount != MountKey() && state.storage_host.launcher_id != StorageHost::kNoLauncher)
    disk_id = state.query_disk_id(mount, get_max_blocking_time(communicator.get_timeout()).count());
  if (!disk_id) return std::nullopt;
  return StorageHost{state.storage_host.host_id, state.storage_host.launcher_id, *disk_id};
}

Manifest make_new_manifest(const OutputOptions& options, std::uint64_t step_count, const PartitionMap& map,
                           const detail::HostDescription& host) {
  Manifest manifest = make_manifest(options, step_count, static_cast<int>(map.partition_count));
  if (options.has_partition_groups)
    manifest.group_host_count = std::min<std::uint32_t>(host.initial_machine_count, kMaxGroupHostCount);
  return manifest;
}

}  // namespace

std::chrono::nanoseconds get_max_blocking_time(std::chrono::nanoseconds timeout) {
  return std::min(timeout / kBlockingTimeDivisor, kMaxBlockingTime);
}

std::optional<std::uint64_t> read_launch_id() {
  const char* const id = std::getenv("RANKSCAN_LAUNCH_ID");
  return id != nullptr ? std::optional<std::uint64_t>(std::strtoull(id, nullptr, 16)) : std::nullopt;
}

OutputStore::OutputStore(Communicator& communicator, const OutputOptions& options, std::uint64_t step_count,
                         const PartitionMap& map, std::uint64_t directory_key, InputAccess input)
    : OutputStore(
          {.group = make_rank_group(communicator),
           .launch = read_launch(communicator, directory_key),
           .max_blocking_time = get_max_blocking_time(communicator.get_timeout()),
           .describe_host = [&communicator] { return detail::Lane(communicator).describe_host(); },
           .scan_thread_count = static_cast<std::size_t>(std::min(communicator.size(), kMaxScanThreadCount)),
           .can_ranks_move = !detail::get_loop_state(communicator).is_subgroup,
           .reporter = detail::get_loop_state(communicator).reporter,
           .is_job_stopping = [&communicator] { return communicator.poll_job_request() == JobRequest::kStop; },
           .input = std::move(input),
           .identify_disk = [&communicator](const MountKey& mount) { return identify_disk(communicator, mount); }},
          options, step_count, map.partition_count) {}

OutputStore::OutputStore(StoreEnvironment environment, const OutputOptions& options, std::uint64_t step_count,
                         std::uint32_t partition_count)
    : environment_(std::move(environment)),
      map_{partition_count != 0 ? partition_count : environment_.group->get_rank_count(),
           environment_.group->get_rank_count()},
      manifest_(make_new_manifest(options, step_count, map_, environment_.describe_host())),
      files_(std::make_shared<RankFiles>(*environment_.file_system, options)),
      io_thread_(files_->watchdog, environment_.reporter),
      queue_(io_thread_, {files_, &files_->parts}, map_, environment_.group->get_rank(),
             environment_.max_blocking_time),
      io_{*environment_.group, io_thread_, environment_.max_blocking_time, environment_.is_job_stopping},
      validator_(io_, {files_, &files_->directory}, manifest_, options.resume, environment_.launch,
                 options.make_metadata),
      replicator_(
          io_,
          {environment_.file_system, files_->directory.get_path(), options.io_timeout, environment_.reporter,
           environment_.scan_thread_count, environment_.input, environment_.max_send_time, combines_partitions(map_)},
          get_copy_count(options)),
      checkpointer_(io_, files_, replicator_, options.checkpoint_interval, step_count) {
  if (options.io_timeout < std::chrono::milliseconds(1)) throw std::invalid_argument("io_timeout is less than 1 ms");
  manifest_.metadata = std::string();
}

StepRange OutputStore::open() {
  stage_ = Stage::kClosed;
  is_any_disk_behind_ = false;
  commit_task_ = nullptr;
  replicator_.end_epoch();
  queue_.discard_unverified_steps();
  OpenedDirectories opened = validator_.open_directories(replicator_.get_requested_copy_count());
  manifest_.set_start(opened.run_start);
  manifest_.version_1_parts = opened.version_1_parts;

  const std::uint32_t rank = io_.group.get_rank();
  groups_.clear();
  for (std::uint32_t partition = map_.get_first_partition(rank); partition < map_.get_first_partition(rank + 1);
       ++partition)
    groups_.push_back(find_partition_group(map_.partition_count, manifest_.group_host_count, partition));
  const std::vector<StorageNode>& nodes = opened.layout.get_nodes();
  const std::uint32_t node_index = opened.layout.find_node(rank);
  is_directory_shared_ = nodes[node_index].is_shared;
  queue_.set_host_rank_count(opened.layout.count_ranks(node_index));
  checkpointer_.begin_epoch(opened.layout.is_first_rank_of_directory(rank));
  // The page cache lets a few ranks keep a disk busy, but takes up to ten times the processor time of direct I/O.
  const detail::HostDescription host = environment_.describe_host();
  const PartWriter::Settings settings{opened.run_start, host.has_shared_cores, opened.is_new_run,
                                      combines_partitions(map_)};
  const IoThread::Ticket ticket = io_thread_.submit_task(
      [files = files_, run = manifest_, settings, is_writer = writes_checkpoints(), make = opened.make_manifest] {
        files->make_manifest = make;
        files->open_files(run, settings, is_writer);
      });

  const std::vector<StoredRange> gaps =
      replicator_.begin_epoch(manifest_, std::move(opened.layout), host, opened.checkpoint_step, ticket);
  max_checkpoint_step_ = opened.checkpoint_step;
  check_machine_count(false);
  // Gaps before the latest checkpoint or snapshot wait for the last step. Their host may return meanwhile.
  StepRange steps{manifest_.step_count, manifest_.step_count};
  for (const StoredRange& gap : gaps) {
    if (gap.steps.end > opened.checkpoint_step)
      steps.begin = std::min(steps.begin, std::max(gap.steps.begin, opened.checkpoint_step));
  }
  set_gaps(gaps, steps.begin);
  stage_ = Stage::kRunning;
  return steps;
}

bool OutputStore::can_gain_machines() const {
  const std::uint32_t copy_count = replicator_.get_copy_count();
  return environment_.can_ranks_move && copy_count <= io_.group.get_rank_count() &&
         std::cmp_less_equal(copy_count, environment_.describe_host().job_machine_count);
}

// Throws on rank 0 if the output can never be saved. Until the commit, a job's ranks may still move to other machines.
void OutputStore::check_machine_count(bool is_commit) const {
  if (replicator_.has_enough_machines() || io_.group.get_rank() != 0) return;
  const std::uint32_t copy_count = replicator_.get_copy_count();
  const std::string message = fmt::format(
      "the output needs copies on {} machines, but the loop's ranks run on {}, and {} is not known to be on a shared "
      "file system",
      copy_count, replicator_.get_layout().get_machine_count(), files_->directory.get_path());
  if (!is_commit && can_gain_machines()) {
    return print_diagnostic(fmt::format("warning: {}; no further step is saved until that changes", message));
  }
  throw std::runtime_error(
      fmt::format("{}. Resume the run on more machines, or with a lower copy_count (--output-copies)", message));
}

void OutputStore::set_gaps(std::span<const StoredRange> gaps, std::uint64_t end_step) {
  const std::uint32_t first_partition = map_.get_first_partition(io_.group.get_rank());
  const std::uint32_t end_partition = map_.get_first_partition(io_.group.get_rank() + 1);
  std::vector<StepSet> own_gaps(end_partition - first_partition);
  for (const StoredRange& gap : gaps) {
    for (std::uint32_t partition = std::max(gap.first_partition, first_partition);
         partition < std::min(gap.end_partition, end_partition); ++partition) {
      own_gaps[partition - first_partition].insert(gap.steps);
    }
  }
  for (std::size_t index = 0; index < own_gaps.size(); ++index)
    queue_.set_stored_steps(own_gaps[index].get_complement(manifest_.step_count), index);
  missing_output_ = summarize_gaps(gaps, end_step);
  std::vector<StoredRange> earlier_gaps;
  std::ranges::copy_if(gaps, std::back_inserter(earlier_gaps),
                       [&](const StoredRange& gap) { return gap.steps.begin < end_step; });
  if (!earlier_gaps.empty()) report_missing_output(earlier_gaps);
}

void OutputStore::report_missing_output(std::span<const StoredRange> gaps) const {
  StepSet partitions;
  for (const StoredRange& gap : gaps) partitions.insert({gap.first_partition, gap.end_partition});
  const std::uint64_t lowest_partition = partitions.get_hull().begin;
  if (map_.find_rank(lowest_partition) != io_.group.get_rank()) return;
  const std::string description = fmt::format(
      "output of {0} of {1} {2}s is missing or corrupt from step {3} on; the lowest is {2} {4}, in {5}",
      partitions.count_steps(), map_.partition_count, map_.has_one_partition_per_rank() ? "rank" : "partition",
      missing_output_.next_steps.begin, lowest_partition, files_->directory.get_path());
  if (stalled_repair_count_ >= kMaxStalledRepairCount) {
    throw std::runtime_error(
        fmt::format("{}, although it was recomputed {} times", description, stalled_repair_count_));
  }
  print_diagnostic(fmt::format("{}; recomputing it", description));
}

std::optional<Checkpoint> OutputStore::load_checkpoint(std::uint64_t max_step) {
  RANKSCAN_ASSERT(stage_ != Stage::kClosed);
  return checkpointer_.load_checkpoint(max_step);
}

void OutputStore::begin_steps(std::uint64_t first_step) {
  RANKSCAN_ASSERT(stage_ != Stage::kClosed && first_step <= manifest_.step_count);
  max_checkpoint_step_ = manifest_.step_count;
  queue_.begin_steps(first_step);
}

[[gnu::hot]] std::uint64_t OutputStore::get_signals() {
  replicator_.poll();
  const bool is_behind = queue_.poll_congestion() || replicator_.are_copies_behind();
  return checkpointer_.get_signals(stage_ == Stage::kRunning) | (is_behind ? kPausingRank : 0);
}

[[gnu::hot]] SignalActions OutputStore::on_signals(std::uint64_t total) {
  SignalActions actions = checkpointer_.on_signals(total);
  if (extract_count(total, kPausingRank) > 0) actions.must_pause = is_any_disk_behind_ = true;
  return actions;
}

// A stop ends the wait: the next batch halts the loop, and save() handles a disk that stays blocked.
void OutputStore::wait_for_disks() {
  const bool is_behind = std::exchange(is_any_disk_behind_, false);
  if (checkpointer_.evaluate_checkpoint() && !is_behind) return;
  enum : std::uint8_t { kWritten, kWriting, kStopping } state = kWriting;
  do {
    state = queue_.wait_for_writes(io_.max_blocking_time) ? kWritten : kWriting;
    if (state == kWritten && !replicator_.wait_for_copies()) state = kWriting;
    if (io_.is_job_stopping()) state = kStopping;
    std::ignore = queue_.poll_congestion();
    replicator_.poll();
  } while (io_.group.reduce_max(state) == kWriting);
}

void OutputStore::start_checkpoint(Checkpoint checkpoint) {
  submit_output_before(checkpoint.step);
  checkpointer_.start_checkpoint(std::move(checkpoint));
}

void OutputStore::submit_output_before(std::uint64_t checkpoint_step) {
  // A checkpoint never covers a step that this rank has not ended.
  RANKSCAN_ASSERT(stage_ == Stage::kCommitting ||
                  (stage_ == Stage::kRunning && checkpoint_step <= queue_.get_next_step()));
  RANKSCAN_ASSERT(checkpoint_step <= queue_.get_verified_step_count());
  queue_.submit_steps();
}

bool OutputStore::save(const Checkpoint& checkpoint) {
  submit_output_before(checkpoint.step);
  const OutputState state = complete_output(checkpoint, false);
  missing_output_ = summarize_gaps(state.gaps, checkpoint.step);
  return checkpointer_.write_final_checkpoint(checkpoint, state.is_saved) == CheckpointKind::kSaved;
}

StepRange OutputStore::commit(Checkpoint checkpoint) {
  if (commit_task_ && confirm_commit()) return {};
  if (stage_ != Stage::kCommitting) {
    if (checkpoint.step != manifest_.step_count) throw std::logic_error("commit() was called before the last step");
    last_checkpoint_ = writes_checkpoints() ? std::move(checkpoint) : Checkpoint{.step = manifest_.step_count};
    min_missing_extent_count_ = UINT64_MAX;
  }
  submit_output_before(manifest_.step_count);
  const bool is_first_call = std::exchange(stage_, Stage::kCommitting) != Stage::kCommitting;
  if (is_first_call) replicator_.invalidate_only_copy();
  const OutputState state = complete_output(last_checkpoint_, true);
  if (state.is_saved) {
    missing_output_ = {};
    stalled_repair_count_ = 0;
    write_commit_record();
    return {};
  }
  if (is_first_call) checkpointer_.write_final_checkpoint(last_checkpoint_, false);
  check_machine_count(true);
  const std::uint64_t missing_count = summarize_gaps(state.gaps, manifest_.step_count).extent_count;
  stalled_repair_count_ = missing_count < min_missing_extent_count_ ? 0 : stalled_repair_count_ + 1;
  min_missing_extent_count_ = std::min(min_missing_extent_count_, missing_count);
  set_gaps(state.gaps, manifest_.step_count);
  if (missing_count == 0 && stalled_repair_count_ >= kMaxStalledRepairCount)
    throw std::runtime_error(fmt::format("the files in {} keep changing", files_->directory.get_path()));
  // A rank that has thrown fails this call.
  io_.group.reduce_max(0);
  // Without a gap, a replaced process has appended the lacking blocks between their verification and their listing.
  return missing_count > 0 ? missing_output_.next_steps : StepRange{manifest_.step_count - 1, manifest_.step_count};
}

std::shared_ptr<const MountKey> OutputStore::submit_mount_query() {
  // The virtual nodes of one machine may share a directory on its own disk.
  const bool may_be_local = !is_directory_shared_ || environment_.describe_host().job_machine_count == 1;
  auto mount = std::make_shared<MountKey>();
  if (replicator_.is_leader() && may_be_local) {
    io_thread_.submit_task([files = files_, mount] {
      if (!files->directory.is_on_network_file_system()) *mount = files->directory.find_mount();
    });
  }
  return mount;
}

OutputState OutputStore::complete_output(const Checkpoint& checkpoint, bool is_commit) {
  commit_task_ = nullptr;
  const std::shared_ptr<const MountKey> mount = is_commit ? submit_mount_query() : nullptr;
  const IoThread::Ticket ticket = io_thread_.submit_task([] {});
  std::optional<StorageHost> disk;
  const auto wait_for_writes = [&] {
    if (disk || !io_thread_.wait_for_task(ticket, io_.max_blocking_time)) return disk;
    if (mount) committed_mount_ = *mount;
    return disk = mount ? environment_.identify_disk(*mount) : StorageHost();
  };
  return checkpointer_.complete_output(checkpoint, environment_.describe_host().is_draining, is_commit,
                                       wait_for_writes);
}

void OutputStore::write_commit_record() {
  const StorageLayout& layout = replicator_.get_layout();
  auto record = std::make_shared<CommitRecord>(
      CommitRecord{manifest_.run_id, manifest_.step_count,
                   layout.get_nodes()[layout.find_node(io_.group.get_rank())].directory_index,
                   replicator_.gather_committed_ranges(writes_checkpoints())});
  std::ranges::sort(record->ranges);
  std::function<void()> task = [] {};
  if (writes_checkpoints())
    task = [files = files_, record, checkpoint = last_checkpoint_] { files->commit_run(*record, checkpoint); };
  io_.run_task(task);
  commit_task_ = std::move(task);
}

// Collective. Returns false if anything that the commit depends on may have changed.
bool OutputStore::confirm_commit() {
  const std::shared_ptr<const MountKey> mount = submit_mount_query();
  io_thread_.submit_task([files = files_] { files->parts.sync_files(); });
  const IoThread::Ticket ticket = io_thread_.submit_task(commit_task_);
  return replicator_.confirm_committed_ranges([&]() -> std::optional<bool> {
    if (!io_thread_.wait_for_task(ticket, io_.max_blocking_time)) return std::nullopt;
    return *mount == committed_mount_ && !files_->parts.has_foreign_change() &&
           !environment_.describe_host().is_draining;
  });
}

}  // namespace rankscan::storage
