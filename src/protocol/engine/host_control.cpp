#include "protocol/engine/host_control.hpp"

#include <algorithm>
#include <map>
#include <utility>

namespace rankscan::protocol {
namespace {

Step get_prepared_step(const LaneView& lane) { return lane.control->state.load() & LaneControl::kStepMask; }

Step find_finished_step(const LaneView& lane) {
  Step step = 0;
  for (const EntryControl& entry : std::span(lane.entries, kEntryCount)) {
    step = std::max(step, Step{entry.finished_step.load().step});
  }
  return step;
}

void add_rank_progress(const LaneView& lane, HostReport& report) {
  // A leader that has entered a step blocks it even before it starts the program, while it waits for the inputs.
  if (lane.entered_steps[0].load() > std::min(get_prepared_step(lane), find_finished_step(lane))) {
    report.leader_ranks.push_back(lane.first_rank);
  }
  for (int index = 0; index < lane.rank_count; ++index) {
    const Step entered = lane.entered_steps[index].load();
    report.greatest_entered = std::max(report.greatest_entered, entered);
    if (entered < report.least_entered) {
      report.least_entered = entered;
      report.least_entered_ranks.clear();
    }
    if (entered == report.least_entered) report.least_entered_ranks.push_back(lane.first_rank + index);
  }
}

// The steps up to `last_step` that the lane has started. If an entry has been reused, all ranks have finished its step.
std::map<Step, StepDescriptor> list_retained_steps(const LaneView& lane, Step last_step) {
  std::map<Step, StepDescriptor> steps;
  for (int entry = 0; entry < kEntryCount; ++entry) {
    const Step step = lane.entries[entry].started_step.load();
    if (step > last_step) continue;
    if (const auto descriptor = lane.read_descriptor(entry, step)) steps.emplace(step, *descriptor);
  }
  return steps;
}

// True if the lane has all inputs of `step`, its leader's latest, and the call cannot return yet. Its ranks then wait
// for other lanes or for a lost message, and are not late even if other lanes have entered further steps.
bool is_waiting_in_step(const LaneView& lane, Step step) {
  if (lane.entered_steps[0].load() != step) return false;
  const std::map<Step, StepDescriptor> steps = list_retained_steps(lane, step);
  if (!steps.contains(step)) return false;
  const plan::Plan& plan = steps.at(step).plan;
  // A commit barrier follows the last segment.
  return step > find_finished_step(lane) || (plan.is_pipelined && plan.agreement != Agreement::kNone);
}

}  // namespace

HostControl::HostControl(std::byte* memory, const EpochConfig& config, Platform& platform, Network& network)
    : region_(SharedRegion::create(memory, config)),
      local_lanes_(region_.list_local_lanes()),
      platform_(platform),
      network_(network),
      source_(region_, network) {}

HostReport HostControl::freeze() {
  HostReport report{.prepared = kNoStep, .least_entered = kNoStep};
  for (const LaneView& lane : local_lanes_) {
    const Step prepared = lane.control->state.fetch_or(LaneControl::kFrozen) & LaneControl::kStepMask;
    report.prepared = std::min(report.prepared, prepared);
    add_rank_progress(lane, report);
  }
  report.cause = region_.read_cause();
  for (const LaneView& lane : local_lanes_) {
    if (is_waiting_in_step(lane, report.least_entered)) {
      std::erase_if(report.least_entered_ranks,
                    [&](int rank) { return rank >= lane.first_rank && rank < lane.first_rank + lane.rank_count; });
    }
    for (const auto& [step, descriptor] : list_retained_steps(lane, get_prepared_step(lane))) {
      if (step == report.prepared) {
        compare_calls(step, report.prepared_call, {lane.first_rank, descriptor.hash, descriptor.signature},
                      report.cause);
      }
      if (descriptor.plan.agreement == Agreement::kSurvivors && step > source_.get_committed_step()) {
        source_.set_committed_step(step, region_.get_topology().find_endpoint(lane.first_rank));
      }
    }
  }
  report.committed = source_.get_committed_step();
  return report;
}

Step HostControl::find_confirmed_step() const {
  Step confirmed = 0;
  for (const LaneView& lane : local_lanes_) {
    for (int entry = 0; entry < kEntryCount; ++entry) {
      const FinishedStep finished = lane.entries[entry].finished_step.load();
      const auto descriptor = lane.read_descriptor(entry, finished.step);
      if (!descriptor) continue;
      const StepPosition position{finished.step, descriptor->depth, entry};
      confirmed = std::max(confirmed, get_confirmed_step(descriptor->plan, position, finished.completion));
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
      local_lanes_, [&](const LaneView& lane) { return get_prepared_step(lane) < decision.commit_index; });
  if (decision.repair_host < 0 || !has_lagging_lane || region_.get_topology().get_endpoint_count() == 1) return;
  const int repair_host =
      source_.get_committed_step() == decision.commit_index ? region_.get_settings().host : decision.repair_host;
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
  }
}

ProgressSample HostControl::sample_progress() const {
  HostReport report{.least_entered = kNoStep};
  for (const LaneView& lane : local_lanes_) add_rank_progress(lane, report);
  const Step step = std::max(report.greatest_entered, source_.get_requested_step());
  if (report.least_entered == step) return {.step = step};
  return {.step = step, .late_ranks = std::move(report.least_entered_ranks)};
}

bool HostControl::are_all_ranks_blocked() const {
  return std::ranges::all_of(local_lanes_, [](const LaneView& lane) {
    const Step finished = find_finished_step(lane);
    const std::map<Step, StepDescriptor> steps = list_retained_steps(lane, finished + 1);
    if (!steps.contains(finished + 1)) return false;
    const Step last_step = finished + steps.at(finished + 1).depth;
    return std::all_of(lane.entered_steps, lane.entered_steps + lane.rank_count,
                       [last_step](const auto& entered) { return entered.load() >= last_step; });
  });
}

JobProgress HostControl::read_job_progress() const {
  const PublishedProgress& progress = local_lanes_.front().control->progress;
  return {progress.call_count.load(), progress.completed_step_count.load(), progress.step_count.load()};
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
