#include "protocol/host_control.hpp"

#include <algorithm>
#include <utility>

#include "protocol/endpoint_port.hpp"

namespace rankscan::protocol {
namespace {

void add_rank_progress(const LaneView& lane, HostReport& report) {
  if (const int leader_end = lane.control->leader_end.load(); leader_end != 0) {
    report.leader_ranks.push_back(leader_end - 1);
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

}  // namespace

HostControl::HostControl(std::byte* memory, const EpochConfig& config, Platform& platform, Network& network)
    : segment_(Segment::create(memory, config)),
      platform_(platform),
      network_(network),
      writer_(network, config.settings) {}

HostReport HostControl::freeze() {
  HostReport report{.prepared = kNoStep, .least_entered = kNoStep};
  for (const LaneView& lane : segment_.list_local_lanes()) {
    const std::uint64_t state = lane.control->state.fetch_or(LaneControl::kFrozen);
    report.prepared = std::min(report.prepared, state & LaneControl::kStepMask);
    add_rank_progress(lane, report);
  }
  report.cause = segment_.read_cause();
  return report;
}

void HostControl::publish(const Decision& decision) {
  if (std::exchange(is_published_, true)) return;
  segment_.write_decision(decision);
  const std::vector<LaneView> lanes = segment_.list_local_lanes();
  // All flags are set before any wake-up, because a leader sleeps on the word of another lane.
  for (const LaneView& lane : lanes) lane.control->state.fetch_or(LaneControl::kFrozen | LaneControl::kDecided);
  const int endpoint_count = segment_.get_topology().get_endpoint_count();
  for (int endpoint = 0; endpoint_count > 1 && endpoint < endpoint_count; ++endpoint) {
    // An empty datagram ends a socket wait. If it is lost, the next retransmission timer does.
    if (segment_.is_local(endpoint)) network_.send(segment_.get_endpoint_address(endpoint), {});
  }
  network_.flush();
  for (const LaneView& lane : lanes) {
    lane.control->signalled.notify(platform_);
    lane.control->finished.notify(platform_);
  }
}

std::optional<Cause> HostControl::on_datagram(Bytes datagram) {
  const auto request = read_header<RequestHeader>(datagram);
  if (!request || request->kind != DatagramKind::kRequest) return std::nullopt;
  const MessageKey& key = request->key;
  const plan::Topology topology = segment_.get_topology();
  const auto endpoint_count = static_cast<std::uint32_t>(topology.get_endpoint_count());
  if (key.sender >= endpoint_count || key.receiver >= endpoint_count || key.entry >= kEntryCount) return std::nullopt;
  const auto sender = static_cast<int>(key.sender);
  if (!segment_.is_local(sender)) return std::nullopt;

  const LaneView lane = segment_.get_lane(sender, plan::kNetworkLane);
  const auto descriptor = lane.read_descriptor(static_cast<int>(key.entry), key.step);
  if (!descriptor) return std::nullopt;
  if (descriptor->hash != key.hash) {
    return describe_mismatch(key.step, lane.first_rank, descriptor->signature,
                             topology.endpoints[key.receiver].first_rank, request->signature);
  }
  retransmit(*request, datagram.subspan(sizeof(RequestHeader)), *descriptor);
  return std::nullopt;
}

// If the lane reuses the entry meanwhile, the payload is garbage; but then the receiver has finished the step, and
// never reads the message.
void HostControl::retransmit(const RequestHeader& request, Bytes bitmap, const StepDescriptor& descriptor) {
  const MessageKey& key = request.key;
  const auto sender = static_cast<int>(key.sender);
  const plan::Topology topology = segment_.get_topology();
  const std::vector<LaneView> lanes = segment_.list_lanes(sender);
  const EntryControl& entry = lanes[plan::kNetworkLane].entries[key.entry];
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

  std::vector<Bytes> values;
  collect_values(program, *instruction, lanes, static_cast<int>(key.entry), descriptor.stride, descriptor.value_bytes,
                 values);
  writer_.write(segment_.get_endpoint_address(instruction->peer),
                {.kind = DatagramKind::kRetransmission, .key = key, .application_ns = entry.application_ns.load()},
                values, {request.first_fragment, bitmap});
  network_.flush();
}

}  // namespace rankscan::protocol
