#include "stage/task_runner.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "base/loop_state.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::stage {
namespace {

using Clock = std::chrono::steady_clock;

// The interval doubles from this value, so that hosts soon know their rate, and fill their queues.
constexpr std::chrono::nanoseconds kFirstInterval = std::chrono::milliseconds(4);
constexpr std::size_t kMaxRoundBytes = std::size_t{1} << 20U;
// Between two questions for the localities, while the remaining tasks are unavailable.
constexpr int kStalledRoundCount = 10;

struct TaskOffer {
  std::vector<LocalityRun> localities{};
  std::vector<std::uint64_t> started_tasks{};

  static auto get_fields(auto& self) { return std::tie(self.localities, self.started_tasks); }
};

}  // namespace

TaskRunner::TaskRunner(std::span<const Task> tasks, const TaskOptions& options, TaskFunction run_task, TaskLog& log,
                       bool must_repeat_results)
    : tasks_(tasks),
      options_(options),
      run_task_(std::move(run_task)),
      log_(log),
      must_repeat_results_(must_repeat_results) {}

std::vector<LocalityRun> TaskRunner::list_localities() const {
  std::vector<LocalityRun> runs;
  for (std::size_t index = 0; index < tasks_.size(); ++index) {
    const TaskLocality locality = options_.get_locality(index);
    if (runs.empty() || runs.back().locality != locality) runs.push_back({index, locality});
    ++runs.back().end_index;
  }
  return runs;
}

// Returns a dispatcher on each leader.
std::optional<TaskDispatcher> TaskRunner::gather_offers(const StageContext& context) {
  const detail::HostResources& resources = context.layout->own_host.resources;
  TaskOffer offer{.localities = {{tasks_.size()}}};
  if (context.layout->is_leader) {
    const std::size_t thread_count = options_.thread_count > 0 ? options_.thread_count
                                                               : std::max<std::size_t>(options_.threads_per_core, 1) *
                                                                     input::count_host_cores(resources);
    if (!pool_) pool_.emplace(run_task_, thread_count, resources);
    offer.started_tasks = pool_->begin_attempt(context.layout->leaders.size() > 1 && !log_.get_disk_signal());
    if (options_.get_locality) {
      localities_ = std::async(std::launch::async, [this, resources, previous = std::move(localities_)] {
        input::enter_host_thread(resources);
        if (previous.valid()) previous.wait();
        return list_localities();
      });
    }
  }
  std::vector<TaskOffer> offers = context.gather_reports<TaskOffer>([&]() -> std::optional<TaskOffer> {
    if (!options_.get_locality) return offer;
    if (localities_.wait_for(context.rounds.get_interval()) != std::future_status::ready) return std::nullopt;
    offer.localities = localities_.get();
    return offer;
  });
  costs_.clear();
  for (const Task& task : tasks_) costs_.push_back(task.cost);
  context.get_communicator().all_reduce(costs_, costs_, make_max_operator<std::uint64_t>()).throw_if_failed();
  if (!context.layout->is_leader) return std::nullopt;

  std::vector<std::vector<LocalityRun>> localities;
  localities.reserve(offers.size());
  for (TaskOffer& other : offers) localities.push_back(std::move(other.localities));
  TaskDispatcher dispatcher(costs_, localities);
  for (std::size_t index = 0; index < tasks_.size(); ++index) {
    if (log_.needs_task(index)) dispatcher.add_task(index);
  }
  for (const TaskOffer& other : offers) {
    for (const std::uint64_t index : other.started_tasks) dispatcher.remove_task(index);
  }
  return dispatcher;
}

bool TaskRunner::report_unavailable_tasks(const StageContext& context, const TaskDispatcher& dispatcher) const {
  const std::vector<std::size_t> indices = dispatcher.list_unavailable_tasks();
  const bool has_absent_hosts = context.layout->own_host.resources.has_absent_hosts;
  std::string description;
  if (!indices.empty()) {
    const std::string& name = tasks_[indices.front()].name;
    description = fmt::format("no {}host has {}{}", has_absent_hosts ? "reachable " : "",
                              name.empty() ? fmt::format("task {}", indices.front()) : name,
                              indices.size() > 1 ? fmt::format(" and {} more", indices.size() - 1) : "");
    if (!has_absent_hosts) context.rounds.announce_failure({StatusCode::kUnavailable, description});
  }
  context.rounds.set_wait(description);
  return !indices.empty();
}

void TaskRunner::record_outcomes(const StageContext& context, std::size_t host, std::vector<TaskOutcome> outcomes,
                                 std::optional<TaskDispatcher>& dispatcher) {
  const input::HostLeader& leader = context.layout->leaders.at(host);
  const std::size_t end_index = log_.get_end_index();
  for (TaskOutcome& outcome : outcomes) {
    const std::size_t index = outcome.task_index;
    context.rounds.get_progress().has_finished_task = true;
    wait_deadline_.reset();
    if (dispatcher) dispatcher->remove_task(index);
    if (log_.record_outcome(std::move(outcome), leader.process_id) || !must_repeat_results_) continue;
    throw input::AgreedError(
        StatusCode::kMismatch,
        fmt::format(
            "task {} ({}) gave other output on host {} than in an earlier run: its input has changed or differs "
            "between hosts, or it is not deterministic",
            index, tasks_[index].name, leader.host_id));
  }
  if (!dispatcher) return;
  for (std::size_t index = log_.get_end_index(); index < end_index; ++index) dispatcher->remove_task(index);
}

void TaskRunner::report_progress(Communicator& communicator) const {
  StageProgress progress{.stage = options_.stage, .task_count = tasks_.size()};
  for (std::size_t index = 0; index < costs_.size(); ++index) {
    progress.total_cost += costs_[index];
    if (log_.get_entries()[index].state != TaskState::kFinished) continue;
    progress.finished_cost += costs_[index];
    ++progress.finished_task_count;
  }
  communicator.report_progress(progress.finished_task_count, progress.task_count,
                               options_.stage.empty() ? "tasks" : progress.stage);
  if (options_.on_progress) options_.on_progress(progress);
}

// If the host keeps its ranks in the recovery, the next such error fails the stage.
void TaskRunner::request_eviction_after_disk_error(const StageContext& context) {
  const std::optional<std::string> error = pool_ ? pool_->get_disk_error() : std::nullopt;
  if (!error) return;
  log_.get_disk_signal() = std::make_shared<ScopedLoopSignal>(
      detail::get_loop_state(context.get_communicator()).reporter, LoopSignal::kDiskFailure);
  print_diagnostic("warning: " + *error);
  throw RecoveryRequest(*error);
}

bool TaskRunner::run_rounds(const StageContext& context, std::optional<TaskDispatcher>& dispatcher,
                            const std::function<void()>& on_round) {
  const input::HostLayout& layout = *context.layout;
  const bool is_only_host = layout.leaders.size() == 1;
  const std::chrono::nanoseconds max_interval = context.rounds.get_interval();
  std::chrono::nanoseconds interval{};
  std::chrono::nanoseconds call_time{};
  bool is_stalled = false;
  while (true) {
    const std::chrono::nanoseconds next_interval =
        is_only_host ? max_interval : std::min(std::max(2 * interval, kFirstInterval), max_interval);
    PoolReport own;
    if (dispatcher && pool_) {
      pool_->wait_for_tasks(interval);
      request_eviction_after_disk_error(context);
      if (on_round) on_round();
      own = pool_->make_report(is_only_host ? std::nullopt : std::optional(2 * (next_interval + call_time)),
                               kMaxRoundBytes / layout.leaders.size());
      own.is_stalled = report_unavailable_tasks(context, *dispatcher) && is_stalled;
    }
    const Clock::time_point start_time = Clock::now();
    const auto messages = context.rounds.exchange_messages(dispatcher ? encode_fields(own) : std::vector<std::byte>());
    call_time = std::min<std::chrono::nanoseconds>(Clock::now() - start_time, max_interval);
    interval = next_interval;
    std::vector<TaskDemand> demands(layout.leaders.size());
    std::uint64_t busy_count = 0;
    bool has_stalled_host = false;
    for (const input::HostRounds::Message& message : messages) {
      auto report = input::HostRounds::decode_message<PoolReport>(message.bytes);
      record_outcomes(context, message.host_index, std::move(report.outcomes), dispatcher);
      for (const std::uint64_t index : report.returned_tasks) {
        if (dispatcher && log_.needs_task(index)) dispatcher->add_task(index);
      }
      demands[message.host_index] = report.demand;
      busy_count += report.busy_count;
      has_stalled_host = has_stalled_host || report.is_stalled;
    }
    context.rounds.get_progress().has_run_task |= busy_count > 0;
    if (dispatcher && pool_) {
      pool_->acknowledge_outcomes(own.outcomes.size());
      pool_->cancel_tasks_from(log_.needs_any_task() ? log_.get_end_index() : 0);
      const std::vector<std::vector<std::size_t>> assignments = dispatcher->assign_tasks(demands);
      pool_->add_tasks(assignments[layout.own_index]);
      is_stalled = busy_count == 0 && std::ranges::all_of(assignments, &std::vector<std::size_t>::empty);
    }
    report_progress(context.get_communicator());
    if (busy_count == 0 && !log_.needs_any_task()) return true;
    if (has_stalled_host) return false;
  }
}

void TaskRunner::run_tasks(const StageContext& context, const std::function<void()>& on_round) {
  // The commit of an earlier attempt ends before anything else runs.
  if (options_.commit_results) wait_for_commits(context);
  while (!tasks_.empty()) {
    std::optional<TaskDispatcher> dispatcher = gather_offers(context);
    if (run_rounds(context, dispatcher, on_round)) break;
    for (int round = 0; round < kStalledRoundCount; ++round) {
      if (context.layout->is_leader) {
        std::this_thread::sleep_for(context.rounds.get_interval());
        context.rounds.limit_wait(wait_deadline_);
      }
      context.rounds.exchange_messages({});
    }
  }
  context.rounds.set_wait({});
  pool_.reset();
  log_.get_disk_signal().reset();
  if (const TaskOutcome& failure = log_.get_failure(); failure.code != StatusCode::kOk) {
    throw input::AgreedError(failure.code, failure.message);
  }
}

std::vector<std::string> TaskRunner::wait_for_commits(const StageContext& context) {
  return context.gather_reports<std::string>([&]() -> std::optional<std::string> {
    if (!commit_.valid()) return "";
    if (commit_.wait_for(context.rounds.get_interval()) != std::future_status::ready) return std::nullopt;
    return commit_.get();
  });
}

void TaskRunner::commit_results(const StageContext& context, std::vector<TaskResult> results) {
  if (context.layout->is_leader) {
    commit_ = std::async(std::launch::async,
                         [this, resources = context.layout->own_host.resources, results = std::move(results)] {
                           input::enter_host_thread(resources);
                           try {
                             options_.commit_results(results);
                             return std::string();
                           } catch (const std::exception& error) {
                             return fmt::format("cannot commit the stage \"{}\": {}", options_.stage, error.what());
                           }
                         });
  }
  for (const std::string& message : wait_for_commits(context)) {
    if (!message.empty()) throw input::AgreedError(StatusCode::kInvalidArgument, message);
  }
}

}  // namespace rankscan::stage
