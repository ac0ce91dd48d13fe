// One rank's side of keeping the copies of a job's output. The leaders' catalogs say what is stored, compute_coverage
// says what follows from that, and the leaders carry out its transfers in the background.
#pragma once

#include "context/committed_output.hpp"
#include "context/host_description.hpp"
#include "storage/collective_io.hpp"
#include "storage/replication/node_service.hpp"

namespace rankscan::storage {

// Equal on all ranks.
struct OutputState {
  bool is_saved = false;          // Every extent before the step is saved.
  std::vector<StoredRange> gaps;  // Including later steps. Empty if is_saved is set.
};

class Replicator {
 public:
  using Clock = std::chrono::steady_clock;

  Replicator(const CollectiveIo& io, NodeService::Environment environment, std::uint32_t copy_count)
      : io_(io), environment_(std::move(environment)), requested_copy_count_(copy_count) {}

  void end_epoch() noexcept;
  // Collective, once all ranks' writes have ended. It lists the files after every rank's task `ticket`. Before
  // checkpoint_step it reads only the headers of blocks. Returns the gaps.
  std::vector<StoredRange> begin_epoch(const Manifest& manifest, StorageLayout layout,
                                       const detail::HostDescription& host, std::uint64_t checkpoint_step,
                                       IoThread::Ticket ticket);
  [[nodiscard]] const StorageLayout& get_layout() const noexcept { return layout_; }
  [[nodiscard]] bool is_leader() const noexcept { return service_ != nullptr; }
  [[nodiscard]] std::uint32_t get_requested_copy_count() const noexcept { return requested_copy_count_; }
  // Of this epoch. It is 1 while the job has one machine.
  [[nodiscard]] std::uint32_t get_copy_count() const noexcept { return rule_.copy_count; }
  // False if no output can be saved in this epoch.
  [[nodiscard]] bool has_enough_machines() const noexcept {
    return layout_.get_machine_count() >= rule_.copy_count || layout_.has_shared_directory();
  }
  [[nodiscard]] bool can_send() const noexcept {
    return (layout_.get_machine_count() > 1 || rule_.group_host_count != 0) && layout_.get_directory_count() > 1;
  }
  [[nodiscard]] bool has_disk_failed() const { return service_ && service_->has_failed(); }

  // During the steps: keeps the background work going. Throws the failure of a file operation.
  void poll();
  // True if the steps must wait, so that the loss of this node repeats few of them.
  [[nodiscard]] bool are_copies_behind() const noexcept;
  // Returns false if that is still so after the blocking time.
  [[nodiscard]] bool wait_for_copies() const;
  [[nodiscard]] bool is_restoring() const noexcept { return is_leader() && can_send() && service_->is_restoring(); }
  // The same work for a checkpoint. poll() starts nothing until is_scan_complete() has returned true.
  void start_scan(ScanDepth depth, std::uint64_t end_step);
  [[nodiscard]] bool is_scan_complete();
  // After a scan of kSync: true if this node durably has all that the latest plan has assigned to it before `step`, and
  // that plan saves all output. If this holds on all ranks, evaluate_checkpoint() would return true.
  [[nodiscard]] bool is_plan_fulfilled(std::uint64_t step) const;
  // Collective, after a scan of kSync. Plans the transfers again if some are lacking.
  bool evaluate_checkpoint(std::uint64_t step) { return evaluate_copies(step).state.is_saved; }

  // Lets the next scan read this node's files again if they are the only copy. No other copy then masks what the device
  // has corrupted since the read-back.
  void invalidate_only_copy();

  struct Completion {
    std::uint64_t end_step = 0;
    bool is_host_leaving = false;
    bool returns_at_gap = false;  // Otherwise it completes the copies of the other extents first.
    // Both wait briefly for this rank's own files. The first returns a value once the writes have ended. On a leader
    // that is the directory's disk, on which the scans that follow then find the output.
    std::function<std::optional<StorageHost>()> wait_for_writes;
    std::function<bool()> wait_for_sync;
    std::function<bool()> take_foreign_change;  // See PartWriter. It follows the synchronisation.
    // Polled while it waits, with the time since all ranks have synchronised. True on any rank ends the wait.
    std::function<bool(Clock::duration)> should_give_up;
  };
  // Collective: waits until every stored extent before end_step is verified, durable and copied as often as the
  // machines allow.
  OutputState complete_copies(const Completion& completion);
  // Collective, after gather_committed_ranges(): returns true if every node still has exactly those ranges, and
  // `wait_for_check` returns true on all ranks. It waits briefly, and returns nullopt if it has no result yet.
  bool confirm_committed_ranges(const std::function<std::optional<bool>()>& wait_for_check);
  // Collective, after complete_copies() has found the last step saved. Only receivers get the result.
  [[nodiscard]] std::vector<CommittedRange> gather_committed_ranges(bool is_receiver);
  // By node, as of the latest complete_copies().
  [[nodiscard]] const std::vector<StorageHost>& get_disks() const noexcept { return disks_; }
  // On a leader, as of the latest evaluation: see Coverage::copy_sets.
  [[nodiscard]] const std::set<std::vector<std::uint32_t>>& get_copy_sets() const noexcept { return copy_sets_; }

 private:
  struct Evaluation {
    OutputState state;
    std::uint64_t uncopied_extent_count = 0;
  };

  void exchange_server_addresses(const Manifest& manifest, const detail::HostDescription& host,
                                 IoThread::Ticket ticket);
  // Precedes the call number `round`, from 0, that asks all ranks about a scan. Returns true if this rank's is
  // complete.
  bool wait_for_scan(int round);
  // Collective, like the next three.
  void gather_node_reports(const Completion& completion);
  // Waits until all ranks have synchronised their files, and all leaders have sent what they have.
  void send_copies(const Completion& completion);
  // It waits for the scans that are awaited. Returns the ranges of all nodes.
  std::vector<StoredRange> gather_ranges(bool is_only_durable, std::uint64_t end_step,
                                         const Completion* completion = nullptr);
  // Returns the gaps.
  std::vector<StoredRange> plan_transfers();
  Evaluation evaluate_copies(std::uint64_t end_step, const Completion* completion = nullptr);
  [[nodiscard]] std::uint64_t poll_give_up(const Completion* completion) const;
  [[nodiscard]] std::vector<CommittedRange> list_committed_ranges() const;
  // Warns of sends that have failed for a while. Returns the failure, if there is one.
  std::optional<SendFailure> report_send_failure();

  CollectiveIo io_;
  NodeService::Environment environment_;
  std::uint32_t requested_copy_count_;
  CopyRule rule_;
  std::uint64_t step_count_ = 0;
  StorageLayout layout_;
  std::uint32_t node_index_ = 0;
  std::unique_ptr<NodeService> service_;
  std::set<std::vector<std::uint32_t>> copy_sets_;
  std::vector<StorageHost> disks_;
  // On a leader: what it has after the latest plan, unless that plan is insufficient.
  std::optional<StepsByPartition> planned_steps_;
  std::vector<CommittedRange> committed_ranges_;  // A leader's own.
  // Of the latest complete_copies(): when all ranks had synchronised their files, and whether any has given up.
  std::optional<Clock::time_point> sync_time_;
  bool has_given_up_ = false;
  bool is_scan_awaited_ = false;
  bool has_reported_send_failure_ = false;
};

}  // namespace rankscan::storage
