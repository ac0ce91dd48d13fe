#include "protocol/engine/lane_executor.hpp"

#include <algorithm>
#include <cstring>

#include "base/assert.hpp"
#include "protocol/shared_region/working_set.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint64_t kSignalCountMask = 0xFF;
static_assert(plan::kMaxSignalCount <= kSignalCountMask);

// Differs between the executions of one call signature, and, except with probability 2^-56, between signatures.
std::uint64_t get_tag(const ExecutionState& run) { return (run.get_hash() + run.execution) << 8U; }

int find_lane(const plan::Topology& topology, int rank) {
  return topology.endpoints[topology.find_endpoint(rank)].find_lane(rank);
}

void raise_maximum(std::uint64_t& maximum, std::uint64_t value) { maximum = std::max(maximum, value); }

// The applications of a search must not make the call of a correct operator time out.
bool can_afford_search(const CachedPlan& cached) {
  constexpr std::uint32_t kMaxApplicationNs = 1'000'000;
  return cached.measured_application_ns == kUnknownCost || cached.measured_application_ns <= kMaxApplicationNs;
}

}  // namespace

LaneExecutor::LaneExecutor(const SharedRegion& region, int rank, Platform& platform, Network& network,
                           Statistics& statistics)
    : rank_(rank),
      platform_(platform),
      observer_(platform.get_observer()),
      statistics_(statistics),
      lanes_(region.list_lanes(region.get_topology().find_endpoint(rank))),
      lane_(lanes_[find_lane(region.get_topology(), rank)]),
      messenger_(region, region.get_topology().find_endpoint(rank), lanes_, platform, network, statistics),
      waker_(region, platform, network) {}

void LaneExecutor::advance(ExecutionState& run, ExecutionIndex commit_index) {
  if (!run.is_started) start(run);
  const std::vector<plan::Instruction>& instructions = run.get_routine().instructions;
  const std::uint32_t previous_signal_count = run.signal_count;
  run.wait_reason = WaitReason::kNone;
  RoundingDetector rounding;
  while (run.wait_reason == WaitReason::kNone && run.instruction_index < instructions.size()) {
    run.wait_reason = execute(run, instructions[run.instruction_index], commit_index, rounding);
  }
  if (run.signal_count != previous_signal_count) {
    // signal() omits the store-load fence, so it can miss a lane that was just going to sleep. The fence is here,
    // where the lane has nothing else to do.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    lane_.control->signalled.notify(platform_);
    if (run.is_led()) waker_.wake_subscribers(lane_, lanes_);
  }
  if (run.wait_reason == WaitReason::kNone) finish(run);
}

void LaneExecutor::start(ExecutionState& run) {
  const CachedPlan& cached = *run.cached;
  EntryControl& entry = lane_.entries[run.entry];
  RANKSCAN_ASSERT(entry.finished_execution.load(std::memory_order_relaxed).execution ==
                  entry.started_execution.load(std::memory_order_relaxed));
  const std::uint64_t descriptor_key = run.get_hash() + (run.value_bytes << 16U) + (run.depth << 8U) + run.variant;
  if (entry.descriptor_key != descriptor_key) {
    entry.started_execution.exchange(0);
    lane_.descriptors[run.entry] = {run.get_hash(), run.get_signature(), cached.plan,  run.variant,
                                    run.depth,      run.value_bytes,     cached.stride};
    entry.descriptor_key = descriptor_key;
  }
  entry.sent_instruction_count.store(0, std::memory_order_relaxed);
  entry.ready_instruction_count.store(0, std::memory_order_relaxed);
  entry.started_execution.store(run.execution, std::memory_order_release);
  // Fixed before the first signal, so that the minimum over all lanes is the same wherever the execution ends.
  run.application_ns = cached.measured_application_ns;
  run.is_bound = can_bind(run);
  if (run.is_bound && cached.bound_routines[run.entry].empty())
    bind_routine(run, run.cached->bound_routines[run.entry]);
  run.is_started = true;
}

WaitReason LaneExecutor::execute(ExecutionState& run, const plan::Instruction& instruction, ExecutionIndex commit_index,
                                 RoundingDetector& rounding) {
  // The decision replaces the confirm barrier. The lane then sends no further confirmation either: a peer that has not
  // seen the decision would conclude that all lanes have prepared the execution, and reuse entries that some still
  // need.
  const bool is_confirmed = run.is_prepared && run.can_skip_confirm(commit_index);
  run.is_confirm_skipped |= is_confirmed;
  WaitReason reason = WaitReason::kNone;
  if (run.is_bound && run.cached->bound_routines[run.entry][run.instruction_index].result != nullptr)
    return execute_bound(run, commit_index);
  if (can_tile(run, instruction)) {
    execute_tiled(run);
    return reason;
  }
  switch (instruction.opcode) {
    case plan::Opcode::kCombine:
      if (is_excluded_by_decision(run, commit_index)) return WaitReason::kLeader;
      combine(run, instruction, rounding);
      break;
    case plan::Opcode::kCopy:
      copy(run, instruction);
      break;
    case plan::Opcode::kSignal:
      if (!is_confirmed || run.cached->plan.slice_elements != 0) signal(run);
      break;
    case plan::Opcode::kAwait:
      // A sliced plan still reads the other lanes, so it checks that they have entered the same call.
      if (!is_confirmed || run.cached->plan.slice_elements != 0) {
        return await_batch(run, is_confirmed ? 1 : plan::kMaxSignalCount);
      }
      break;
    case plan::Opcode::kSend:
      if (is_confirmed) break;
      messenger_.send_round(run);
      return reason;
    case plan::Opcode::kReceive:
      if (!is_confirmed) reason = messenger_.receive(run, instruction);
      break;
    case plan::Opcode::kPrepare:
      reason = prepare(run, commit_index);
      break;
    case plan::Opcode::kSummarize:
    case plan::Opcode::kResolve:
    case plan::Opcode::kRestrict:
      reason = call_chain(run, instruction);
      break;
    case plan::Opcode::kRoute:
      messenger_.get_segment(run).route_local_pieces();
      break;
  }
  if (reason == WaitReason::kNone) ++run.instruction_index;
  return reason;
}

// The remaining applications of a failed call could take far longer than its timeout. `commit_index` is 0 until the
// engine has read the decision, and the engine then advances the run again.
bool LaneExecutor::is_excluded_by_decision(const ExecutionState& run, ExecutionIndex commit_index) const {
  return (lane_.control->state.load(std::memory_order_relaxed) & LaneControl::kDecided) != 0 &&
         run.execution > commit_index && !run.is_prepared &&
         !(run.cached->plan.is_pipelined && run.cached->plan.agreement == Agreement::kNone);
}

void LaneExecutor::copy(const ExecutionState& run, const plan::Instruction& instruction) const {
  const plan::Extent extent = run.get_extent(instruction);
  const std::byte* source = get_value(run, instruction.lower) + extent.offset;
  std::byte* destination = get_value(run, instruction.result) + extent.offset;
  if (source == destination) return;  // Both slots are in the total area.
  if (run.format != nullptr) {
    run.format->copy_elements(source, destination, extent.element_count);
  } else {
    std::memcpy(destination, source, extent.byte_count);
  }
}

void LaneExecutor::apply_operator(const ExecutionState& run, operators::Combination vectors) {
  const OperatorView& operation = *run.operation;
  if (!operation.is_builtin) {
    // A slice of an endpoint can begin at any element.
    const std::size_t count =
        pairs_.combine_unaligned_elements(operation, vectors.lower, vectors.upper, vectors.result, vectors.count);
    if (count == vectors.count) return;
    const std::size_t offset = count * operation.element_bytes;
    vectors = {vectors.lower + offset, vectors.upper + offset, vectors.result + offset, vectors.count - count};
  }
  CachedPlan& cached = *run.cached;
  if (operation.identity == nullptr || !operators::SelectiveCombiner::can_select(operation) || cached.is_calibrating) {
    operation.apply(operation.context, vectors.lower, vectors.upper, vectors.result, vectors.count);
    return;
  }
  if (cached.combiner == nullptr)
    cached.combiner = std::make_unique<operators::SelectiveCombiner>(std::bind_front(&Platform::get_time, &platform_));
  cached.combiner->reset_idempotence();
  cached.combiner->combine_vectors(operation, vectors);
}

void LaneExecutor::combine(ExecutionState& run, const plan::Instruction& instruction, RoundingDetector& rounding) {
  const plan::Extent extent = run.get_extent(instruction);
  if (extent.element_count == 0) return;
  CachedPlan& cached = *run.cached;
  const bool is_timed = cached.is_calibrating || observer_ != nullptr;
  const std::byte* lower = get_value(run, instruction.lower) + extent.offset;
  const std::byte* upper = get_value(run, instruction.upper) + extent.offset;
  std::byte* result = get_value(run, instruction.result) + extent.offset;
  const bool is_checked = run.operation->is_equal != nullptr;
  if (is_checked) rounding.clear_flag();
  const Nanoseconds start_time = is_timed ? platform_.get_time() : 0;
  apply_operator(run, {lower, upper, result, extent.element_count});
  const bool has_rounded = is_checked && RoundingDetector::has_rounded();
  ++run.application_count;
  if (is_timed) {
    const Nanoseconds end_time = platform_.get_time();
    if (observer_ != nullptr) observer_->on_application(start_time, end_time);
    const std::uint64_t whole_vector_ns = (end_time - start_time) * run.element_count / extent.element_count;
    cached.measured_application_ns =
        static_cast<std::uint32_t>(std::min<std::uint64_t>(cached.measured_application_ns, whole_vector_ns));
  }
  if (!is_checked) return;
  run.application_count += exactness_check_.check_application(
      run, *run.operation, {lower, upper, result, extent.element_count, has_rounded && can_afford_search(cached)},
      cached.exactness_search_budget);
}

WaitReason LaneExecutor::call_chain(ExecutionState& run, const plan::Instruction& instruction) const {
  detail::BatchChain& chain = *run.pending->batch.chain;
  const plan::Extent extent = run.get_extent(instruction);
  const auto get_elements = [&](const plan::ValueRef& value) { return get_value(run, value) + extent.offset; };
  const auto get_slice = [&](const plan::ValueRef& totals) -> detail::BatchChain::Slice {
    return {extent.offset / run.operation->element_bytes, extent.element_count, get_elements(totals)};
  };
  if (instruction.opcode == plan::Opcode::kRestrict) {
    chain.restrict_prefixes(get_elements(instruction.lower), get_elements(instruction.upper),
                            get_elements(instruction.result), extent.element_count);
  } else if (instruction.opcode == plan::Opcode::kSummarize) {
    chain.summarize_slice(get_slice(instruction.lower), get_value(run, instruction.result));
  } else {
    if (!chain.has_carry() && !run.is_awaited) return WaitReason::kLeader;
    const bool is_first_slice = instruction.lower.slot == plan::ValueRef::kAbsent;
    chain.resolve_slice(get_slice(instruction.upper), is_first_slice ? nullptr : get_value(run, instruction.lower),
                        get_elements(instruction.result),
                        get_elements(run.get_routine().message_values[instruction.first_value]));
  }
  run.application_count += plan::applies_operator(instruction.opcode) ? 1 : 0;
  return WaitReason::kNone;
}

// Finding the operands of a short vector takes longer than a builtin operator does. Their addresses must depend only on
// the plan, the count and the entry.
bool LaneExecutor::can_bind(const ExecutionState& run) const {
  const CachedPlan& cached = *run.cached;
  return cached.signature.is_builtin != 0 && cached.signature.batch_concurrency == 0 && !cached.plan.is_pipelined &&
         !cached.is_in_place && !cached.is_calibrating && observer_ == nullptr &&
         run.entry < std::ssize(cached.bound_routines);
}

void LaneExecutor::bind_routine(const ExecutionState& run, std::vector<BoundInstruction>& bound_routine) const {
  const std::vector<plan::Instruction>& instructions = run.get_routine().instructions;
  bound_routine.resize(instructions.size());
  for (std::size_t index = 0; index < instructions.size(); ++index) {
    const plan::Instruction& instruction = instructions[index];
    const bool is_combine = instruction.opcode == plan::Opcode::kCombine;
    if (!is_combine && instruction.opcode != plan::Opcode::kCopy) continue;
    const plan::Extent extent = run.get_extent(instruction);
    bound_routine[index] = {.lower = get_value(run, instruction.lower) + extent.offset,
                            .upper = is_combine ? get_value(run, instruction.upper) + extent.offset : nullptr,
                            .result = get_value(run, instruction.result) + extent.offset,
                            .element_count = static_cast<std::uint32_t>(extent.element_count),
                            .is_lower_remote = instruction.lower.lane != instruction.result.lane,
                            .is_upper_remote = is_combine && instruction.upper.lane != instruction.result.lane};
  }
}

WaitReason LaneExecutor::execute_bound(ExecutionState& run, ExecutionIndex commit_index) const {
  const OperatorView& operation = *run.operation;
  const auto instructions = std::span(run.cached->bound_routines[run.entry]).subspan(run.instruction_index);
  for (const BoundInstruction& instruction : instructions) {
    if (instruction.result == nullptr) break;
    const std::uint64_t byte_count = std::min(instruction.element_count * operation.element_bytes, kMaxPrefetchBytes);
    if (instruction.is_lower_remote) prefetch<false>(instruction.lower, byte_count);
    if (instruction.is_upper_remote) prefetch<false>(instruction.upper, byte_count);
  }
  if (run.cached->plan.lane_shape == plan::LaneShape::kAllGather) prefetch_next_input(run);
  for (const BoundInstruction& instruction : instructions) {
    if (instruction.result == nullptr) break;
    if (instruction.upper == nullptr) {
      std::memcpy(instruction.result, instruction.lower, instruction.element_count * operation.element_bytes);
    } else if (instruction.element_count != 0) {
      if (is_excluded_by_decision(run, commit_index)) return WaitReason::kLeader;
      operation.apply(operation.context, instruction.lower, instruction.upper, instruction.result,
                      instruction.element_count);
      ++run.application_count;
    }
    ++run.instruction_index;
  }
  return WaitReason::kNone;
}

// Only batches, because an operator may have a high cost for each invocation.
bool LaneExecutor::can_tile(const ExecutionState& run, const plan::Instruction& instruction) const {
  return run.is_long && run.cached->signature.batch_concurrency != 0 &&
         (instruction.opcode == plan::Opcode::kCombine || instruction.opcode == plan::Opcode::kCopy) &&
         instruction.slices.is_empty() && run.operation->is_element_wise && run.operation->is_equal == nullptr &&
         !run.cached->is_calibrating;
}

void LaneExecutor::execute_tiled(ExecutionState& run) {
  const std::vector<plan::Instruction>& instructions = run.get_routine().instructions;
  tiled_loop_.clear_operations();
  for (; run.instruction_index < instructions.size() && can_tile(run, instructions[run.instruction_index]);
       ++run.instruction_index) {
    const plan::Instruction& instruction = instructions[run.instruction_index];
    TiledLoop::Operation operation{.lower = get_value(run, instruction.lower),
                                   .result = get_value(run, instruction.result)};
    if (instruction.opcode == plan::Opcode::kCombine) {
      operation.upper = get_value(run, instruction.upper);
      if (instruction.upper.slot < lane_.rank_count) operation.uncached_operand = operation.upper;
      ++run.application_count;
    }
    tiled_loop_.add_operation(operation);
  }
  const Nanoseconds start_time = observer_ != nullptr ? platform_.get_time() : 0;
  tiled_loop_.run_operations(*run.operation, run.format, run.element_count);
  if (observer_ != nullptr) observer_->on_application(start_time, platform_.get_time());
}

// Starts the transfers from other cores that the instructions up to the next wait need, so that they overlap.
void LaneExecutor::prefetch_operands(const ExecutionState& run) const {
  for (const plan::Instruction& instruction :
       std::span(run.get_routine().instructions).subspan(run.instruction_index)) {
    if (instruction.opcode != plan::Opcode::kCombine && instruction.opcode != plan::Opcode::kCopy) return;
    const plan::Extent extent = run.get_extent(instruction);
    for (const plan::ValueRef& operand : {instruction.lower, instruction.upper}) {
      if (operand.slot < 0 || operand.lane == instruction.result.lane) continue;
      prefetch<false>(get_value(run, operand) + extent.offset, std::min(extent.byte_count, kMaxPrefetchBytes));
    }
  }
}

void LaneExecutor::signal(ExecutionState& run) {
  EntryControl& entry = lane_.entries[run.entry];
  entry.application_ns.store(run.application_ns, std::memory_order_relaxed);
  entry.round_count.store(run.round_count, std::memory_order_relaxed);
  entry.progress.store(get_tag(run) + ++run.signal_count, std::memory_order_release);
  lane_.control->signalled.notify(platform_);
  if (run.is_led()) waker_.wake_subscribers(lane_, lanes_);
  if (run.signal_count == 1 && run.cached->plan.slice_elements != 0) prefetch_results(run);
}

// Takes the result slots back from the cores that read them two executions ago, while the lane waits for its operands.
void LaneExecutor::prefetch_results(const ExecutionState& run) const {
  for (const plan::Instruction& instruction : run.get_routine().instructions) {
    if (instruction.opcode != plan::Opcode::kCombine) continue;
    const plan::Extent extent = run.get_extent(instruction);
    prefetch<true>(get_value(run, instruction.result) + extent.offset, std::min(extent.byte_count, kMaxPrefetchBytes));
  }
}

// Reads the signals of all consecutive kAwait instructions, not only up to the first that blocks, so that their cache
// misses overlap.
WaitReason LaneExecutor::await_batch(ExecutionState& run, int max_signal_count) const {
  const std::vector<plan::Instruction>& instructions = run.get_routine().instructions;
  const std::uint64_t tag = get_tag(run);
  bool is_blocked = false;
  for (std::size_t index = run.instruction_index; index < instructions.size(); ++index) {
    const plan::Instruction& instruction = instructions[index];
    if (instruction.opcode != plan::Opcode::kAwait) break;
    const EntryControl& entry = lanes_[instruction.peer].entries[run.entry];
    const std::uint64_t signal_count = entry.progress.load() - tag;
    is_blocked |= signal_count > kSignalCountMask ||
                  signal_count < static_cast<std::uint64_t>(std::min(instruction.signal_count, max_signal_count));
    if (is_blocked) continue;
    run.application_ns = std::min(run.application_ns, entry.application_ns.load(std::memory_order_relaxed));
    run.round_count = std::max(run.round_count, entry.round_count.load(std::memory_order_relaxed));
    ++run.instruction_index;
  }
  if (is_blocked) return WaitReason::kSignal;
  if (run.is_bound) return WaitReason::kNone;  // execute_bound() prefetches.
  prefetch_operands(run);
  if (run.cached->plan.lane_shape == plan::LaneShape::kAllGather) prefetch_next_input(run);
  return WaitReason::kNone;
}

// All lanes have left the previous execution, whose entry the next one probably takes. Its lines are in their caches.
void LaneExecutor::prefetch_next_input(const ExecutionState& run) const {
  const int entry = run.entry == 0 ? 1 : 0;
  prefetch<true>(lane_.get_slot(entry, 0, run.cached->stride), std::min(run.value_bytes, kMaxPrefetchBytes));
  prefetch<true>(&lane_.entries[entry].progress, 1);
}

// A success anywhere depends on this update in every lane, so it is covered by the prepared executions that the agents
// read when they freeze.
WaitReason LaneExecutor::prepare(ExecutionState& run, ExecutionIndex commit_index) const {
  if (run.is_postponed) return WaitReason::kLeader;
  std::atomic<std::uint64_t>& state = lane_.control->state;
  std::uint64_t expected = state.load(std::memory_order_relaxed);
  // The word stands for all earlier executions too, so overlapping batches are prepared in order.
  if (run.depth > 1 && (expected & LaneControl::kExecutionMask) + 1 < run.execution) return WaitReason::kLeader;
  RANKSCAN_ASSERT((expected & LaneControl::kExecutionMask) < run.execution);
  do {
    if ((expected & LaneControl::kFrozen) != 0 && run.execution > commit_index) return WaitReason::kLeader;
  } while (!state.compare_exchange_weak(expected, (expected & ~LaneControl::kExecutionMask) | run.execution));
  run.is_prepared = true;
  return WaitReason::kNone;
}

void LaneExecutor::finish(const ExecutionState& run) {
  statistics_.applications += run.application_count;
  raise_maximum(statistics_.max_applications, run.application_count);
  raise_maximum(statistics_.max_hops, run.hop_count);
  raise_maximum(statistics_.max_shared_memory_steps, run.signal_count);
  RANKSCAN_ASSERT(run.is_prepared != run.cached->plan.is_pipelined);
  EntryControl& entry = lane_.entries[run.entry];
  entry.final_application_ns = run.application_ns;
  entry.final_round_count = run.round_count;
  const FinishedExecution finished{run.execution & FinishedExecution::kExecutionMask,
                                   run.is_confirm_skipped ? Completion::kByDecision : Completion::kByBarrier};
  if (lane_.rank_count == 1) {
    entry.finished_execution.store(finished, std::memory_order_release);
    return;
  }
  entry.finished_execution.store(finished);
  if (const std::uint32_t chain_mask = run.get_chain_mask()) {
    lane_.control->finished.notify_chain(platform_, chain_mask);
  } else {
    lane_.control->finished.notify(platform_);
  }
}

std::optional<Cause> LaneExecutor::find_mismatch(const ExecutionState& run) const {
  const LaneView& other = get_awaited_lane(run);
  const auto descriptor = other.find_descriptor(run.execution);
  if (!descriptor || descriptor->hash == run.get_hash()) return std::nullopt;
  return describe_mismatch(run.execution, rank_, run.get_signature(), other.first_rank, descriptor->signature);
}

}  // namespace rankscan::protocol
