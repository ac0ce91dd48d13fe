#include "protocol/engine/messenger.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/job_scale.hpp"

namespace rankscan::protocol {
namespace {

// The instructions from the run's position on that have the same opcode and round.
std::span<const plan::Instruction> get_round_instructions(const ExecutionState& run) {
  const auto rest = std::span(run.get_routine().instructions).subspan(run.instruction_index);
  return {rest.begin(), std::ranges::find_if(rest, [&](const plan::Instruction& instruction) {
            return instruction.opcode != rest.front().opcode || instruction.round != rest.front().round;
          })};
}

// Returns nullopt unless the encoding is shorter than the values, by which the receiver recognises it.
std::optional<Bytes> encode_values(const ElementFormat& format, std::span<const Bytes> values,
                                   std::size_t element_count, std::span<std::byte> output) {
  std::size_t length = 0;
  for (const Bytes value : values) {
    if (output.size() - length < value.size()) return std::nullopt;
    const std::size_t value_length = format.encode_elements(value.data(), element_count, output.data() + length);
    if (value_length >= value.size()) return std::nullopt;
    length += value_length;
  }
  return output.first(length);
}

}  // namespace

void collect_values(std::span<const plan::ValueRef> values, std::span<const LaneView> lanes, int entry,
                    std::uint64_t stride, plan::Extent extent, std::vector<Bytes>& parts) {
  parts.clear();
  for (const auto& value : values)
    parts.emplace_back(lanes[value.lane].get_slot(entry, value.slot, stride) + extent.offset, extent.byte_count);
}

Messenger::Messenger(const SharedRegion& region, int endpoint, std::span<const LaneView> lanes, Platform& platform,
                     Network& network, Statistics& statistics)
    : region_(region),
      endpoint_(endpoint),
      lanes_(lanes),
      platform_(platform),
      observer_(platform.get_observer()),
      network_(network),
      statistics_(statistics),
      writer_(network),
      receiver_(region, network, DatagramKind::kRequest, endpoint, region.get_mailbox_memory(endpoint)) {}

MessageKey Messenger::make_key(const ExecutionState& run, const plan::Instruction& instruction) const {
  const bool is_send = instruction.opcode == plan::Opcode::kSend;
  return {.execution = run.execution,
          .hash = run.get_hash(),
          .sender = static_cast<std::uint32_t>(is_send ? endpoint_ : instruction.peer),
          .receiver = static_cast<std::uint32_t>(is_send ? instruction.peer : endpoint_),
          .round = static_cast<std::uint32_t>(instruction.round),
          .entry = static_cast<std::uint32_t>(run.entry)};
}

void Messenger::count_message(ExecutionState& run, const plan::Instruction& instruction) {
  if (observer_ != nullptr) observer_->on_message(run.execution, instruction.round);
  if (const auto round_count = static_cast<std::uint32_t>(instruction.round + 1); round_count > run.round_count) {
    run.round_count = round_count;
    run.round_send_count = 0;
    run.round_receive_count = 0;
  }
  std::uint32_t& message_count =
      instruction.opcode == plan::Opcode::kSend ? run.round_send_count : run.round_receive_count;
  statistics_.max_ports = std::max<std::uint64_t>(statistics_.max_ports, ++message_count);
}

MessageOutbox Messenger::get_outbox(const ExecutionState& run) const {
  return {region_.get_outbox(endpoint_, run.entry), run.execution};
}

void Messenger::encode_messages(const ExecutionState& run, std::span<const plan::Instruction> instructions) {
  const plan::LaneRoutine& routine = run.get_routine();
  MessageOutbox outbox = get_outbox(run);
  const plan::Instruction* previous = nullptr;
  std::optional<Bytes> encoding;
  for (const plan::Instruction& instruction : instructions) {
    const std::span<std::byte> output = outbox.get_free_bytes();
    if (output.empty()) return;
    const std::span<const plan::ValueRef> values = get_message_values(routine, instruction);
    // A butterfly sends the same values to all peers of a round.
    if (previous == nullptr || previous->slices != instruction.slices ||
        !std::ranges::equal(values, get_message_values(routine, *previous))) {
      const plan::Extent extent = run.get_extent(instruction);
      collect_values(values, lanes_, run.entry, run.cached->stride, extent, message_.values);
      encoding = encode_values(*run.format, message_.values, extent.element_count, output);
    }
    if (encoding) outbox.add_message(get_instruction_index(routine, instruction), *encoding);
    previous = &instruction;
  }
}

Messenger::EagerBurst Messenger::load_message(const ExecutionState& run, const plan::Instruction& instruction,
                                              std::size_t round_send_count, std::uint32_t send_limit) {
  message_.destination = region_.get_endpoint_address(instruction.peer);
  message_.header.key = make_key(run, instruction);
  if (is_exchange(run.cached->plan.collective)) {
    get_segment(run).collect_message(instruction.round, instruction.peer, message_.values);
  } else {
    collect_values(get_message_values(run.get_routine(), instruction), lanes_, run.entry, run.cached->stride,
                   run.get_extent(instruction), message_.values);
  }
  if (run.format != nullptr) {
    const auto encoding = get_outbox(run).find_message(get_instruction_index(run.get_routine(), instruction));
    if (encoding) message_.values.assign(1, *encoding);
  }
  const std::uint32_t message_bytes = message_.get_byte_count();

  // The messages that can be in flight together share the limits of both links.
  const int overlapping_round_count = is_exchange(run.cached->plan.collective) ? 1 : 4;
  const int execution_count = std::max<int>(run.cached->plan.pipeline_depth, run.cached->signature.batch_concurrency);
  const std::size_t message_count =
      round_send_count * (execution_count > 1 ? execution_count * overlapping_round_count : 1);
  const PathLimits path = region_.get_path_limits(instruction.peer).load(std::memory_order_relaxed);
  const std::uint64_t limit_bytes = std::min(path.credit_bytes, send_limit);
  const auto share_bytes = static_cast<std::uint32_t>(std::max(limit_bytes / message_count, kMinEagerBytes));
  const std::uint32_t capacity = get_fragment_capacity(path.datagram_bytes);
  return {.byte_count = message_bytes <= share_bytes ? message_bytes : share_bytes / capacity * capacity,
          .datagram_bytes = path.datagram_bytes,
          // Overlapping executions are limited by bandwidth, and hide the round trip of a repair.
          .can_repeat = message_bytes <= std::min(kMaxShortMessageBytes, share_bytes / 2) && execution_count <= 1};
}

void Messenger::send_round(ExecutionState& run) {
  const std::span<const plan::Instruction> instructions = get_round_instructions(run);
  if (run.format != nullptr) encode_messages(run, instructions);
  run.instruction_index += static_cast<std::uint32_t>(instructions.size());
  EntryControl& entry = lanes_[plan::kNetworkLane].entries[run.entry];
  entry.application_ns.store(run.application_ns, std::memory_order_relaxed);
  entry.ready_instruction_count.store(run.instruction_index, std::memory_order_release);

  // Behind a long queue in this host, eager bytes would arrive no earlier. The agent sends them as the queue drains.
  constexpr std::uint32_t kLongHostQueueBytes = 1U << 18U;
  const bool is_host_queue_long =
      run.value_bytes > kMaxShortMessageBytes && network_.get_queued_bytes() > kLongHostQueueBytes;
  const std::uint32_t send_limit = is_host_queue_long ? 0 : region_.get_send_limit().load(std::memory_order_relaxed);
  FragmentHeader& header = message_.header;
  header = {.redundancy_duration = receiver_.get_loss_estimator().get_redundancy_duration(run.execution),
            .hop_count = static_cast<std::uint16_t>(std::min<std::uint32_t>(run.hop_count + 1, UINT16_MAX)),
            .application_ns = run.application_ns,
            .sequence = sent_message_count_};
  for (const plan::Instruction& instruction : instructions) {
    const EagerBurst burst = load_message(run, instruction, instructions.size(), send_limit);
    ++header.sequence;
    header.burst_end = burst.byte_count;
    writer_.write_range(message_, {0, burst.byte_count}, burst.datagram_bytes);
    count_message(run, instruction);
    ++statistics_.messages;
    statistics_.bytes += message_.get_byte_count();
  }
  if (header.redundancy_duration != 0) {
    network_.flush();  // Within one batch of segmentation offload, a datagram and its copy are lost together.
    header.sequence = sent_message_count_;
    for (const plan::Instruction& instruction : instructions) {
      const EagerBurst burst = load_message(run, instruction, instructions.size(), send_limit);
      ++header.sequence;
      header.burst_end = burst.byte_count;
      writer_.write_range(message_, {burst.can_repeat ? 0 : burst.byte_count, burst.byte_count}, burst.datagram_bytes);
    }
  }
  sent_message_count_ = header.sequence;
  network_.flush();
  entry.sent_instruction_count.store(run.instruction_index, std::memory_order_release);
}

void Messenger::post_receives(ExecutionState& run) {
  run.are_receives_posted = true;
  const plan::LaneRoutine& routine = run.get_routine();
  for (const plan::Instruction& instruction : std::span(routine.instructions).subspan(run.instruction_index)) {
    if (instruction.opcode != plan::Opcode::kReceive || instruction.value_count == 0) continue;
    const plan::Extent extent = run.get_extent(instruction);
    posted_parts_.clear();
    for (const plan::ValueRef& value : get_message_values(routine, instruction)) {
      posted_parts_.push_back(get_received_value(run, value) + extent.offset);
    }
    receiver_.get_mailbox().post_receive(make_key(run, instruction), posted_parts_, extent.byte_count);
  }
}

WaitReason Messenger::receive(ExecutionState& run, const plan::Instruction& instruction) {
  if (run.is_long && !run.are_receives_posted) post_receives(run);
  const ReceivedMessage* message = receiver_.get_mailbox().find(make_key(run, instruction));
  const plan::Extent extent = run.get_extent(instruction);
  if (message == nullptr || !message->content.is_complete()) return WaitReason::kMessage;
  Bytes payload = message->content.get_bytes();
  const bool is_encoded = payload.size() != instruction.value_count * extent.byte_count;
  const bool has_pieces = is_exchange(run.cached->plan.collective);
  if (is_encoded && run.format == nullptr && !has_pieces) return WaitReason::kMessage;
  run.delivery_time = message->delivery_time;
  if (run.delivery_time != 0 && platform_.get_time() < run.delivery_time) return WaitReason::kDelivery;

  if (has_pieces && !get_segment(run).route_message(instruction.round, payload)) return WaitReason::kMessage;
  for (const plan::ValueRef& value : get_message_values(run.get_routine(), instruction)) {
    if (message->content.is_redirected()) break;
    std::byte* const elements = get_received_value(run, value) + extent.offset;
    if (is_encoded) {
      payload = payload.subspan(run.format->decode_elements(payload, extent.element_count, elements));
    } else {
      std::memcpy(elements, payload.data(), extent.byte_count);
      payload = payload.subspan(extent.byte_count);
    }
  }
  run.hop_count = std::max(run.hop_count, message->hop_count);
  run.application_ns = std::min(run.application_ns, message->application_ns);
  count_message(run, instruction);
  return WaitReason::kNone;
}

bool Messenger::drain_socket() {
  std::optional<Datagram> datagram = network_.receive();
  if (!datagram) return false;
  const Nanoseconds now = platform_.get_time();
  bool has_new_fragment = false;
  for (; datagram; datagram = network_.receive()) has_new_fragment |= receiver_.store_datagram(now, *datagram);
  // The rank may now return to the application, and senders wait for the acknowledgements.
  send_requests(now);
  return has_new_fragment;
}

Nanoseconds Messenger::send_requests(Nanoseconds now) {
  const Nanoseconds next_time = receiver_.run_timers(now);
  statistics_.retransmission_requests += receiver_.take_retransmission_count();
  return next_time;
}

void Messenger::probe_after_silence(Nanoseconds now, std::span<const ExecutionState* const> waiting_runs) {
  LossEstimator& estimator = receiver_.get_loss_estimator();
  if (silence_timer_.get_deadline() == kNever) {
    const ExecutionState& oldest = *waiting_runs.front();
    // In a large job some host is late in most calls, and all others probe meanwhile.
    constexpr Nanoseconds kMaxProbeIntervalNs = 400'000'000;
    silence_timer_ = {
        estimator.get_request_delay(oldest.execution, waiting_runs.size() * oldest.value_bytes),
        scale_duration(LossEstimator::kMaxRequestInterval, kMaxProbeIntervalNs, region_.get_settings().host_count)};
    silence_timer_.restart_after_interval(now);
    has_probed_ = false;
  }
  if (!silence_timer_.consume_expiry(now)) return;
  if (!std::exchange(has_probed_, true)) estimator.record_request();
  // In an exchange all endpoints can wait for all others, and their probes would keep the late ones from running. The
  // first missing messages suffice for progress, after which the next ones are probed.
  constexpr int kMinExchangeProbeCount = 16;
  constexpr int kMaxExchangeProbeRounds = 32;
  int probe_count =
      is_exchange(waiting_runs.front()->cached->plan.collective)
          ? std::max(kMinExchangeProbeCount, region_.get_topology().get_endpoint_count() / kMaxExchangeProbeRounds)
          : INT32_MAX;
  for (const ExecutionState* run : waiting_runs) {
    for (const plan::Instruction& instruction : get_round_instructions(*run)) {
      const MessageKey key = make_key(*run, instruction);
      const ReceivedMessage* message = receiver_.get_mailbox().find(key);
      if (message != nullptr && message->content.is_complete()) continue;
      receiver_.queue_probe(key, run->get_signature());
      if (--probe_count == 0) return;
    }
  }
}

// The sender of a message that a later execution has overtaken is probably not late.
void Messenger::probe_overtaken_messages(std::span<const ExecutionState* const> waiting_runs) {
  const Mailbox& mailbox = receiver_.get_mailbox();
  std::erase_if(overtaken_keys_,
                [&](const MessageKey& key) { return key.execution < waiting_runs.front()->execution; });
  for (const ExecutionState* run : waiting_runs) {
    for (const plan::Instruction& instruction : get_round_instructions(*run)) {
      const MessageKey key = make_key(*run, instruction);
      if (mailbox.find(key) != nullptr || !mailbox.has_later_message(key) ||
          std::ranges::count(overtaken_keys_, key) != 0)
        continue;
      overtaken_keys_.push_back(key);
      receiver_.queue_probe(key, run->get_signature());
    }
  }
}

Nanoseconds Messenger::run_timers(Nanoseconds now, std::span<const ExecutionState* const> waiting_runs) {
  if (waiting_runs.empty()) {
    silence_timer_.stop();
    return kNever;
  }
  probe_after_silence(now, waiting_runs);
  if (waiting_runs.back()->depth > 1) probe_overtaken_messages(waiting_runs);
  return std::min(silence_timer_.get_deadline(), send_requests(now));
}

}  // namespace rankscan::protocol
