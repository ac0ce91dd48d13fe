#include "protocol/engine/call_group.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <functional>

#include "plan/collective_traits.hpp"
#include "protocol/shared_region/shared_region.hpp"
#include "protocol/signature.hpp"

namespace rankscan::protocol {
namespace {

// A fused vector is one element, which no plan can slice or pipeline, so longer ones would waste bandwidth.
constexpr std::uint64_t kMaxFusedBytes = 65536;
constexpr std::uint64_t kMaxMemberBytes = 16384;

std::uint64_t get_alignment(const Call& call) { return std::max(kCacheLineBytes, call.operation.element_alignment); }

}  // namespace

bool CallGroup::is_short_enough(const Call& call) {
  if (is_exchange(call.collective)) return false;
  return call.collective == Collective::kBarrier ||
         call.count <= kMaxMemberBytes / std::max<std::size_t>(call.operation.element_bytes, 1);
}

void CallGroup::add_member(PendingCall& pending, int rank, int rank_count) {
  // Searching only the latest few keeps the time linear in the size of the group.
  constexpr std::ptrdiff_t kSearchedCount = 4;
  const auto found =
      std::find_if(fused_calls.end() - std::min(std::ssize(fused_calls), kSearchedCount), fused_calls.end(),
                   [&](const FusedCall& fused) { return fused.can_add(pending.call); });
  (found != fused_calls.end() ? *found : fused_calls.emplace_back()).add_member(pending, rank, rank_count);
}

bool FusedCall::can_add(const Call& call) const {
  const bool has_conflict =
      call.collective == Collective::kInclusiveScan ? has_exclusive_prefix_ || has_total_ : has_inclusive_prefix_;
  return !has_conflict && (call.collective == Collective::kBarrier ||
                           input_.size() + call.count * call.operation.element_bytes <= kMaxFusedBytes);
}

void FusedCall::add_member(PendingCall& pending, int rank, int rank_count) {
  Member& member = members_.emplace_back(Member{&pending, 0});
  const Call& call = pending.call;
  const Signature signature = make_signature(call);
  signature_hash_ = XXH3_64bits_withSeed(&signature, sizeof signature, signature_hash_);
  has_exclusive_prefix_ |= plan::is_exclusive_scan(call.collective);
  has_inclusive_prefix_ |= call.collective == Collective::kInclusiveScan;
  has_total_ |= plan::has_total(call.collective);  // A total depends on every rank, as a barrier must.
  can_fail_ |= signature.can_fail != 0;
  is_exact_ &= signature.is_exact != 0;
  try {
    validate_call(pending, rank, rank_count);
    if (pending.get_byte_count() != 0) append_input(member, rank);
  } catch (...) {
    if (error_.ok()) error_ = describe_current_exception();
  }
}

void FusedCall::append_input(Member& member, int rank) {
  PendingCall& pending = *member.pending;
  const Call& call = pending.call;
  const std::uint64_t byte_count = pending.get_byte_count();
  alignment_ = std::max(alignment_, get_alignment(call));
  member.offset = round_up(input_.size(), get_alignment(call));
  input_.resize(member.offset + byte_count);
  total_.resize(input_.size());
  // A broadcast is the bitwise OR of the root's input and zeros.
  if (call.collective == Collective::kBroadcast && call.root != rank) return;
  const void* input = call.input;
  if (pending.has_initial_value(rank)) {
    const std::uint64_t stride = round_up(byte_count, get_alignment(call));
    std::byte* result = pending.staging.reserve(3 * stride);
    pending.prepend_initial_value(0, call.count, result + stride, stride, result);
    input = result;
    // finish_members reads it again, and a later call may have written the caller's buffer by then.
    pending.call.initial = std::memcpy(result + stride, call.initial, byte_count);
  }
  std::memcpy(&input_[member.offset], input, byte_count);
}

void FusedCall::apply_operators(const void* context, const void* lower, const void* upper, void* result,
                                std::size_t /*count*/) {
  for (const Member& member : static_cast<const FusedCall*>(context)->members_) {
    const Call& call = member.pending->call;
    const std::uint64_t byte_count = member.pending->get_byte_count();
    const std::byte* lower_bytes = static_cast<const std::byte*>(lower) + member.offset;
    const std::byte* upper_bytes = static_cast<const std::byte*>(upper) + member.offset;
    std::byte* result_bytes = static_cast<std::byte*>(result) + member.offset;
    if (call.collective == Collective::kBroadcast) {
      std::transform(lower_bytes, lower_bytes + byte_count, upper_bytes, result_bytes, std::bit_or<>());
    } else if (byte_count != 0) {
      call.operation.apply(call.operation.context, lower_bytes, upper_bytes, result_bytes, call.count);
    }
  }
}

Call FusedCall::make_call(Commit commit) {
  name_ = fmt::format("group of {} calls, hash {:016x}", members_.size(), signature_hash_);
  Collective collective = has_inclusive_prefix_ ? Collective::kInclusiveScan : Collective::kAllReduce;
  if (has_exclusive_prefix_) collective = has_total_ ? Collective::kExclusiveScanWithTotal : Collective::kExclusiveScan;
  return {.collective = collective,
          .commit = commit,
          .count = input_.empty() ? 0U : 1U,
          .input = input_.data(),
          .prefix = input_.data(),
          .total = total_.data(),
          .operation = {.name = name_,
                        .apply = &apply_operators,
                        .context = this,
                        .element_bytes = std::max<std::size_t>(input_.size(), 1),
                        .element_alignment = alignment_,
                        .can_fail = can_fail_,
                        .is_exact = is_exact_},
          .argument_error = error_.ok() ? nullptr : error_.message().c_str()};
}

void FusedCall::finish_members(const Status& status, int rank) {
  for (const Member& member : members_) {
    PendingCall& pending = *member.pending;
    const Call& call = pending.call;
    pending.outcome = status;
    if (!status.ok() || pending.get_byte_count() == 0) continue;
    std::byte* prefix = &input_[member.offset];
    const bool has_prefix = rank == 0 && plan::is_exclusive_scan(call.collective)
                                ? pending.write_first_prefix(prefix, 0, call.count)
                                : plan::has_prefix(call.collective);
    if (has_prefix) pending.prefix_value = prefix;
    if (gets_total(call, rank)) pending.total_value = &total_[member.offset];
    pending.write_outputs();
  }
}

}  // namespace rankscan::protocol
