// Sliced scan, for element-wise operators: lane j scans slice j of all inputs, and every lane then copies its outputs
// from all slices.
//
// Invariant: after its second signal, lane j has slice j of every inclusive prefix.
// It takes two dependent signals, agreement included. Each lane moves about four vectors between cores and makes L - 1
// applications on one slice (2L in a canonical plan), which is the work of one application on a whole vector.
//
// Every application precedes the kPrepare of the lane that makes it. So once all lanes have prepared, which is what a
// commit means within one host, each can derive its outputs alone, and the copies may follow kPrepare. That makes the
// second signals a confirm barrier. A plan without one prepares last, so that the lane's other ranks can rely on its
// outputs.
//
// In a chained batch, lane j also owns slice j: it passes the summary of the slices up to its own to lane j + 1, and
// then resolves its slice. After a third signal each lane combines the carries with its prefixes. A lane thus makes two
// applications to a whole vector, where an unchained batch and its caller make three.
#include "plan/generators/sliced.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

#include "plan/collective_traits.hpp"

namespace rankscan::plan {
namespace {

constexpr int kPrefixSlot = 1;
constexpr int kTotalSlot = 2;
constexpr int kFirstScanSlot = 3;

// Where the lane that owns `slice` has the combination of the inputs of ranks [0, end).
ValueRef locate_prefix(int slice, int end) {
  return end == 1 ? ValueRef{0, 0} : ValueRef{slice, kFirstScanSlot + end - 2};
}

void emit_combine(LaneRoutine& routine, int slice, ValueRef result, ValueRef lower, ValueRef upper) {
  routine.instructions.push_back(
      {.opcode = Opcode::kCombine, .slices = {slice, slice + 1}, .result = result, .lower = lower, .upper = upper});
  routine.slot_count = std::max(routine.slot_count, result.slot + 1);
}

void emit_left_fold(LaneRoutine& routine, int slice, int rank_count) {
  for (int end = 2; end <= rank_count; ++end) {
    emit_combine(routine, slice, locate_prefix(slice, end), locate_prefix(slice, end - 1), {end - 1, 0});
  }
}

// prefix(end) = prefix(end - size)·node, where the node is the aligned block of size = lowbit(end) ranks before `end`.
void emit_canonical_fold(LaneRoutine& routine, int slice, int rank_count, bool needs_all_prefixes) {
  int next_slot = kFirstScanSlot + rank_count - 1;
  std::vector<ValueRef> nodes{{0, 0}};  // The canonical nodes of [0, end), in rank order.
  for (int end = 2; end <= rank_count; ++end) {
    const int size = 1 << std::countr_zero(static_cast<unsigned>(end));
    ValueRef node{end - 1, 0};
    for (int width = 2; width <= size; width *= 2) {
      const ValueRef merged = width == end ? locate_prefix(slice, end) : ValueRef{slice, next_slot++};
      emit_combine(routine, slice, merged, nodes.back(), node);
      nodes.pop_back();
      node = merged;
    }
    nodes.push_back(node);
    if (size != end && (needs_all_prefixes || rank_count - end < size)) {
      emit_combine(routine, slice, locate_prefix(slice, end), locate_prefix(slice, end - size), node);
    }
  }
}

// Starts at the next lane, so that the lanes do not all read the same one first.
void emit_awaits(LaneRoutine& routine, int lane, int peer_count, int signal_count) {
  for (int distance = 1; distance <= peer_count; ++distance) {
    if (const int peer = (lane + distance) % peer_count; peer != lane) {
      routine.instructions.push_back({.opcode = Opcode::kAwait, .peer = peer, .signal_count = signal_count});
    }
  }
}

ValueRef emit_output(LaneRoutine& routine, ValueRef output, int slice_count, int end) {
  if (end == 0) return {output.lane, ValueRef::kIdentity};
  for (int slice = 0; slice < slice_count; ++slice) {
    routine.instructions.push_back(
        {.opcode = Opcode::kCopy, .slices = {slice, slice + 1}, .result = output, .lower = locate_prefix(slice, end)});
  }
  return output;
}

// These follow the slots of the left fold.
struct ChainSlots {
  explicit ChainSlots(int lane_count) : summary(kFirstScanSlot + lane_count - 1) {}

  int summary;
  int inclusive_summary = summary + 1;
  int carries = summary + 2;
  int reports = summary + 3;
};

// The only slice is the whole vector.
Range select_slice(int slice, int slice_count) { return slice_count == 1 ? Range{} : Range{slice, slice + 1}; }

void emit_slice_resolution(LaneRoutine& routine, int slice, int slice_count, int lane_count) {
  const ChainSlots slots(lane_count);
  const Range slices = select_slice(slice, slice_count);
  const ValueRef totals = locate_prefix(slice, lane_count);
  const ValueRef preceding =
      slice == 0 ? ValueRef{} : ValueRef{slice - 1, slice == 1 ? slots.summary : slots.inclusive_summary};
  const bool has_successor = slice + 1 < slice_count;
  std::vector<Instruction>& instructions = routine.instructions;
  if (has_successor) {
    instructions.push_back(
        {.opcode = Opcode::kSummarize, .slices = slices, .result = {slice, slots.summary}, .lower = totals});
  }
  if (slice > 0) instructions.push_back({.opcode = Opcode::kAwait, .peer = slice - 1, .signal_count = 2});
  if (slice > 0 && has_successor) {
    instructions.push_back({.opcode = Opcode::kCombine,
                            .slices = kSummarySlices,
                            .result = {slice, slots.inclusive_summary},
                            .lower = preceding,
                            .upper = {slice, slots.summary}});
  }
  instructions.push_back({.opcode = Opcode::kSignal});
  routine.message_values.push_back({slice, slots.reports});
  instructions.push_back({.opcode = Opcode::kResolve,
                          .slices = slices,
                          .result = {slice, slots.carries},
                          .lower = preceding,
                          .upper = totals,
                          .value_count = 1});
  instructions.push_back({.opcode = Opcode::kSignal});
}

LaneRoutine build_chained_routine(const Plan& plan, int lane_count, int lane) {
  const int slice_count = count_slices(plan);
  const ChainSlots slots(lane_count);
  LaneRoutine routine{.prefixes = {{lane, kPrefixSlot}}, .total = {lane, kTotalSlot}, .slot_count = slots.reports + 1};
  std::vector<Instruction>& instructions = routine.instructions;
  instructions.push_back({.opcode = Opcode::kSignal});
  if (lane < slice_count) {
    emit_awaits(routine, lane, lane_count, 1);
    emit_left_fold(routine, lane, lane_count);
    emit_slice_resolution(routine, lane, slice_count, lane_count);
  }
  // The slices are resolved in ascending order.
  for (int slice = 0; slice < slice_count; ++slice) {
    const Range slices{slice, slice + 1};
    if (slice != lane) instructions.push_back({.opcode = Opcode::kAwait, .peer = slice, .signal_count = 3});
    instructions.push_back({.opcode = lane == 0 ? Opcode::kCopy : Opcode::kCombine,
                            .slices = slices,
                            .result = routine.prefixes.front(),
                            .lower = {slice, slots.carries},
                            .upper = lane == 0 ? ValueRef{} : locate_prefix(slice, lane)});
    instructions.push_back(
        {.opcode = Opcode::kCopy, .slices = slices, .result = routine.total, .lower = {slice, slots.reports}});
  }
  instructions.push_back({.opcode = Opcode::kPrepare});
  return routine;
}

}  // namespace

std::uint64_t choose_slice_elements(std::uint64_t element_count, std::uint64_t element_bytes, int lane_count) {
  constexpr std::uint64_t kLineBytes = 64;
  const std::uint64_t granule = kLineBytes / std::gcd(kLineBytes, element_bytes);
  return ((element_count - 1) / (granule * lane_count) + 1) * granule;
}

int get_total_slices_slot(int lane_count) { return locate_prefix(0, lane_count).slot; }

int count_slices(const Plan& plan) {
  return plan.slice_elements == 0 ? plan.endpoint_slice_count
                                  : static_cast<int>((plan.segment_elements - 1) / plan.slice_elements + 1);
}

LaneRoutine build_sliced_routine(const Plan& plan, int lane_count, int lane) {
  if (plan.is_chained()) return build_chained_routine(plan, lane_count, lane);
  const int slice_count = count_slices(plan);
  LaneRoutine routine{.slot_count = kFirstScanSlot};
  if (lane < slice_count) {
    routine.instructions.push_back({.opcode = Opcode::kSignal});
    emit_awaits(routine, lane, lane_count, 1);
    const int rank_count = plan.collective == Collective::kExclusiveScan ? lane_count - 1 : lane_count;
    if (plan.payload == Payload::kCanonical) {
      emit_canonical_fold(routine, lane, rank_count, has_prefix(plan.collective));
    } else {
      emit_left_fold(routine, lane, rank_count);
    }
  }
  // A lane without a slice prepares before its only signal, so the second signals confirm all lanes.
  if (!plan.is_pipelined && plan.has_confirm) routine.instructions.push_back({.opcode = Opcode::kPrepare});
  routine.instructions.push_back({.opcode = Opcode::kSignal});
  emit_awaits(routine, lane, slice_count, 2);

  if (has_prefix(plan.collective)) {
    const int end = is_exclusive_scan(plan.collective) ? lane : lane + 1;
    routine.prefixes.push_back(emit_output(routine, {lane, kPrefixSlot}, slice_count, end));
  }
  if (has_total(plan.collective) && (plan.collective != Collective::kReduce || plan.root == lane)) {
    routine.total = emit_output(routine, {lane, kTotalSlot}, slice_count, lane_count);
  }
  if (!plan.is_pipelined && !plan.has_confirm) routine.instructions.push_back({.opcode = Opcode::kPrepare});
  return routine;
}

}  // namespace rankscan::plan
