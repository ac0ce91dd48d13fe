// A background thread that recomputes other ranks' output with the program's OutputRecomputer.
#pragma once

#include <atomic>
#include <chrono>
#include <future>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "loop/repair/logged_steps.hpp"
#include "loop/repair/repair_outcome.hpp"
#include "loop/storage/output_queue.hpp"
#include "rankscan/output_recomputer.hpp"

namespace rankscan::loop {

struct WorkerTask {
  storage::RepairGroup group;
  storage::StepRange steps;
  LogSegment log;
};

struct WorkerAssignment {
  std::vector<WorkerTask> tasks;
  std::vector<storage::RepairGroup> local_groups;  // The worker reads their logs itself, for one task at a time.
  std::vector<storage::StepSet> gaps;              // By rank. Only their output is stored.
  std::shared_ptr<OutputRecomputer> recomputer;
  std::vector<std::byte> initial;
  std::size_t alignment = 0;
  storage::OutputQueue queue;
  storage::StateLogReader log_reader;
};

// The destructor waits for the current call of the recomputer. The store of the queue must exist until then.
//
// A call that exceeds call_timeout fails this assignment and all later ones. The destructor abandons it, and its thread
// uses the store no more.
class RepairWorker {
 public:
  explicit RepairWorker(std::chrono::nanoseconds call_timeout)
      : watchdog_(std::make_shared<storage::IoWatchdog>(call_timeout)) {}
  RepairWorker(const RepairWorker&) = delete;
  RepairWorker& operator=(const RepairWorker&) = delete;
  ~RepairWorker();

  // Cancels the previous assignment. It does not block.
  void start_assignment(WorkerAssignment assignment);
  // Ends the assignment after the current call of the recomputer, without waiting for it. Its output so far stays
  // valid.
  void cancel_assignment();
  // Waits for at most `timeout`. Without an assignment the outcome is kComplete.
  [[nodiscard]] RepairStatus wait_for_status(std::chrono::nanoseconds timeout) const;
  // Requires that the outcome is kFailed.
  [[nodiscard]] std::string get_error_message() const;

 private:
  std::shared_ptr<std::atomic<std::uint64_t>> extent_count_;
  std::shared_ptr<storage::IoWatchdog> watchdog_;
  std::shared_future<Status> result_;
  bool has_assignment_ = false;
  std::jthread thread_;
};

}  // namespace rankscan::loop
