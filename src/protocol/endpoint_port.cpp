#include "protocol/endpoint_port.hpp"

#include <algorithm>
#include <array>
#include <cstring>

namespace rankscan::protocol {
namespace {

// The instructions from the run's position on that have the same opcode and round.
std::span<const plan::Instruction> get_batch(const StepRun& run) {
  const auto rest = std::span(run.get_program().instructions).subspan(run.instruction_index);
  return {rest.begin(), std::ranges::find_if(rest, [&](const plan::Instruction& instruction) {
            return instruction.opcode != rest.front().opcode || instruction.round != rest.front().round;
          })};
}

}  // namespace

void collect_values(std::span<const plan::ValueRef> values, std::span<const LaneView> lanes, int entry,
                    std::uint64_t stride, plan::Extent extent, std::vector<Bytes>& parts) {
  parts.clear();
  for (const auto& value : values)
    parts.emplace_back(lanes[value.lane].get_slot(entry, value.slot, stride) + extent.offset, extent.byte_count);
}

EndpointPort::EndpointPort(const SharedRegion& region, int endpoint, std::span<const LaneView> lanes,
                           Platform& platform, Network& network, Statistics& statistics)
    : region_(region),
      endpoint_(endpoint),
      lanes_(lanes),
      platform_(platform),
      observer_(platform.get_observer()),
      network_(network),
      statistics_(statistics),
      mailbox_(region.get_mailbox_memory(endpoint), region.get_settings(), endpoint),
      writer_(network, region.get_settings()) {}

MessageKey EndpointPort::make_key(const StepRun& run, const plan::Instruction& instruction) const {
  const bool is_send = instruction.opcode == plan::Opcode::kSend;
  return {.step = run.step,
          .hash = run.cached->hash,
          .sender = static_cast<std::uint32_t>(is_send ? endpoint_ : instruction.peer),
          .receiver = static_cast<std::uint32_t>(is_send ? instruction.peer : endpoint_),
          .round = static_cast<std::uint32_t>(instruction.round),
          .entry = static_cast<std::uint32_t>(run.entry)};
}

void EndpointPort::count_message(StepRun& run, const plan::Instruction& instruction) {
  if (observer_ != nullptr) observer_->on_message(run.step, instruction.round);
  if (const auto round_count = static_cast<std::uint32_t>(instruction.round + 1); round_count > run.round_count) {
    run.round_count = round_count;
    run.round_send_count = 0;
    run.round_receive_count = 0;
  }
  std::uint32_t& port_count =
      instruction.opcode == plan::Opcode::kSend ? run.round_send_count : run.round_receive_count;
  statistics_.max_ports = std::max<std::uint64_t>(statistics_.max_ports, ++port_count);
}

void EndpointPort::write_message(const StepRun& run, const plan::Instruction& instruction,
                                 std::uint16_t redundant_step_count) {
  collect_values(get_message_values(run.get_program(), instruction), lanes_, run.entry, run.cached->stride,
                 run.get_extent(instruction), values_);
  writer_.write(region_.get_endpoint_address(instruction.peer),
                {.redundant_step_count = redundant_step_count,
                 .hop_count = run.hop_count + 1,
                 .key = make_key(run, instruction),
                 .application_ns = run.application_ns},
                values_);
}

void EndpointPort::send_batch(StepRun& run) {
  const std::span<const plan::Instruction> batch = get_batch(run);
  // A pipeline is limited by bandwidth, and its losses come from congestion, which duplicates would worsen.
  const std::uint16_t redundant_step_count =
      run.cached->plan.is_pipelined ? 0 : mailbox_.get_loss_estimator().get_redundant_step_count(run.step);
  for (const plan::Instruction& instruction : batch) {
    write_message(run, instruction, redundant_step_count);
    count_message(run, instruction);
    ++statistics_.messages;
    statistics_.bytes += instruction.value_count * run.get_extent(instruction).byte_count;
  }
  if (redundant_step_count != 0) {
    for (const plan::Instruction& instruction : batch) write_message(run, instruction, redundant_step_count);
  }
  network_.flush();
  run.instruction_index += static_cast<std::uint32_t>(batch.size());
  EntryControl& entry = lanes_[plan::kNetworkLane].entries[run.entry];
  entry.application_ns.store(run.application_ns, std::memory_order_relaxed);
  entry.sent_instruction_count.store(run.instruction_index, std::memory_order_release);
}

WaitReason EndpointPort::receive(StepRun& run, const plan::Instruction& instruction) {
  const ReceivedMessage* message = mailbox_.find(make_key(run, instruction));
  const plan::Extent extent = run.get_extent(instruction);
  if (message == nullptr || message->missing_fragment_count != 0 ||
      message->message_bytes != instruction.value_count * extent.byte_count) {
    return WaitReason::kMessage;
  }
  run.delivery_time = message->delivery_time;
  if (run.delivery_time != 0 && platform_.get_time() < run.delivery_time) return WaitReason::kDelivery;

  const std::byte* payload = mailbox_.get_payload(*message).data();
  for (int index = 0; index < instruction.value_count; ++index) {
    const plan::ValueRef& value = run.get_program().message_values[instruction.first_value + index];
    std::memcpy(lanes_[value.lane].get_slot(run.entry, value.slot, run.cached->stride) + extent.offset,
                payload + index * extent.byte_count, extent.byte_count);
  }
  run.hop_count = std::max(run.hop_count, message->hop_count);
  run.application_ns = std::min(run.application_ns, message->application_ns);
  count_message(run, instruction);
  return WaitReason::kNone;
}

bool EndpointPort::drain_socket() {
  bool has_new_fragment = false;
  while (const auto datagram = network_.receive()) has_new_fragment |= mailbox_.store(*datagram);
  return has_new_fragment;
}

bool EndpointPort::has_gap(const StepRun& run, const MessageKey& key) const {
  if (const ReceivedMessage* message = mailbox_.find(key)) return message->missing_fragment_count != 0;
  return run.cached->plan.is_pipelined && mailbox_.has_later_message(key);
}

bool EndpointPort::has_gap(const StepRun& run) const {
  return std::ranges::any_of(
      get_batch(run), [&](const plan::Instruction& instruction) { return has_gap(run, make_key(run, instruction)); });
}

void EndpointPort::request_missing_messages(const StepRun& run, bool is_limited_to_gaps) {
  const std::size_t max_bitmap_bytes = region_.get_settings().max_datagram_bytes - sizeof(RequestHeader);
  for (const plan::Instruction& instruction : get_batch(run)) {
    const MessageKey key = make_key(run, instruction);
    const ReceivedMessage* message = mailbox_.find(key);
    if (message != nullptr && message->missing_fragment_count == 0) continue;
    if (is_limited_to_gaps && !has_gap(run, key)) continue;
    const FragmentSet received =
        message == nullptr ? FragmentSet{} : mailbox_.get_received_fragments(*message, max_bitmap_bytes);
    const RequestHeader header{
        .first_fragment = received.first_fragment, .key = key, .signature = run.cached->signature};
    const int host = region_.get_topology().endpoints[instruction.peer].host;
    const std::array parts{get_header_bytes(header), received.bitmap};
    network_.send(region_.get_agent_address(host), parts);
    ++statistics_.retransmission_requests;
  }
  network_.flush();
}

}  // namespace rankscan::protocol
