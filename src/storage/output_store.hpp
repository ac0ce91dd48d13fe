// One rank's side of a job's checkpoints and ordered output. A step loop uses it like this:
//
//   after connect() and after each recover():
//     steps = store.open();
//     do {
//       state = the latest in-memory snapshot or store.load_checkpoint(steps.begin), at most at steps.begin;
//       store.begin_steps(state.step);
//       for each step from state.step to steps.end:
//         apply it, with append() if needs_output(step); end_step();
//         for each batch, add get_signals() over all ranks and pass the sum to on_signals();
//       steps = store.commit(state);
//     } while (!steps.is_empty());
//
// Output goes to the disk before its step is committed. That is safe, because a provisional value is exact, so a step
// that is repeated gives the same bytes. Readers see it only after a checkpoint, which follows the commit.
//
// A failed call is thrown as rankscan::Error. Any other exception is a permanent failure of this rank alone, which the
// caller passes to Communicator::fail_call.
#pragma once

#include "rankscan/communicator.hpp"
#include "storage/catalog/directory_validator.hpp"
#include "storage/checkpointer.hpp"
#include "storage/output_queue.hpp"
#include "storage/uncopied_output.hpp"
#include "system/mount_table.hpp"

namespace rankscan::storage {

// How long a rank may wait for its disk between two calls with `timeout`.
[[nodiscard]] std::chrono::nanoseconds get_max_blocking_time(std::chrono::nanoseconds timeout);
// Of the launcher that has started this process, if it has an id.
[[nodiscard]] std::optional<std::uint64_t> read_launch_id();

struct StoreEnvironment {
  std::unique_ptr<RankGroup> group;
  FileSystem* file_system = &get_kernel_file_system();
  Launch launch;
  // How long a rank may wait for its disk between two calls.
  std::chrono::nanoseconds max_blocking_time{};
  std::function<detail::HostDescription()> describe_host;
  std::size_t scan_thread_count = 1;  // On a node's leader.
  bool can_ranks_move = true;         // False on a subgroup.
  std::shared_ptr<LoopReporter> reporter{};
  std::function<bool()> is_job_stopping = [] { return false; };
  InputAccess input{};
  // The steps pause while a scan of new output takes longer. Each scan would otherwise leave more to the next one, and
  // the loss of a host repeats all steps that it has not sent.
  std::chrono::nanoseconds max_send_time = kMaxUncopiedAge;
  // Returns nullopt if it has no answer after about max_blocking_time. The mount is empty unless it is local.
  std::function<std::optional<StorageHost>(const MountKey&)> identify_disk = [](const MountKey&) {
    return StorageHost();
  };
};

// It orders the work of its parts: DirectoryValidator, OutputQueue, Replicator and Checkpointer.
class OutputStore {
 public:
  // Does no I/O. The store outlives recoveries. The identity and both counts are equal on all ranks.
  // directory_key differs between the loops of a program, but not between the processes that run one loop.
  OutputStore(Communicator& communicator, const OutputOptions& options, std::uint64_t step_count,
              const PartitionMap& map, std::uint64_t directory_key, InputAccess input);
  // A partition_count of 0 is the rank count.
  OutputStore(StoreEnvironment environment, const OutputOptions& options, std::uint64_t step_count,
              std::uint32_t partition_count = 0);

  // Collective. The job may start at any step up to `begin`; `end` is the step count.
  StepRange open();
  // Collective. The latest stored checkpoint at or before max_step.
  std::optional<Checkpoint> load_checkpoint(std::uint64_t max_step);
  // No stored checkpoint has a later step. Equal on all ranks.
  [[nodiscard]] std::uint64_t get_max_checkpoint_step() const noexcept { return max_checkpoint_step_; }

  // The next end_step() is that of first_step.
  void begin_steps(std::uint64_t first_step);
  [[nodiscard]] std::uint64_t get_next_step() const noexcept { return queue_.get_next_step(); }
  // False if a partition's output of `step` is stored already. What is appended to it is then discarded. `index` is the
  // partition's in this rank's range.
  [[nodiscard]] bool needs_output(std::uint64_t step, std::size_t index = 0) const noexcept {
    return queue_.needs_output(step, index);
  }
  // Extends the current step's output. The caller fills the result, which is valid until the next call of any method.
  // With `is_input` those bytes are the partition's cell of the input.
  [[nodiscard]] std::span<std::byte> append(std::size_t byte_count, std::size_t index = 0, bool is_input = false) {
    return queue_.append(byte_count, index, is_input);
  }
  // After open().
  [[nodiscard]] PartitionGroup get_group(std::size_t index) const noexcept { return groups_[index]; }
  // Once for every step, in order, with or without output. It ends the step of all partitions of the range.
  void end_step() { queue_.end_step(); }
  // The output of later steps stays in memory, and open() and the destructor discard it. After open() the count is
  // UINT64_MAX. It must reach a checkpoint's step before start_checkpoint(), save() or commit().
  void set_verified_step_count(std::uint64_t step_count) { queue_.set_verified_step_count(step_count); }

  // This rank's term of a sum over all ranks. Any number of sums may be in flight, if they arrive in order.
  [[nodiscard]] std::uint64_t get_signals();
  SignalActions on_signals(std::uint64_t total);
  // All steps before checkpoint.step are ended and verified on all ranks. Its state is read only if
  // writes_checkpoints().
  void start_checkpoint(Checkpoint checkpoint);
  // True on the lowest rank of each directory.
  [[nodiscard]] bool writes_checkpoints() const noexcept { return checkpointer_.is_writer(); }
  // Collective: runs the pause that on_signals() has asked for, or else waits until no rank's disk is behind or
  // the job is stopping.
  void wait_for_disks();
  // Keeps the transfers going, as get_signals() does. Throws the failure of a file operation.
  void poll_copies() { replicator_.poll(); }
  // True while this rank sends the copies that were lacking at the latest plan, and that advances.
  [[nodiscard]] bool is_restoring() const noexcept { return replicator_.is_restoring(); }
  // True if a file operation has failed in a directory that is not known to be shared. The store is then unusable, but
  // the job can continue without this host.
  [[nodiscard]] bool has_local_disk_failed() const {
    return !is_directory_shared_ && (io_thread_.has_failed() || replicator_.has_disk_failed());
  }
  // Returns false if writes of this rank are still pending after `timeout`.
  bool wait_until_idle(std::chrono::nanoseconds timeout) {
    return io_thread_.wait_for_task(io_thread_.submit_task([] {}), timeout);
  }

  // Collective, for a drain or a stop: stores `checkpoint`, and returns true if the output before it is saved. What a
  // draining host stores is copied to the other hosts first.
  bool save(const Checkpoint& checkpoint);
  // Collective, after the last step: returns steps whose output has no intact copy. If there are none, all output is
  // saved and every directory has the commit record. Only the first call after open() reads `checkpoint`. A call that
  // follows a successful one and finds nothing changed is one collective call.
  StepRange commit(Checkpoint checkpoint);

  // What the latest open(), save() or commit() has found before its step.
  [[nodiscard]] const MissingOutput& get_missing_output() const noexcept { return missing_output_; }
  // True if no output can be saved in this epoch, but could be if idle or returning hosts got ranks.
  [[nodiscard]] bool needs_machines() const { return !replicator_.has_enough_machines() && can_gain_machines(); }
  // The machines that must store each range. It is 0 for a shared directory.
  [[nodiscard]] std::uint32_t count_required_machines() const {
    return replicator_.get_layout().has_shared_directory() ? 0 : replicator_.get_copy_count();
  }
  [[nodiscard]] std::uint64_t get_run_id() const noexcept { return manifest_.run_id; }
  // After the commit, which proves that the output is on them: the disk of each node.
  [[nodiscard]] const std::vector<StorageHost>& get_disks() const noexcept { return replicator_.get_disks(); }
  // On a leader, after the commit: see Coverage::copy_sets.
  [[nodiscard]] const std::set<std::vector<std::uint32_t>>& get_copy_sets() const noexcept {
    return replicator_.get_copy_sets();
  }

 private:
  // open() passes through kClosed to kRunning, and the first commit() after it begins kCommitting.
  enum class Stage : std::uint8_t { kClosed, kRunning, kCommitting };

  [[nodiscard]] bool can_gain_machines() const;
  void check_machine_count(bool is_commit) const;
  void set_gaps(std::span<const StoredRange> gaps, std::uint64_t end_step);
  void report_missing_output(std::span<const StoredRange> gaps) const;
  void submit_output_before(std::uint64_t checkpoint_step);
  // Returns the task's result. It is empty except on a leader whose directory is not on a network file system.
  [[nodiscard]] std::shared_ptr<const MountKey> submit_mount_query();
  OutputState complete_output(const Checkpoint& checkpoint, bool is_commit);
  void write_commit_record();
  bool confirm_commit();

  StoreEnvironment environment_;
  PartitionMap map_;
  Manifest manifest_;  // Without metadata. open() sets its ids.
  std::shared_ptr<RankFiles> files_;
  IoThread io_thread_;
  OutputQueue queue_;
  CollectiveIo io_;
  DirectoryValidator validator_;
  Replicator replicator_;
  Checkpointer checkpointer_;

  std::vector<PartitionGroup> groups_;  // Of this rank's partitions.
  Stage stage_ = Stage::kClosed;
  bool is_directory_shared_ = false;
  bool is_any_disk_behind_ = false;  // Equal on all ranks.
  std::uint64_t max_checkpoint_step_ = 0;
  MissingOutput missing_output_;
  // These are valid in kCommitting.
  Checkpoint last_checkpoint_;
  std::function<void()> commit_task_;  // Set while the run is committed. It writes whatever of the commit is missing.
  MountKey committed_mount_;
  std::uint64_t min_missing_extent_count_ = UINT64_MAX;
  int stalled_repair_count_ = 0;
};

}  // namespace rankscan::storage
