#include "protocol/engine/value_transfer.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/assert.hpp"
#include "plan/collective_traits.hpp"
#include "protocol/shared_region/streaming_copy.hpp"
#include "protocol/shared_region/vector_copy.hpp"

namespace rankscan::protocol {

void ValueTransfer::choose_destinations(PendingCall& pending, const CachedPlan& cached, bool has_commit_barrier) {
  const Call& call = pending.call;
  const bool is_staged = (has_commit_barrier || !call.output_mask.empty()) &&
                         (call.collective != Collective::kReduce || call.root == rank_);
  pending.destinations =
      is_staged ? pending.reserve_staging()
                : PendingCall::Destinations{static_cast<std::byte*>(call.prefix), static_cast<std::byte*>(call.total)};
  // The operator needs the alignment of slots. It never writes the caller's outputs, which may be the initial value.
  can_stage_directly_ = has_commit_barrier && cached.segment_elements * call.operation.element_bytes == cached.stride;
  // All ranks decide alike. No lane writes the area before all ranks have entered the first segment.
  if (can_stage_directly_ && cached.plan.lane_shape == plan::LaneShape::kSliced && plan::has_total(call.collective) &&
      pending.get_byte_count() <= total_area_.size()) {
    if (total_area_owner_ != nullptr) total_area_owner_->release_shared_memory();
    pending.destinations.total = total_area_.data();
  }
}

[[gnu::hot]] InPlaceArea ValueTransfer::choose_area(const ExecutionState& run) {
  const CachedPlan& cached = *run.cached;
  const int concurrency = run.pending->batch.concurrency;
  if (concurrency == 0 || (concurrency == 1 && cached.stride < kPageBytes)) {
    if (std::exchange(packed_stride_, cached.stride) != cached.stride) packed_area_.index ^= 1U;
    packed_area_.total_index ^= 1U;
    return packed_area_;
  }
  const auto area = std::ranges::find_if(batch_area_executions_,
                                         [&](ExecutionIndex execution) { return execution <= run.get_predecessor(); });
  RANKSCAN_ASSERT(area != batch_area_executions_.end());
  *area = run.execution;
  return {.index = static_cast<std::uint8_t>(area - batch_area_executions_.begin()), .is_batch_area = true};
}

[[gnu::hot]] PendingCall*& ValueTransfer::get_owner(const ExecutionState& run) {
  if (!run.cached->is_in_place) return entry_owners_[run.entry];
  return run.area.is_batch_area ? batch_area_owners_[run.area.index] : packed_area_owner_;
}

void ValueTransfer::release_entries() {
  for (PendingCall* owner : std::span(entry_owners_).first(kOrdinaryEntryCount)) {
    if (owner != nullptr) owner->release_shared_memory();
  }
}

[[gnu::hot]] void ValueTransfer::write_input(ExecutionState& run) {
  if (run.cached->is_in_place) run.area = choose_area(run);
  // The lane overwrites the previous outputs only after all its ranks have entered this execution.
  if (PendingCall* owner = entry_owners_[run.entry]) owner->release_shared_memory();
  if (PendingCall* owner = get_owner(run)) owner->release_shared_memory();
  if (run.cached->plan.is_pipelined && can_stage_directly_ && lane_.rank_count == 1) {
    run.staged_slots = run.cached->private_outputs[run.variant];
    if (!total_area_.empty() && run.pending->destinations.total == total_area_.data())
      run.shared_total_slot = total_slices_slot_;
  }

  const Call& call = run.pending->call;
  if (call.collective == Collective::kBroadcast && call.root != rank_) return;
  std::byte* slot = run.get_slot(lane_, run.cached->input_slot);
  if (const InputWriter* writer = run.pending->batch.write_input) {
    // An in-place slot holds an earlier prefix, whose view the writer of Communicator::start_batch may read.
    const bool may_alias_view = run.cached->is_in_place && !run.is_led();
    std::byte* input = may_alias_view ? batch_input_.reserve(run.value_bytes) : slot;
    (*writer)({input, run.value_bytes});
    if (may_alias_view) copy_vector(slot, input, run.value_bytes);
    return;
  }
  if (run.pending->has_initial_value(rank_)) {
    const std::uint64_t stride = run.cached->stride;
    run.pending->prepend_initial_value(run.first_element, run.element_count, initial_operands_.reserve(2 * stride),
                                       stride, slot);
    ++statistics_.applications;
    return;
  }
  const std::uint64_t offset = run.first_element * call.operation.element_bytes;
  copy_vector(slot, static_cast<const std::byte*>(call.input) + offset, run.value_bytes);
}

[[gnu::hot]] void ValueTransfer::hold_result(const ExecutionState& run) {
  PendingCall& pending = *run.pending;
  const OutputSlots slots = run.cached->first_outputs;
  if (!run.is_recomputed) {
    const auto get_output = [&](int slot) { return slot < 0 ? nullptr : run.get_slot(lane_, slot); };
    pending.prefix_value = get_output(slots.prefix);
    pending.total_value = get_output(slots.total);
    pending.owner = &get_owner(run);
    RANKSCAN_ASSERT(*pending.owner == nullptr);
    *pending.owner = &pending;
  }
  if (pending.batch.scope == detail::BatchScope::kLedRanks && rank_ == lane_.first_rank) list_rank_prefixes(run);
  if (slots.prefix == plan::ValueRef::kIdentity && pending.batch.scope == detail::BatchScope::kRanks) {
    std::byte* prefix = pending.reserve_staging().prefix;
    if (pending.write_first_prefix(prefix, 0, run.element_count)) pending.prefix_value = prefix;
  }
}

void ValueTransfer::list_rank_prefixes(const ExecutionState& run) const {
  std::vector<const std::byte*>& prefixes = run.pending->rank_prefixes;
  prefixes.clear();
  for (const plan::ValueRef& prefix : run.get_routine().prefixes) {
    prefixes.push_back(prefix.slot < 0 ? nullptr : run.get_slot(lane_, prefix.slot));
  }
}

void ValueTransfer::copy_segment_result(const ExecutionState& run, OutputSlots slots) {
  PendingCall& pending = *run.pending;
  const CachedPlan& cached = *run.cached;
  const auto [prefix, total] = pending.destinations;
  const std::uint64_t offset = run.first_element * cached.signature.element_bytes;
  const auto copy_output = [&](int slot, std::byte* destination) {
    if (slot < 0) return false;
    if (slot == run.staged_slots.prefix || slot == run.staged_slots.total) return true;
    copy_result(destination + offset, lane_.get_slot(run.entry, slot, cached.stride), run.value_bytes,
                pending.get_byte_count());
    return true;
  };
  const bool has_prefix =
      slots.prefix == plan::ValueRef::kIdentity
          ? prefix != nullptr && pending.write_first_prefix(prefix + offset, run.first_element, run.element_count)
          : copy_output(slots.prefix, prefix);
  const bool has_total = copy_output(slots.total, total);
  pending.prefix_value = has_prefix && prefix != pending.call.prefix ? prefix : nullptr;
  pending.total_value = has_total && total != pending.call.total ? total : nullptr;
  if (has_total && run.shared_total_slot >= 0) {
    RANKSCAN_ASSERT(slots.total == run.staged_slots.total);
    pending.owner = &total_area_owner_;
    total_area_owner_ = &pending;
  }
}

}  // namespace rankscan::protocol
