#include "loop/repair/repair_worker.hpp"

#include <algorithm>
#include <functional>
#include <iterator>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "loop/exception_status.hpp"
#include "loop/repair/repair_plan.hpp"

namespace rankscan::loop {
namespace {

// Runs the members one after the other, so that it reads each one's input sequentially and fills whole blocks.
class TaskRunner final : private StepOutput {
 public:
  TaskRunner(WorkerAssignment assignment, std::stop_token stop_token, std::atomic<std::uint64_t>& extent_count,
             storage::IoWatchdog& watchdog)
      : assignment_(std::move(assignment)),
        stop_token_(std::move(stop_token)),
        extent_count_(extent_count),
        watchdog_(watchdog) {}

  void run_tasks() {
    throw_if_abandoned();
    for (const storage::RepairGroup& group : assignment_.local_groups) run_local_group(group);
    for (const WorkerTask& task : assignment_.tasks) {
      if (!stop_token_.stop_requested()) run_task(task);
    }
  }

 private:
  [[nodiscard]] bool is_stored() const override { return is_stored_; }
  void append_bytes(std::span<const std::byte> bytes) override {
    if (is_stored_) output_.insert(output_.end(), bytes.begin(), bytes.end());
  }
  void add_to_digest(std::uint64_t /*value*/) noexcept override {}

  void throw_if_abandoned() {
    if (!watchdog_.check_operation()) throw std::runtime_error(watchdog_.get_timeout_message());
  }

  // The store may be destroyed during `call`, which therefore must not use it.
  template <typename Call>
  void call_recomputer(const Call& call) {
    watchdog_.begin_operation("return from", operation_name_);
    try {
      call(*assignment_.recomputer);
    } catch (...) {
      watchdog_.end_operation();
      throw;
    }
    watchdog_.end_operation();
    throw_if_abandoned();
  }

  StepProgram::Parameters get_parameters(std::uint64_t step, std::span<const std::byte> carry) {
    StepProgram::Parameters parameters;
    call_recomputer([&](OutputRecomputer& recomputer) { parameters = recomputer.get_parameters(step, carry); });
    return parameters;
  }

  void run_local_group(const storage::RepairGroup& group) {
    const std::uint64_t length = get_max_task_length(assignment_.initial.size());
    WorkerTask task{.group = group};
    for (const storage::StepRange range : group.steps.get_ranges()) {
      for (std::uint64_t step = range.begin; step < range.end; step += length) {
        task.steps = {step, std::min(step + length, range.end)};
        if (!read_log(task)) return;
        run_task(task);
      }
    }
  }

  // Returns false if the assignment is cancelled.
  bool read_log(WorkerTask& task) {
    task.log = {task.group.get_logged_steps(task.steps)};
    while (!stop_token_.stop_requested()) {
      auto entries = assignment_.log_reader.read_entries(task.group.first_rank, task.log.steps, SIZE_MAX);
      if (!entries) continue;
      if (entries->empty()) throw std::runtime_error("the state log is corrupt");
      std::ranges::move(*entries, std::back_inserter(task.log.entries));
      return true;
    }
    return false;
  }

  void run_task(const WorkerTask& task) {
    const storage::RepairGroup& group = task.group;
    LoggedSteps logged(group, task.steps, task.log, {assignment_.initial, assignment_.alignment},
                       std::bind_front(&TaskRunner::get_parameters, this));
    std::uint32_t member_count = group.member_count;
    while (member_count > 0 && assignment_.gaps[group.get_member_rank(member_count - 1)].count_steps(task.steps) == 0)
      --member_count;
    for (std::uint32_t index = 0; index < member_count && !stop_token_.stop_requested(); ++index) {
      const std::uint32_t rank = group.get_member_rank(index);
      storage::StepSet stored_steps = assignment_.gaps[rank].get_complement(task.steps.end);
      stored_steps.insert({0, task.steps.begin});
      assignment_.queue.set_stored_steps(std::move(stored_steps));
      run_member(rank, logged);
    }
  }

  void run_member(std::uint32_t rank, LoggedSteps& logged) {
    const storage::StepRange steps = logged.get_steps(rank);
    storage::OutputQueue& queue = assignment_.queue;
    queue.set_rank(rank);
    queue.begin_steps(steps.begin);
    call_recomputer(
        [&](OutputRecomputer& recomputer) { recomputer.select_steps(static_cast<int>(rank), steps.begin, steps.end); });
    for (std::uint64_t step = steps.begin; step < steps.end && !stop_token_.stop_requested(); ++step) {
      is_stored_ = queue.needs_output(step);
      output_.clear();
      const void* const parameters = logged.get_parameters(step);
      call_recomputer([&](OutputRecomputer& recomputer) {
        recomputer.apply(static_cast<int>(rank), step, parameters, logged.get_state(logged.get_row(rank, step)), *this);
      });
      if (!output_.empty()) std::ranges::copy(output_, queue.append(output_.size()).begin());
      queue.end_step();
      if (is_stored_) extent_count_.fetch_add(1, std::memory_order_relaxed);
      if (queue.is_congested()) wait_for_disk();
    }
    wait_for_disk();
    queue.submit_steps();
  }

  // Throws if the disk has failed.
  void wait_for_disk() {
    bool is_written = false;
    while (!is_written && !stop_token_.stop_requested()) {
      is_written = assignment_.queue.wait_for_writes(std::chrono::milliseconds(100));
      std::ignore = assignment_.queue.poll_congestion();
    }
  }

  WorkerAssignment assignment_;
  std::stop_token stop_token_;
  std::atomic<std::uint64_t>& extent_count_;
  storage::IoWatchdog& watchdog_;
  std::string operation_name_ = "a call of the recomputer";
  bool is_stored_ = false;
  std::vector<std::byte> output_;  // Of the current call.
};

}  // namespace

RepairWorker::~RepairWorker() {
  constexpr std::chrono::milliseconds kPollInterval{10};
  thread_.request_stop();
  while (thread_.joinable() && result_.wait_for(kPollInterval) != std::future_status::ready) {
    if (!watchdog_->check_operation()) thread_.detach();
  }
}

void RepairWorker::start_assignment(WorkerAssignment assignment) {
  cancel_assignment();
  std::promise<Status> promise;
  result_ = promise.get_future();
  has_assignment_ = true;
  extent_count_ = std::make_shared<std::atomic<std::uint64_t>>();
  thread_ = std::jthread([assignment = std::move(assignment), promise = std::move(promise),
                          extent_count = extent_count_, watchdog = watchdog_,
                          previous_thread = std::move(thread_)](const std::stop_token& stop_token) mutable {
    storage::block_signals();
    // The recomputer gets one call at a time.
    if (previous_thread.joinable()) previous_thread.join();
    try {
      TaskRunner(std::move(assignment), stop_token, *extent_count, *watchdog).run_tasks();
      promise.set_value({});
    } catch (...) {
      promise.set_value(convert_current_exception(StatusCode::kOperatorFailed));
    }
  });
}

void RepairWorker::cancel_assignment() {
  thread_.request_stop();
  has_assignment_ = false;
}

RepairStatus RepairWorker::wait_for_status(std::chrono::nanoseconds timeout) const {
  if (!has_assignment_) return {};
  if (!watchdog_->check_operation()) return {RepairOutcome::kFailed, *extent_count_};
  if (result_.wait_for(timeout) != std::future_status::ready) return {RepairOutcome::kRunning, *extent_count_};
  return {result_.get().ok() ? RepairOutcome::kComplete : RepairOutcome::kFailed, *extent_count_};
}

std::string RepairWorker::get_error_message() const {
  return watchdog_->check_operation() ? result_.get().message() : watchdog_->get_timeout_message();
}

}  // namespace rankscan::loop
