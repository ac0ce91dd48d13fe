#include "protocol/lane_executor.hpp"

#include <algorithm>
#include <cstring>

namespace rankscan::protocol {
namespace {

constexpr std::uint64_t kSignalCountMask = 0xFF;
static_assert(plan::kMaxSignalCount <= kSignalCountMask);

// Differs between the steps of one call signature, and, except with probability 2^-56, between signatures.
std::uint64_t get_tag(const StepRun& run) { return (run.cached->hash + run.step) << 8U; }

int find_lane(const plan::Topology& topology, int rank) {
  return topology.endpoints[topology.find_endpoint(rank)].find_lane(rank);
}

void raise_maximum(std::uint64_t& maximum, std::uint64_t value) { maximum = std::max(maximum, value); }

}  // namespace

LaneExecutor::LaneExecutor(const Segment& segment, int rank, Platform& platform, Network& network,
                           Statistics& statistics)
    : rank_(rank),
      platform_(platform),
      observer_(platform.get_observer()),
      statistics_(statistics),
      lanes_(segment.list_lanes(segment.get_topology().find_endpoint(rank))),
      lane_(lanes_[find_lane(segment.get_topology(), rank)]),
      port_(segment, segment.get_topology().find_endpoint(rank), lanes_, platform, network, statistics) {}

void LaneExecutor::advance(StepRun& run, Step cut) {
  if (!run.is_started) start(run);
  const std::vector<plan::Instruction>& instructions = run.get_program().instructions;
  const std::uint32_t previous_signal_count = run.signal_count;
  run.wait_reason = WaitReason::kNone;
  while (run.instruction_index < instructions.size()) {
    const plan::Instruction& instruction = instructions[run.instruction_index];
    if (instruction.opcode == plan::Opcode::kSend) {
      port_.send_batch(run);
      continue;
    }
    run.wait_reason = execute(run, instruction, cut);
    if (run.wait_reason != WaitReason::kNone) break;
    ++run.instruction_index;
  }
  if (run.signal_count != previous_signal_count) {
    // signal() omits the store-load fence, so it can miss a lane that was just going to sleep. The fence is here,
    // where the lane has nothing else to do.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    lane_.control->signalled.notify(platform_);
  }
  if (run.wait_reason == WaitReason::kNone) finish(run);
}

void LaneExecutor::start(StepRun& run) {
  const CachedPlan& cached = *run.cached;
  EntryControl& entry = lane_.entries[run.entry];
  const std::uint64_t descriptor_key = cached.hash + (run.value_bytes << 16U) + run.variant;
  if (entry.descriptor_key != descriptor_key) {
    entry.started_step.exchange(0);
    lane_.descriptors[run.entry] = {cached.hash, cached.signature, cached.plan,
                                    run.variant, run.value_bytes,  cached.stride};
    entry.descriptor_key = descriptor_key;
  }
  entry.sent_instruction_count.store(0, std::memory_order_relaxed);
  entry.started_step.store(run.step, std::memory_order_release);
  lane_.control->leader_end.store(rank_ + 1, std::memory_order_relaxed);
  // Fixed before the first signal, so that the minimum over all lanes is the same wherever the step ends.
  run.application_ns = cached.measured_application_ns;
  run.is_started = true;
}

WaitReason LaneExecutor::execute(StepRun& run, const plan::Instruction& instruction, Step cut) {
  switch (instruction.opcode) {
    case plan::Opcode::kCombine:
      if (run.element_count != 0) combine(run, instruction);
      break;
    case plan::Opcode::kCopy:
      std::memcpy(get_value(run, instruction.result), get_value(run, instruction.lower), run.value_bytes);
      break;
    case plan::Opcode::kSignal:
      signal(run);
      break;
    case plan::Opcode::kAwait:
      return await(run, instruction);
    case plan::Opcode::kReceive:
      return port_.receive(run, instruction);
    case plan::Opcode::kPrepare:
      return prepare(run.step, cut);
    case plan::Opcode::kSend:
      break;  // advance() sends in batches.
  }
  return WaitReason::kNone;
}

void LaneExecutor::combine(StepRun& run, const plan::Instruction& instruction) {
  CachedPlan& cached = *run.cached;
  const bool is_timed = cached.is_calibrating || observer_ != nullptr;
  const Nanoseconds start_time = is_timed ? platform_.get_time() : 0;
  run.operation->apply(run.operation->context, get_value(run, instruction.lower), get_value(run, instruction.upper),
                       get_value(run, instruction.result), run.element_count);
  ++run.application_count;
  if (!is_timed) return;
  const Nanoseconds end_time = platform_.get_time();
  if (observer_ != nullptr) observer_->on_application(start_time, end_time);
  if (cached.is_calibrating) {
    const Nanoseconds duration = std::min<Nanoseconds>(end_time - start_time, kUnknownCost - 1);
    cached.measured_application_ns = std::min(cached.measured_application_ns, static_cast<std::uint32_t>(duration));
  }
}

void LaneExecutor::signal(StepRun& run) {
  EntryControl& entry = lane_.entries[run.entry];
  entry.application_ns.store(run.application_ns, std::memory_order_relaxed);
  entry.round_count.store(run.round_count, std::memory_order_relaxed);
  entry.progress.store(get_tag(run) + ++run.signal_count, std::memory_order_release);
  lane_.control->signalled.notify(platform_);
}

WaitReason LaneExecutor::await(StepRun& run, const plan::Instruction& instruction) const {
  const EntryControl& entry = lanes_[instruction.peer].entries[run.entry];
  const std::uint64_t signal_count = entry.progress.load() - get_tag(run);
  if (signal_count > kSignalCountMask || signal_count < static_cast<std::uint64_t>(instruction.signal_count)) {
    return WaitReason::kSignal;
  }
  run.application_ns = std::min(run.application_ns, entry.application_ns.load(std::memory_order_relaxed));
  run.round_count = std::max(run.round_count, entry.round_count.load(std::memory_order_relaxed));
  return WaitReason::kNone;
}

// A success anywhere depends on this update in every lane, so it is covered by the prepared steps that the agents
// read when they freeze.
WaitReason LaneExecutor::prepare(Step step, Step cut) const {
  std::atomic<std::uint64_t>& state = lane_.control->state;
  std::uint64_t expected = state.load(std::memory_order_relaxed);
  do {
    if ((expected & LaneControl::kFrozen) != 0 && step > cut) return WaitReason::kLeader;
  } while (!state.compare_exchange_weak(expected, (expected & ~LaneControl::kStepMask) | step));
  return WaitReason::kNone;
}

void LaneExecutor::finish(const StepRun& run) {
  statistics_.applications += run.application_count;
  raise_maximum(statistics_.max_applications, run.application_count);
  raise_maximum(statistics_.max_hops, run.hop_count);
  raise_maximum(statistics_.max_shared_memory_steps, run.signal_count);
  lane_.control->leader_end.store(0, std::memory_order_relaxed);
  if (lane_.rank_count == 1) return;
  EntryControl& entry = lane_.entries[run.entry];
  entry.final_application_ns = run.application_ns;
  entry.final_round_count = run.round_count;
  entry.finished_step.store(run.step);
  lane_.control->finished.notify(platform_);
}

WakeWord& LaneExecutor::get_signal_word(const StepRun& run) const { return get_awaited_lane(run).control->signalled; }

std::optional<Cause> LaneExecutor::find_mismatch(const StepRun& run) const {
  const LaneView& other = get_awaited_lane(run);
  const auto descriptor = other.read_descriptor(run.entry, run.step);
  if (!descriptor || descriptor->hash == run.cached->hash) return std::nullopt;
  return describe_mismatch(run.step, rank_, run.cached->signature, other.first_rank, descriptor->signature);
}

}  // namespace rankscan::protocol
