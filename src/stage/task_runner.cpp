#include "stage/task_runner.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/job_scale.hpp"
#include "stage/stage.hpp"
#include "system/host_error.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::stage {
namespace {

using input::LeaderContext;

// Between two questions for the localities, while the remaining tasks are unavailable.
constexpr int kStalledIntervalCount = 10;
constexpr std::chrono::milliseconds kInitialCallTime{2};

input::NeedsReport::TaskList describe_task_list(const std::string& stage, std::span<const Task> tasks,
                                                std::span<const LocalityRun> localities, bool follows_data_set) {
  input::PartitionSet available_tasks;
  std::uint64_t begin_index = 0;
  for (const LocalityRun& run : localities) {
    if (run.locality != TaskLocality::kUnavailable) available_tasks.insert({begin_index, run.end_index});
    begin_index = run.end_index;
  }
  return {std::hash<std::string>()(stage) + hash_task_names(tasks), tasks.size(), input::list_ranges(available_tasks),
          follows_data_set};
}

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

TaskOffer TaskRunner::make_offer(const LeaderContext& context) {
  const detail::HostResources& resources = context.layout->own_host.resources;
  const std::size_t thread_count = options_.thread_count > 0 ? options_.thread_count
                                                             : std::max<std::size_t>(options_.threads_per_core, 1) *
                                                                   input::count_host_cores(resources);
  if (!pool_) pool_.emplace(run_task_, thread_count, resources);
  TaskOffer offer{.localities = {{tasks_.size()}},
                  .started_tasks = pool_->begin_attempt(context.rounds.can_request_eviction())};
  if (std::ranges::any_of(tasks_, [](const Task& task) { return task.cost != 1; })) {
    for (const Task& task : tasks_) offer.costs.push_back(task.cost);
  }
  if (!options_.get_locality) return offer;
  // The callback may block on a disk, and a recovery must not wait for it.
  localities_ = std::async(std::launch::async, [this, resources, previous = std::move(localities_)] {
    input::enter_host_thread(resources);
    if (previous.valid()) previous.wait();
    const std::uint64_t query_count = input::count_locality_queries();
    std::vector<LocalityRun> localities = list_localities();
    follows_data_set_ = input::count_locality_queries() != query_count;
    return localities;
  });
  while (localities_.wait_for(input::kLeaderPollInterval) != std::future_status::ready) {
    context.group.throw_if_cancelled();
  }
  offer.localities = localities_.get();
  context.rounds.get_needs().add_task_list(
      describe_task_list(options_.stage, tasks_, offer.localities, follows_data_set_));
  has_added_needs_ = true;
  return offer;
}

void TaskRunner::add_needs(input::StageNeeds& needs) const {
  if (has_added_needs_ || !options_.get_locality || tasks_.empty()) return;
  if (localities_.valid()) localities_.wait();
  const std::uint64_t query_count = input::count_locality_queries();
  const std::vector<LocalityRun> localities = list_localities();
  if (input::count_locality_queries() == query_count) {
    needs.add_task_list(describe_task_list(options_.stage, tasks_, localities, /*follows_data_set=*/false));
  }
}

// Returns null on the other hosts.
std::shared_ptr<TaskCoordinator> TaskRunner::begin_service(const LeaderContext& context) const {
  input::LeaderGroup& group = context.group;
  if (!group.is_coordinator()) {
    group.begin_service({});
    return nullptr;
  }
  const auto post_message = [&group](const TaskMessage& message, bool is_urgent) {
    group.post_message(encode_fields(message), is_urgent);
  };
  auto coordinator = std::make_shared<TaskCoordinator>(log_, context.layout->leaders.size(),
                                                       options_.repeats_slow_tasks, post_message);
  group.begin_service([coordinator, stop_token = group.get_stop_token()](std::size_t host, Bytes request) {
    return encode_fields(coordinator->answer_request(host, input::decode_message<TaskRequest>(request), stop_token));
  });
  return coordinator;
}

void TaskRunner::report_progress(const LeaderContext& context, const TaskCounts& counts, bool is_last) {
  const StageProgress progress{options_.stage, counts.finished_count, tasks_.size(), counts.finished_cost,
                               counts.total_cost};
  if (context.group.is_coordinator()) context.rounds.set_progress(progress);
  if (!context.on_progress || (Clock::now() < next_progress_time_ && !is_last)) return;
  next_progress_time_ = Clock::now() + context.rounds.get_interval();
  context.on_progress(progress);
}

void TaskRunner::report_unavailable_tasks(const LeaderContext& context, const TaskCoordinator& coordinator) {
  const std::vector<std::size_t> indices = coordinator.list_unavailable_tasks();
  const bool has_absent_hosts = context.layout->own_host.resources.has_absent_hosts;
  std::string description;
  if (!indices.empty()) {
    const std::string& name = tasks_[indices.front()].name;
    description = fmt::format("no {}host has {}{}", has_absent_hosts ? "reachable " : "",
                              name.empty() ? fmt::format("task {}", indices.front()) : name,
                              indices.size() > 1 ? fmt::format(" and {} more", indices.size() - 1) : "");
    if (!has_absent_hosts) throw input::AgreedError(StatusCode::kUnavailable, description);
  }
  if (indices.empty()) {
    input_signal_.reset();
  } else if (!input_signal_) {
    input_signal_.emplace(context.rounds.get_reporter(), LoopSignal::kNeedsTaskInput);
  }
  context.rounds.set_wait(description);
}

void TaskRunner::apply_reply(const LeaderContext& context, const TaskReply& reply) {
  TaskPool& pool = pool_.value();
  if (reply.has_running_tasks) context.rounds.get_activity().has_run_task = true;
  pool.add_tasks(reply.task_indices);
  pool.cancel_tasks(reply.end_index, SIZE_MAX);
  for (const std::size_t index : reply.cancelled_tasks) pool.cancel_tasks(index, index + 1);
  // The stage waits only for the end of this host's cancelled tasks, so it does not wait for their whole timeout.
  if (reply.end_index == 0 && pool.has_running_task()) {
    if (const std::optional<std::string> warning = find_slow_operation())
      context.rounds.request_eviction(*warning, /*is_printed=*/true);
  }
  if (reply.counts) report_progress(context, *reply.counts, false);
}

TaskRunner::MessageKind TaskRunner::apply_message(const LeaderContext& context, Bytes bytes) {
  auto message = input::decode_message<TaskMessage>(bytes);
  const input::HostLayout& layout = *context.layout;
  const input::HostLeader& leader = layout.leaders.at(message.host_index);
  for (TaskOutcome& outcome : message.outcomes) {
    const std::size_t index = outcome.task_index;
    context.rounds.get_activity().has_finished_task = true;
    wait_deadline_.reset();
    // The coordinator's next reply cancels tasks.
    if (outcome.code != StatusCode::kOk || pool_.value().is_running(index)) next_request_time_ = {};
    if (log_.record_outcome(std::move(outcome), leader.process_id) || !must_repeat_results_) continue;
    throw input::AgreedError(
        StatusCode::kMismatch,
        fmt::format(
            "task {} ({}) gave other output on host {} than in an earlier run: its input has changed or differs "
            "between hosts, or it is not deterministic",
            index, tasks_[index].name, leader.host_id));
  }
  if (message.host_index == layout.own_index) pool_.value().acknowledge_outcomes(message.outcomes.size());
  if (!message.first_assignments.empty()) {
    has_first_tasks_ = !message.first_assignments.at(layout.own_index).empty();
    pool_.value().add_tasks(message.first_assignments[layout.own_index]);
    context.rounds.get_activity().has_run_task = true;
    return MessageKind::kFirstAssignments;
  }
  if (message.host_times.empty()) return MessageKind::kOutcomes;
  report_progress(context, message.counts, true);
  host_statistics_.clear();
  for (const HostTimes& times : message.host_times) {
    host_statistics_.push_back({layout.leaders.at(host_statistics_.size()).host_id, times.task_count,
                                times.thread_count, std::chrono::nanoseconds(times.busy_ns),
                                service_time_ - creation_time_ + std::chrono::nanoseconds(times.finish_ns)});
  }
  return MessageKind::kLast;
}

bool TaskRunner::wait_for_first_assignments(const LeaderContext& context, const std::function<void()>& on_wait) {
  MessageKind kind = MessageKind::kOutcomes;
  while (kind == MessageKind::kOutcomes) kind = apply_message(context, context.group.receive_message(on_wait));
  return kind == MessageKind::kLast;
}

void TaskRunner::run_available_tasks(const LeaderContext& context, const ReportCallback& on_report) {
  service_time_ = Clock::now();
  context.group.get_work_meter().begin_stage();
  const std::shared_ptr<TaskCoordinator> coordinator = begin_service(context);
  std::optional<TaskOffer> offer = make_offer(context);
  context.rounds.get_needs().mark_known();
  TaskPool& pool = pool_.value();
  const std::chrono::nanoseconds request_interval =
      get_request_interval(context.layout->own_index, context.layout->leaders.size());
  std::chrono::nanoseconds call_time = kInitialCallTime;
  // A relay's batch cannot wait for one host, so an idle host waits here and not in its request.
  const bool has_relays = is_large_job(context.layout->leaders.size());
  bool has_last_message = false;
  bool is_idle = false;
  const auto poll_host = [&] {
    if (const std::optional<std::string> error = pool.get_host_error()) context.rounds.request_eviction(*error);
    if (on_report) on_report(is_idle);
  };
  while (true) {
    poll_host();
    // A host that has just become idle gets its reply at once, so that `on_report` need not wait.
    const bool may_wait = !has_relays && (is_idle || offer.has_value() || !on_report);
    const TaskRequest request{std::exchange(offer, std::nullopt), pool.make_report(call_time), may_wait};
    const Clock::time_point start_time = Clock::now();
    const bool has_news = request.report.has_news() && !(has_relays && is_idle);
    if (request.offer || has_news || start_time >= next_request_time_) {
      next_request_time_ = start_time + request_interval;
      const std::optional<std::vector<std::byte>> bytes = context.group.call_service(encode_fields(request));
      const TaskReply reply = bytes ? input::decode_message<TaskReply>(*bytes) : TaskReply{.is_last = true};
      if (reply.is_last) break;
      if (!reply.was_delayed) call_time = (3 * call_time + (Clock::now() - start_time)) / 4;
      is_idle = request.report.busy_count == 0 && reply.task_indices.empty();
      apply_reply(context, reply);
      if (reply.counts && coordinator) report_unavailable_tasks(context, *coordinator);
      if (has_relays && request.offer) {
        has_last_message = wait_for_first_assignments(context, poll_host);
        is_idle = is_idle && !has_first_tasks_;
      }
    }
    while (!has_last_message) {
      const std::optional<std::vector<std::byte>> message = context.group.try_receive_message();
      if (!message) break;
      has_last_message = apply_message(context, *message) == MessageKind::kLast;
    }
    if (has_last_message) break;
    if (has_relays && is_idle) {
      poll_host();
      context.group.wait_for_urgent_message(next_request_time_);
    } else if (next_request_time_ != Clock::time_point()) {
      pool.wait_for_report(context.group.get_stop_token());
    }
  }
  while (!has_last_message)
    has_last_message = apply_message(context, context.group.receive_message()) == MessageKind::kLast;
  if (coordinator) report_unavailable_tasks(context, *coordinator);
}

void TaskRunner::run_tasks(const LeaderContext& context, const ReportCallback& on_report) {
  input_signal_.reset();
  // The commit of an earlier attempt ends before anything else runs.
  if (options_.commit_results && context.layout->recovery_count > 0) wait_for_commits(context, true);
  while (!tasks_.empty()) {
    run_available_tasks(context, on_report);
    if (!log_.needs_any_task()) break;
    for (int count = 0; count < kStalledIntervalCount; ++count) {
      context.group.sleep_for(context.rounds.get_interval());
      if (context.group.is_coordinator()) context.rounds.limit_wait(wait_deadline_);
    }
  }
  context.rounds.set_wait({});
  input_signal_.reset();
  pool_.reset();
  if (const TaskOutcome& failure = log_.get_failure(); failure.code != StatusCode::kOk) {
    throw input::AgreedError(failure.code, failure.message);
  }
}

void TaskRunner::wait_for_commits(const LeaderContext& context, bool are_errors_ignored) {
  const auto messages = context.group.gather_reports<std::string>([&]() -> std::optional<std::string> {
    if (!commit_.valid()) return "";
    if (commit_.wait_for(input::kLeaderPollInterval) != std::future_status::ready) return std::nullopt;
    try {
      commit_.get();
      return "";
    } catch (const std::exception& error) {
      std::string message = fmt::format("cannot commit the stage \"{}\": {}", options_.stage, error.what());
      if (is_host_error(error) && !are_errors_ignored) context.rounds.request_eviction(message);
      return message;
    }
  });
  for (const std::string& message : messages) {
    if (!message.empty() && !are_errors_ignored) throw input::AgreedError(StatusCode::kInvalidArgument, message);
  }
}

void TaskRunner::commit_results(const LeaderContext& context, std::vector<TaskResult> results) {
  commit_ = std::async(std::launch::async,
                       [this, resources = context.layout->own_host.resources, results = std::move(results)] {
                         input::enter_host_thread(resources);
                         options_.commit_results(results);
                       });
  wait_for_commits(context, false);
}

void TaskRunner::report_statistics() {
  if (options_.on_statistics) options_.on_statistics({options_.stage, Clock::now() - creation_time_, host_statistics_});
}

}  // namespace rankscan::stage
