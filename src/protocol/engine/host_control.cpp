#include "protocol/engine/host_control.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "protocol/engine/lane_turns.hpp"

namespace rankscan::protocol {
namespace {

ExecutionIndex get_prepared_execution(const LaneView& lane) {
  return lane.control->state.load() & LaneControl::kExecutionMask;
}

ExecutionIndex find_finished_execution(const LaneView& lane) {
  ExecutionIndex execution = 0;
  for (const EntryControl& entry : std::span(lane.entries, kEntryCount)) {
    execution = std::max(execution, ExecutionIndex{entry.finished_execution.load().execution});
  }
  return execution;
}

void add_rank_progress(const LaneView& lane, HostReport& report) {
  // A leader that has entered an execution blocks it even before it starts the routine, while it waits for the inputs.
  const bool is_leader_executing =
      lane.entered_executions[0].load() > std::min(get_prepared_execution(lane), find_finished_execution(lane));
  if (is_leader_executing || has_open_turn(lane)) report.leader_ranks.push_back(lane.first_rank);
  ExecutionIndex least_entered = kNoExecution;
  for (int index = 0; index < lane.rank_count; ++index)
    least_entered = std::min(least_entered, lane.entered_executions[index].load());
  const std::vector<int> owners = list_turn_owners(lane);
  for (int index = 0; index < lane.rank_count; ++index) {
    ExecutionIndex entered = lane.entered_executions[index].load();
    report.greatest_entered = std::max(report.greatest_entered, entered);
    // A rank that keeps the turn is late in place of those that wait for it, and delays the lane's next execution.
    const bool is_blocked = is_blocked_in_turn(lane, index);
    if (std::ranges::binary_search(owners, index) && (index != 0 || !is_leader_executing)) {
      entered = least_entered;
      report.greatest_entered = std::max(report.greatest_entered, entered + 1);
    }
    if (entered < report.least_entered) {
      report.least_entered = entered;
      report.least_entered_ranks.clear();
    }
    if (entered == report.least_entered && !is_blocked) report.least_entered_ranks.push_back(lane.first_rank + index);
  }
}

// The executions up to `last_execution` that the lane has started. If an entry has been reused, all ranks have finished
// its execution.
std::map<ExecutionIndex, ExecutionDescriptor> list_retained_executions(const LaneView& lane,
                                                                       ExecutionIndex last_execution) {
  std::map<ExecutionIndex, ExecutionDescriptor> executions;
  for (int entry = 0; entry < kEntryCount; ++entry) {
    const ExecutionIndex execution = lane.entries[entry].started_execution.load();
    if (execution > last_execution) continue;
    if (const auto descriptor = lane.read_descriptor(entry, execution)) executions.emplace(execution, *descriptor);
  }
  return executions;
}

// Only a rank that waits advances a pipelined call, so the other lanes stall behind this one.
bool has_nonwaiting_leader(const LaneView& lane) {
  const std::map<ExecutionIndex, ExecutionDescriptor> executions = list_retained_executions(lane, kNoExecution);
  return !lane.control->is_awaiting_call.load() && !executions.empty() && executions.rbegin()->second.plan.is_pipelined;
}

// True if the lane has all inputs of `execution`, its leader's latest, and the call cannot return yet. Its ranks then
// wait for other lanes or for a lost message, and are not late even if other lanes have entered further executions.
bool is_waiting_in_execution(const LaneView& lane, ExecutionIndex execution) {
  if (lane.entered_executions[0].load() != execution) return false;
  const std::map<ExecutionIndex, ExecutionDescriptor> executions = list_retained_executions(lane, execution);
  if (!executions.contains(execution)) return false;
  const plan::Plan& plan = executions.at(execution).plan;
  // A commit barrier follows the last segment.
  return execution > find_finished_execution(lane) || (plan.is_pipelined && plan.agreement != Agreement::kNone);
}

}  // namespace

HostControl::HostControl(std::byte* memory, const EpochConfig& config, Platform& platform, Network& network)
    : region_(SharedRegion::create(memory, config)),
      local_lanes_(region_.list_local_lanes()),
      platform_(platform),
      network_(network),
      source_(region_, network) {}

HostReport HostControl::freeze() {
  HostReport report{.prepared = kNoExecution, .least_entered = kNoExecution};
  for (const LaneView& lane : local_lanes_) {
    const ExecutionIndex prepared = lane.control->state.fetch_or(LaneControl::kFrozen) & LaneControl::kExecutionMask;
    report.prepared = std::min(report.prepared, prepared);
    add_rank_progress(lane, report);
    if (std::ranges::count(report.leader_ranks, lane.first_rank) > 0 && has_nonwaiting_leader(lane)) {
      report.nonwaiting_ranks.push_back(lane.first_rank);
    }
  }
  report.cause = region_.read_cause();
  for (const LaneView& lane : local_lanes_) {
    if (is_waiting_in_execution(lane, report.least_entered) && !has_open_turn(lane)) {
      std::erase_if(report.least_entered_ranks,
                    [&](int rank) { return rank >= lane.first_rank && rank < lane.first_rank + lane.rank_count; });
    }
    for (const auto& [execution, descriptor] : list_retained_executions(lane, get_prepared_execution(lane))) {
      if (execution == report.prepared) {
        compare_calls(execution, report.prepared_call, {lane.first_rank, descriptor.hash, descriptor.signature},
                      report.cause);
      }
      if (descriptor.plan.agreement == Agreement::kSurvivors && execution > source_.get_committed_execution()) {
        source_.set_committed_execution(execution, region_.get_topology().find_endpoint(lane.first_rank));
      }
    }
  }
  report.committed = source_.get_committed_execution();
  return report;
}

ExecutionIndex HostControl::find_confirmed_execution() const {
  ExecutionIndex confirmed = 0;
  for (const LaneView& lane : local_lanes_) {
    for (int entry = 0; entry < kEntryCount; ++entry) {
      const FinishedExecution finished = lane.entries[entry].finished_execution.load();
      const auto descriptor = lane.read_descriptor(entry, finished.execution);
      if (!descriptor) continue;
      const ExecutionPosition position{finished.execution, descriptor->depth, entry};
      confirmed = std::max(confirmed, get_confirmed_execution(descriptor->plan, position, finished.completion));
    }
  }
  return confirmed;
}

void HostControl::publish(const Decision& decision) {
  if (std::exchange(is_published_, true)) return;
  region_.write_decision(decision);
  // All flags are set before any wake-up, because a leader sleeps on the word of another lane.
  for (const LaneView& lane : local_lanes_) lane.control->state.fetch_or(LaneControl::kFrozen | LaneControl::kDecided);
  wake_ranks();

  const bool has_lagging_lane = std::ranges::any_of(
      local_lanes_, [&](const LaneView& lane) { return get_prepared_execution(lane) < decision.commit_index; });
  if (decision.repair_host < 0 || !has_lagging_lane || region_.get_topology().get_endpoint_count() == 1) return;
  const int repair_host =
      source_.get_committed_execution() == decision.commit_index ? region_.get_settings().host : decision.repair_host;
  fetcher_.emplace(region_, network_, decision.commit_index, repair_host);
}

void HostControl::on_tick(Nanoseconds now) {
  if (fetcher_) fetcher_->request_missing_fragments(now);
  source_.on_tick(now);
}

Nanoseconds HostControl::get_next_deadline() const {
  return std::min(source_.get_next_deadline(), fetcher_ ? fetcher_->get_request_time() : kNever);
}

void HostControl::wake_ranks() {
  const int endpoint_count = region_.get_topology().get_endpoint_count();
  for (int endpoint = 0; endpoint_count > 1 && endpoint < endpoint_count; ++endpoint) {
    // An empty datagram ends a socket wait. If it is lost, the next retransmission timer does.
    if (region_.is_local(endpoint)) network_.send(region_.get_endpoint_address(endpoint), {});
  }
  network_.flush();
  for (const LaneView& lane : local_lanes_) {
    lane.control->signalled.notify_unconditionally(platform_);
    lane.control->finished.notify_unconditionally(platform_);
    lane.control->leader_event.notify_unconditionally(platform_);
    wake_followers(lane, platform_);
  }
}

ProgressSample HostControl::sample_progress() const {
  ProgressSample sample{.execution = source_.get_requested_execution()};
  std::vector<std::pair<int, ExecutionIndex>> entered_executions;
  for (const LaneView& lane : local_lanes_) {
    const std::vector<int> owners = list_turn_owners(lane);
    // Ranks that work in turns enter one after another by design. So only their lane can be late, through its leader.
    for (const int index : owners) {
      sample.turn_owners.push_back(lane.first_rank + index);
      entered_executions.emplace_back(lane.first_rank + index, lane.entered_executions[0].load());
    }
    for (int index = 0; owners.empty() && index < lane.rank_count; ++index) {
      entered_executions.emplace_back(lane.first_rank + index, lane.entered_executions[index].load());
    }
  }
  const auto [least, greatest] = std::ranges::minmax(entered_executions, {}, &std::pair<int, ExecutionIndex>::second);
  sample.execution = std::max(sample.execution, greatest.second);
  for (const auto& [rank, entered] : entered_executions) {
    if (entered == least.second && entered < sample.execution) sample.late_ranks.push_back(rank);
  }
  return sample;
}

bool HostControl::are_all_ranks_blocked() const {
  return std::ranges::all_of(local_lanes_, [](const LaneView& lane) {
    const ExecutionIndex finished = find_finished_execution(lane);
    const std::map<ExecutionIndex, ExecutionDescriptor> executions = list_retained_executions(lane, finished + 1);
    if (!executions.contains(finished + 1)) return false;
    // A leader may wait for a result although it could start another execution.
    const bool is_leader_waiting = lane.control->is_awaiting_call.load() && !has_open_turn(lane);
    const ExecutionIndex last_execution =
        is_leader_waiting ? lane.entered_executions[0].load() : finished + executions.at(finished + 1).depth;
    return std::all_of(lane.entered_executions, lane.entered_executions + lane.rank_count,
                       [last_execution](const auto& entered) { return entered.load() >= last_execution; });
  });
}

JobProgress HostControl::read_job_progress() const {
  const PublishedProgress& progress = local_lanes_.front().control->progress;
  return {.call_count = progress.call_count.load(),
          .completed_step_count = progress.completed_step_count.load(),
          .step_count = progress.step_count.load(),
          .stage = progress.stage.load_text(),
          .wait_description = progress.wait_description.load_text()};
}

void HostControl::set_migrated_ranks(bool has_migrated_ranks) const {
  for (const LaneView& lane : local_lanes_) lane.control->has_migrated_ranks.store(has_migrated_ranks);
}

std::optional<Cause> HostControl::on_datagram(Bytes datagram) {
  const Nanoseconds now = platform_.get_time();
  if (fetcher_ && fetcher_->store_fragment(now, datagram)) {
    fetcher_.reset();
    wake_ranks();
  }
  return source_.on_datagram(now, datagram);
}

}  // namespace rankscan::protocol
