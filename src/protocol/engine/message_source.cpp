#include "protocol/engine/message_source.hpp"

#include <algorithm>
#include <utility>

#include "base/field_codec.hpp"
#include "plan/all_gather.hpp"
#include "protocol/engine/messenger.hpp"

namespace rankscan::protocol {
namespace {

std::optional<Cause> find_mismatch(const LaneView& sender, int receiver_rank, const Grant& grant) {
  if (!grant.signature) return std::nullopt;
  const auto descriptor = sender.find_descriptor(grant.key.execution);
  if (!descriptor || descriptor->hash == grant.key.hash) return std::nullopt;
  return describe_mismatch(grant.key.execution, sender.first_rank, descriptor->signature, receiver_rank,
                           *grant.signature);
}

}  // namespace

bool MessageSource::is_well_formed(const TransferRequest& request) const {
  const int endpoint_count = region_.get_topology().get_endpoint_count();
  const bool is_repair = request.kind == DatagramKind::kRepairRequest;
  return (is_repair || request.kind == DatagramKind::kRequest) && endpoint_count > 1 &&
         std::cmp_less(request.sender, endpoint_count) && region_.is_local(static_cast<int>(request.sender)) &&
         std::cmp_less(request.receiver, is_repair ? region_.get_settings().host_count : endpoint_count) &&
         std::ranges::all_of(request.grants, [&](const Grant& grant) {
           const MessageKey& key = grant.key;
           return key.sender == request.sender && key.receiver == request.receiver && key.entry < kEntryCount;
         });
}

std::optional<Cause> MessageSource::on_datagram(Nanoseconds now, Bytes datagram) {
  const std::optional<TransferRequest> request = decode_fields<TransferRequest>(datagram);
  if (!request || !is_well_formed(*request)) return std::nullopt;
  const bool is_repair = request->kind == DatagramKind::kRepairRequest;
  const auto receiver = static_cast<int>(request->receiver);
  const Address& destination = is_repair ? region_.get_agent_address(receiver) : region_.get_endpoint_address(receiver);
  server_.apply_feedback(now, *request, destination);

  std::optional<Cause> cause;
  const LaneView lane = region_.get_lane(static_cast<int>(request->sender), plan::kNetworkLane);
  for (const Grant& grant : request->grants) {
    const MessageKey& key = grant.key;
    if (!is_repair) requested_execution_ = std::max(requested_execution_, key.execution);
    const auto descriptor = lane.read_descriptor(static_cast<int>(key.entry), key.execution);
    std::optional<OutboundMessage> message;
    if (is_repair) {
      message = find_endpoint_inputs(key.execution);
    } else if (descriptor && descriptor->hash == key.hash) {
      message = find_sent_message(grant, *descriptor);
    } else if (!cause) {
      cause = find_mismatch(lane, region_.get_topology().endpoints[receiver].first_rank, grant);
    }
    if (!message) continue;
    if (grant.signature && !cause && region_.is_supervised() &&
        lost_answers_.record_answer(now, key, kDefaultDeadlineNs)) {
      cause = {.code = StatusCode::kTimeout};
    }
    message->destination = destination;
    server_.queue_answer(*request, grant, std::move(*message));
  }
  return cause;
}

const plan::LaneRoutine& MessageSource::find_routine(int endpoint, const ExecutionDescriptor& descriptor) {
  constexpr std::size_t kMaxRoutineCount = 256;
  const std::tuple key(endpoint, descriptor.hash, descriptor.variant);
  if (const auto found = routines_.find(key); found != routines_.end()) return found->second;
  if (routines_.size() == kMaxRoutineCount) routines_.clear();
  return routines_[key] = plan::build_lane_routine(region_.get_topology(descriptor.signature.batch_scope),
                                                   descriptor.plan, descriptor.variant, endpoint, plan::kNetworkLane);
}

// If the lane reuses the entry before the bytes are sent, they are garbage; but then the receiver has finished the
// execution, and never reads them.
std::optional<OutboundMessage> MessageSource::find_sent_message(const Grant& grant,
                                                                const ExecutionDescriptor& descriptor) {
  const MessageKey& key = grant.key;
  const auto sender = static_cast<int>(key.sender);
  const EntryControl& entry = region_.get_lane(sender, plan::kNetworkLane).entries[key.entry];
  // The answer to a probe must not overtake the leader's datagrams.
  const std::size_t sent_count =
      (grant.range.is_empty() ? entry.sent_instruction_count : entry.ready_instruction_count).load();
  if (sent_count == 0) return std::nullopt;

  const plan::LaneRoutine& routine = find_routine(sender, descriptor);
  const auto sent = std::span(routine.instructions).first(std::min(sent_count, routine.instructions.size()));
  const auto instruction = std::ranges::find_if(sent, [&](const plan::Instruction& candidate) {
    return candidate.opcode == plan::Opcode::kSend && std::cmp_equal(candidate.peer, key.receiver) &&
           std::cmp_equal(candidate.round, key.round);
  });
  if (instruction == sent.end()) return std::nullopt;
  OutboundMessage message =
      make_message(sender, static_cast<int>(key.entry), descriptor.stride, get_message_values(routine, *instruction),
                   descriptor.get_extent(*instruction));
  if (is_exchange(descriptor.plan.collective)) {
    const std::vector<LaneView> lanes = region_.list_lanes(sender);
    const SegmentView segment(region_, descriptor.plan, sender, lanes, static_cast<int>(key.entry), descriptor.stride);
    segment.collect_message(instruction->round, instruction->peer, message.values);
  } else if (descriptor.signature.has_format) {
    const MessageOutbox outbox(region_.get_outbox(sender, static_cast<int>(key.entry)), key.execution);
    const auto encoding = outbox.find_message(get_instruction_index(routine, *instruction));
    if (encoding) message.values.assign(1, *encoding);
  }
  return message;
}

std::optional<OutboundMessage> MessageSource::find_endpoint_inputs(ExecutionIndex execution) const {
  if (execution != committed_execution_ || execution == 0) return std::nullopt;
  const LaneView lane = region_.get_lane(committed_endpoint_, plan::kNetworkLane);
  for (int entry = 0; entry < kEntryCount; ++entry) {
    if (const auto descriptor = lane.read_descriptor(entry, execution)) {
      return make_message(committed_endpoint_, entry, descriptor->stride,
                          plan::locate_gathered_values(region_.get_topology(), descriptor->plan, committed_endpoint_),
                          descriptor->get_extent({}));
    }
  }
  return std::nullopt;
}

OutboundMessage MessageSource::make_message(int endpoint, int entry, std::uint64_t stride,
                                            std::span<const plan::ValueRef> values, plan::Extent extent) const {
  const std::vector<LaneView> lanes = region_.list_lanes(endpoint);
  OutboundMessage message{.header = {.application_ns = lanes[plan::kNetworkLane].entries[entry].application_ns.load()}};
  collect_values(values, lanes, entry, stride, extent, message.values);
  return message;
}

}  // namespace rankscan::protocol
