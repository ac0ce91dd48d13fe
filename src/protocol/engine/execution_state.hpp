// One rank's state of one execution in flight.
#pragma once

#include <cstdint>

#include "protocol/engine/commit_rule.hpp"
#include "protocol/engine/pending_call.hpp"
#include "protocol/engine/plan_cache.hpp"
#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

// What an execution, or a rank, is waiting for.
enum class WaitReason : std::uint8_t {
  kNone,
  kLeader,    // The lane's leader. On the leader: the agent's decision, or an earlier execution.
  kInputs,    // The other ranks of the lane; only its leader waits for them.
  kSignal,    // Another lane.
  kMessage,   // The endpoint's socket.
  kDelivery,  // The emulated delay of a message that has arrived.
};

struct ExecutionState : ExecutionPosition {
  CachedPlan* cached = nullptr;
  PendingCall* pending = nullptr;  // Null for a barrier that belongs to no call.
  const OperatorView* operation = nullptr;
  const ElementFormat* format = nullptr;  // Batch::format.
  ProgramPosition program_position{};     // Unset in an inserted barrier.
  std::uint64_t first_element = 0;
  std::uint64_t element_count = 0;
  std::uint64_t value_bytes = 0;
  int variant = 0;
  // The slots that pending->destinations replace, so that the routine writes these outputs to the staging memory.
  OutputSlots staged_slots;
  int shared_total_slot = plan::ValueRef::kAbsent;  // If set, the total area replaces this slot of every lane.
  InPlaceArea area;
  WaitReason wait_reason = WaitReason::kLeader;
  bool is_long = false;  // The ranks' work on the vector takes longer than waking them.
  bool is_started = false;
  bool are_receives_posted = false;
  bool is_postponed = false;  // It stops before kPrepare.
  bool is_awaited = false;    // The caller waits for this execution's call, or for a later one.
  bool is_prepared = false;
  bool is_confirm_skipped = false;  // A decision has replaced the rest of the confirm barrier.
  bool is_bound = false;            // It executes CachedPlan::bound_routines.
  bool is_recomputed = false;       // The outputs are in the call's staging memory, not in the lane's slots.

  // The leader's execution state.
  std::uint32_t instruction_index = 0;
  std::uint32_t signal_count = 0;
  std::uint32_t application_ns = kUnknownCost;
  std::uint32_t application_count = 0;
  std::uint32_t round_count = 0;
  std::uint32_t hop_count = 0;
  std::uint32_t round_send_count = 0;
  std::uint32_t round_receive_count = 0;
  Nanoseconds delivery_time = 0;

  // Of the signature, the position and the plan. Executions with different hashes exchange no value.
  [[nodiscard]] std::uint64_t get_hash() const { return cached->hash + program_position.hash; }
  [[nodiscard]] Signature get_signature() const {
    Signature signature = cached->signature;
    signature.position = program_position;
    return signature;
  }
  // Whether a decision replaces the confirm barrier. Below the commit index a calibrating execution still runs it,
  // because it agrees the operator cost that the plans of the next executions depend on.
  [[nodiscard]] bool can_skip_confirm(ExecutionIndex commit_index) const {
    return execution == commit_index || (execution < commit_index && !cached->is_calibrating);
  }
  // The followers wait in turns, not for this execution.
  [[nodiscard]] bool is_led() const { return cached->signature.batch_scope != detail::BatchScope::kRanks; }
  // The ranks' work on the result is meant to overlap the messages of another execution.
  [[nodiscard]] bool is_long_overlapping_batch() const {
    return is_long && cached->signature.batch_concurrency > 1 && !is_led();
  }
  // Its ranks are woken one by one. All at once, they would starve the leader and the network stack.
  [[nodiscard]] std::uint32_t get_chain_mask() const {
    return is_long_overlapping_batch() ? 2U << (execution % kMaxBatchConcurrency) : 0;
  }
  [[nodiscard]] bool is_last_of_call() const { return pending != nullptr && execution == pending->outcome_execution; }
  // `lane` is the rank's own.
  [[nodiscard]] std::byte* get_slot(const LaneView& lane, int slot) const {
    return cached->is_in_place && slot <= lane.rank_count ? lane.get_slot(area, slot, cached->stride)
                                                          : get_unpacked_slot(lane, slot);
  }
  // The same for a slot that is never in an in-place area.
  [[nodiscard]] std::byte* get_unpacked_slot(const LaneView& lane, int slot) const {
    if (slot != staged_slots.prefix && slot != staged_slots.total && slot != shared_total_slot)
      return lane.get_slot(entry, slot, cached->stride);
    const auto [prefix, total] = pending->destinations;
    return (slot == staged_slots.prefix ? prefix : total) + first_element * cached->signature.element_bytes;
  }
  [[nodiscard]] const plan::LaneRoutine& get_routine() const { return cached->routines[variant]; }
  [[nodiscard]] plan::Extent get_extent(const plan::Instruction& instruction) const {
    return plan::get_extent(cached->plan, instruction, element_count, cached->signature.element_bytes);
  }
};

}  // namespace rankscan::protocol
