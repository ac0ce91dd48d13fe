#include "protocol/host_control.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "plan/all_gather.hpp"
#include "protocol/endpoint_port.hpp"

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
      writer_(network, config.settings) {}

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
      if (descriptor.plan.agreement == Agreement::kSurvivors && step > committed_step_) {
        committed_step_ = step;
        committed_endpoint_ = region_.get_topology().find_endpoint(lane.first_rank);
      }
    }
  }
  report.committed = committed_step_;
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
  const int repair_host = committed_step_ == decision.commit_index ? region_.get_settings().host : decision.repair_host;
  fetcher_.emplace(region_, network_, decision.commit_index, repair_host);
}

void HostControl::on_tick(Nanoseconds now) {
  if (fetcher_) fetcher_->request_missing_fragments(now);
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
  const Step step = std::max(report.greatest_entered, requested_step_);
  if (report.least_entered == step) return {.step = step};
  return {.step = step, .late_ranks = std::move(report.least_entered_ranks)};
}

void HostControl::set_migrated_ranks(bool has_migrated_ranks) const {
  for (const LaneView& lane : local_lanes_) lane.control->has_migrated_ranks.store(has_migrated_ranks);
}

std::optional<Cause> HostControl::on_datagram(Bytes datagram) {
  if (fetcher_ && fetcher_->store_fragment(datagram)) {
    fetcher_.reset();
    wake_ranks();
  }
  const auto request = read_header<RequestHeader>(datagram);
  if (!request) return std::nullopt;
  const Bytes bitmap = datagram.subspan(sizeof(RequestHeader));
  if (request->kind == DatagramKind::kRepairRequest) answer_repair_request(*request, bitmap);
  if (request->kind != DatagramKind::kRequest) return std::nullopt;
  const MessageKey& key = request->key;
  const plan::Topology topology = region_.get_topology();
  const auto endpoint_count = static_cast<std::uint32_t>(topology.get_endpoint_count());
  if (key.sender >= endpoint_count || key.receiver >= endpoint_count || key.entry >= kEntryCount) return std::nullopt;
  const auto sender = static_cast<int>(key.sender);
  requested_step_ = std::max(requested_step_, key.step);
  if (!region_.is_local(sender)) return std::nullopt;

  const LaneView lane = region_.get_lane(sender, plan::kNetworkLane);
  const auto descriptor = lane.read_descriptor(static_cast<int>(key.entry), key.step);
  if (!descriptor) return std::nullopt;
  if (descriptor->hash != key.hash) {
    return describe_mismatch(key.step, lane.first_rank, descriptor->signature,
                             topology.endpoints[key.receiver].first_rank, request->signature);
  }
  retransmit(*request, bitmap, *descriptor);
  return std::nullopt;
}

// If the lane reuses the entry meanwhile, the payload is garbage; but then the receiver has finished the step, and
// never reads the message.
void HostControl::retransmit(const RequestHeader& request, Bytes bitmap, const StepDescriptor& descriptor) {
  const MessageKey& key = request.key;
  const auto sender = static_cast<int>(key.sender);
  const plan::Topology topology = region_.get_topology();
  const EntryControl& entry = region_.get_lane(sender, plan::kNetworkLane).entries[key.entry];
  const std::size_t sent_count = entry.sent_instruction_count.load();
  if (sent_count == 0) return;

  const plan::LaneProgram program =
      plan::build_lane_program(topology, descriptor.plan, descriptor.variant, sender, plan::kNetworkLane);
  const auto sent = std::span(program.instructions).first(std::min(sent_count, program.instructions.size()));
  const auto instruction = std::ranges::find_if(sent, [&](const plan::Instruction& candidate) {
    return candidate.opcode == plan::Opcode::kSend && std::cmp_equal(candidate.peer, key.receiver) &&
           std::cmp_equal(candidate.round, key.round);
  });
  if (instruction == sent.end()) return;

  write_message(region_.get_endpoint_address(static_cast<int>(key.receiver)), request, bitmap, sender,
                static_cast<int>(key.entry), descriptor, get_message_values(program, *instruction),
                descriptor.get_extent(*instruction));
}

void HostControl::answer_repair_request(const RequestHeader& request, Bytes bitmap) {
  const MessageKey& key = request.key;
  if (key.step != committed_step_ || std::cmp_greater_equal(key.receiver, region_.get_settings().host_count)) return;
  const plan::Topology topology = region_.get_topology();
  if (committed_step_ == 0 || topology.get_endpoint_count() == 1) return;
  const LaneView lane = region_.get_lane(committed_endpoint_, plan::kNetworkLane);
  for (int entry = 0; entry < kEntryCount; ++entry) {
    const auto descriptor = lane.read_descriptor(entry, key.step);
    if (!descriptor) continue;
    write_message(region_.get_agent_address(static_cast<int>(key.receiver)), request, bitmap, committed_endpoint_,
                  entry, *descriptor, plan::locate_gathered_values(topology, descriptor->plan, committed_endpoint_),
                  descriptor->get_extent({}));
  }
}

void HostControl::write_message(const Address& destination, const RequestHeader& request, Bytes bitmap, int endpoint,
                                int entry, const StepDescriptor& descriptor, std::span<const plan::ValueRef> values,
                                plan::Extent extent) {
  const std::vector<LaneView> lanes = region_.list_lanes(endpoint);
  std::vector<Bytes> parts;
  collect_values(values, lanes, entry, descriptor.stride, extent, parts);
  const std::uint32_t application_ns = lanes[plan::kNetworkLane].entries[entry].application_ns.load();
  writer_.write(destination,
                {.kind = DatagramKind::kRetransmission, .key = request.key, .application_ns = application_ns}, parts,
                {request.first_fragment, bitmap});
  network_.flush();
}

}  // namespace rankscan::protocol
