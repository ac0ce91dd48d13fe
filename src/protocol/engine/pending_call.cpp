#include "protocol/engine/pending_call.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <bit>
#include <cstring>
#include <utility>

#include "plan/collective_traits.hpp"
#include "protocol/shared_region/shared_region.hpp"
#include "protocol/shared_region/streaming_copy.hpp"
#include "protocol/shared_region/vector_copy.hpp"

#include "context/overrun_error.hpp"

namespace rankscan::protocol {
namespace {

using plan::has_prefix;
using plan::has_total;

template <typename... Arguments>
[[noreturn, gnu::cold]] void refuse(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(StatusCode::kInvalidArgument, fmt::format(format, std::forward<Arguments>(arguments)...));
}

bool overlaps(const void* first, const void* second, std::uint64_t byte_count) {
  if (first == nullptr || second == nullptr) return false;
  const auto [lower, upper] =
      std::minmax({std::bit_cast<std::uintptr_t>(first), std::bit_cast<std::uintptr_t>(second)});
  return upper - lower < byte_count;
}

void copy_masked_bytes(std::byte* destination, std::span<const std::byte> source, std::span<const std::byte> mask) {
  for (std::size_t offset = 0; offset < source.size(); offset += mask.size()) {
    for (std::size_t index = 0; index < std::min(mask.size(), source.size() - offset); ++index) {
      if (mask[index] != std::byte{0}) destination[offset + index] = source[offset + index];
    }
  }
}

[[gnu::hot]] void validate_count(const char* name, std::uint64_t count, std::uint64_t element_bytes) {
  // The first comparison keeps the product within 64 bits.
  if (count > kMaxCallBytes || count * element_bytes > kMaxCallBytes) {
    refuse("{} {} with elements of {} bytes exceeds the limit of {} bytes", name, count, element_bytes, kMaxCallBytes);
  }
}

// The exchange itself checks its lists of counts.
void validate_exchange_buffers(const Call& call, int rank) {
  if (call.commit != Commit::kBlocking) refuse("an exchange cannot have a deferred commit");
  if (reads_input(call, rank) && call.count != 0 && call.input == nullptr)
    refuse("input is null and count is {}", call.count);
  if (!gets_total(call, rank)) return;
  validate_count("the output count", call.output_count, call.operation.element_bytes);
  if (call.output_count != 0 && call.total == nullptr)
    refuse("the output is null and its count is {}", call.output_count);
}

[[gnu::hot]] void validate_shape(const Call& call, int rank_count, std::uint64_t max_element_bytes) {
  const OperatorView& operation = call.operation;
  if (operation.element_bytes == 0 || operation.element_bytes > max_element_bytes) {
    refuse("element size is {} bytes; expected 1 to {}", operation.element_bytes, max_element_bytes);
  }
  // Only the powers of two divide the largest alignment.
  if (operation.element_alignment == 0 || kMaxElementAlignment % operation.element_alignment != 0) {
    refuse("element alignment is {}; expected a power of two up to {}", operation.element_alignment,
           kMaxElementAlignment);
  }
  validate_count("count", call.count, operation.element_bytes);
  if (has_root(call.collective) && (call.root < 0 || call.root >= rank_count)) {
    refuse("root is {}; expected 0 to {}", call.root, rank_count - 1);
  }
  if (call.collective < Collective::kBroadcast && operation.apply == nullptr) refuse("the operator has no function");
}

[[gnu::hot]] void validate_batch(const PendingCall& pending) {
  if (pending.batch.concurrency != pending.get_max_depth()) {
    refuse("the concurrency of a batch is {}; expected 1 to {}", pending.batch.concurrency, kMaxBatchConcurrency);
  }
  // The planner checks the length of a lane's batch, whose limit depends on the layout.
  const bool is_lane_batch = pending.batch.scope == detail::BatchScope::kLane;
  if (is_lane_batch && !pending.call.operation.is_exact) refuse("the operator of a lane's batch is not exact");
  if (pending.get_byte_count() == 0 || (pending.get_byte_count() > kMaxSegmentBytes && !is_lane_batch)) {
    refuse("a batch with count {} has {} bytes; expected 1 to {}", pending.call.count, pending.get_byte_count(),
           kMaxSegmentBytes);
  }
}

}  // namespace

std::byte* StagingBuffer::reserve(std::uint64_t byte_count) {
  if (byte_count <= capacity_) return memory_.get();
  memory_.reset();
  capacity_ = 0;
  constexpr std::size_t kHugePageBytes = std::size_t{2} << 20U;
  const bool is_long = byte_count >= kHugePageBytes;
  try {
    memory_ = allocate_aligned(byte_count, is_long ? kHugePageBytes : kMaxElementAlignment);
  } catch (const std::bad_alloc&) {
    throw Error(StatusCode::kResourceExhausted, fmt::format("cannot allocate {} bytes to stage a result", byte_count));
  }
  // Only a hint: it saves page faults in the first call, and TLB misses in all.
  if (is_long) ::madvise(memory_.get(), byte_count, MADV_HUGEPAGE);
  capacity_ = byte_count;
  return memory_.get();
}

void StagingBuffer::allow_reclaim() noexcept {
  // The allocator may use the rest of the last page, whose size is at most this.
  constexpr std::uint64_t kMaxPageBytes = 65'536;
  ::madvise(memory_.get(), capacity_ / kMaxPageBytes * kMaxPageBytes, MADV_FREE);
}

[[gnu::hot]] void PendingCall::reset(const Call& new_call, BatchInput new_batch, std::uint64_t new_sequence) {
  batch = new_batch;
  call = new_call;
  if (call.argument_error != nullptr) {
    argument_error = call.argument_error;
    call.argument_error = argument_error.c_str();
  }
  sequence = new_sequence;
  static_cast<CallProgress&>(*this) = {};
  outcome.reset();
}

PendingCall::Destinations PendingCall::reserve_staging() {
  const std::uint64_t stride = round_up(get_byte_count(), std::max(kCacheLineBytes, call.operation.element_alignment));
  const bool has_both = call.collective == Collective::kExclusiveScanWithTotal;
  std::byte* memory = staging.reserve(has_both ? 2 * stride : stride);
  return {.prefix = memory, .total = has_both ? memory + stride : memory};
}

[[gnu::hot]] void PendingCall::release_shared_memory() {
  if (is_value_read && call.prefix == nullptr && call.total == nullptr) {
    prefix_value = nullptr;
    total_value = nullptr;
  } else {
    const Destinations copies = reserve_staging();
    const auto move_value = [&](const std::byte*& value, std::byte* destination) {
      if (value == nullptr || value == destination) return;
      if (batch.format != nullptr) {
        batch.format->copy_elements(value, destination, call.count);
      } else {
        copy_vector(destination, value, get_byte_count());
      }
      value = destination;
    };
    move_value(prefix_value, copies.prefix);
    move_value(total_value, copies.total);
  }
  *std::exchange(owner, nullptr) = nullptr;
}

void PendingCall::prepend_initial_value(std::uint64_t first_element, std::uint64_t element_count, std::byte* operands,
                                        std::uint64_t stride, std::byte* result) const {
  const std::uint64_t offset = first_element * call.operation.element_bytes;
  const std::uint64_t byte_count = element_count * call.operation.element_bytes;
  std::memcpy(operands, static_cast<const std::byte*>(call.initial) + offset, byte_count);
  std::memcpy(operands + stride, static_cast<const std::byte*>(call.input) + offset, byte_count);
  call.operation.apply(call.operation.context, operands, operands + stride, result, element_count);
}

bool PendingCall::write_first_prefix(std::byte* destination, std::uint64_t first_element,
                                     std::uint64_t element_count) const {
  const std::size_t element_bytes = call.operation.element_bytes;
  const std::uint64_t byte_count = element_count * element_bytes;
  if (call.initial != nullptr) {
    std::memmove(destination, static_cast<const std::byte*>(call.initial) + first_element * element_bytes, byte_count);
    return true;
  }
  if (call.operation.identity == nullptr) return false;
  std::memcpy(destination, call.operation.identity, element_bytes);
  for (std::uint64_t filled = element_bytes; filled < byte_count; filled *= 2) {
    std::memcpy(destination + filled, destination, std::min(filled, byte_count - filled));
  }
  return true;
}

[[gnu::hot]] void PendingCall::write_outputs() const {
  const std::uint64_t byte_count = get_byte_count();
  const auto write_output = [&](void* output, const std::byte* value) {
    if (value == nullptr || output == nullptr) return;
    if (call.output_mask.empty()) {
      copy_result(output, value, byte_count, byte_count);
    } else {
      copy_masked_bytes(static_cast<std::byte*>(output), {value, byte_count}, call.output_mask);
    }
  };
  write_output(call.prefix, prefix_value);
  write_output(call.total, total_value);
}

Signature make_signature(const Call& call, const BatchInput& batch) {
  Signature signature = make_signature(call);
  signature.batch_concurrency = static_cast<std::uint8_t>(batch.concurrency);
  signature.is_group = batch.is_group ? 1 : 0;
  signature.batch_scope = batch.scope;
  signature.batch_planning = batch.planning;
  signature.has_format = batch.format != nullptr ? 1 : 0;
  return signature;
}

[[gnu::hot]] bool reads_input(const Call& call, int rank) {
  return (call.collective != Collective::kBroadcast && call.collective != Collective::kScatter) || call.root == rank;
}

// Without an identity, rank 0 has no exclusive prefix.
[[gnu::hot]] bool gets_prefix(const Call& call, int rank) {
  return has_prefix(call.collective) && (rank != 0 || call.collective == Collective::kInclusiveScan ||
                                         call.operation.identity != nullptr || call.initial != nullptr);
}

[[gnu::hot]] bool gets_total(const Call& call, int rank) {
  const bool is_for_root = call.collective == Collective::kReduce || call.collective == Collective::kGather;
  return has_total(call.collective) && (!is_for_root || call.root == rank);
}

Status describe_current_exception() {
  try {
    throw;
  } catch (const Error& error) {
    // The engine's own refusals. Any other code comes from the operator, and is not the status of this call.
    const StatusCode code = error.status().code();
    const bool is_refusal = code == StatusCode::kInvalidArgument || code == StatusCode::kResourceExhausted;
    return is_refusal ? Status(code, error.status().cause(), error.what())
                      : Status(StatusCode::kOperatorFailed, error.what());
  } catch (const OverrunError& error) {
    return {StatusCode::kOperatorFailed, FailureCause::kOverrun, error.what()};
  } catch (const std::exception& error) {
    return {StatusCode::kOperatorFailed, error.what()};
  } catch (...) {
    return {StatusCode::kOperatorFailed, "it threw an exception that is not a std::exception"};
  }
}

[[gnu::hot]] void validate_buffers(const Call& call, int rank) {
  if (is_exchange(call.collective)) {
    validate_exchange_buffers(call, rank);
    return;
  }
  const std::uint64_t byte_count = call.count * call.operation.element_bytes;
  const bool needs_input = reads_input(call, rank);
  if (needs_input && call.input == nullptr) refuse("input is null and count is {}", call.count);
  if (call.commit == Commit::kBlocking) {
    if (gets_prefix(call, rank) && call.prefix == nullptr)
      refuse("the prefix output is empty and count is {}", call.count);
    if (gets_total(call, rank) && call.total == nullptr)
      refuse("the total output is empty and count is {}", call.count);
  }
  const void* prefix = has_prefix(call.collective) ? call.prefix : nullptr;
  const void* total = gets_total(call, rank) ? call.total : nullptr;
  if (overlaps(prefix, total, byte_count)) refuse("the prefix and total outputs overlap");
  for (const void* output : {prefix, total}) {
    if (needs_input && output != call.input && overlaps(output, call.input, byte_count)) {
      refuse("an output partially overlaps the input; an in-place call passes the same buffer");
    }
    if (rank == 0 && output != call.initial && overlaps(output, call.initial, byte_count)) {
      refuse("an output partially overlaps the initial value");
    }
  }
}

[[gnu::hot]] void validate_call(const PendingCall& pending, int rank, int rank_count) {
  const Call& call = pending.call;
  if (call.argument_error != nullptr) {
    throw Error(Status(pending.argument_error_kind.code, pending.argument_error_kind.cause, call.argument_error));
  }
  if (call.collective > Collective::kAllToAll || call.commit > Commit::kDeferred) {
    refuse("collective {} or commit {} is unknown", static_cast<int>(call.collective), static_cast<int>(call.commit));
  }
  if (call.collective == Collective::kBarrier) return;
  const bool is_lane_batch = pending.batch.scope == detail::BatchScope::kLane;
  validate_shape(call, rank_count, kMaxSegmentBytes * (is_lane_batch ? kMaxLaneEntryScale : 1));
  if (pending.batch.write_input != nullptr) {
    validate_batch(pending);
  } else if (call.count != 0 || is_exchange(call.collective)) {
    validate_buffers(call, rank);
  }
}

}  // namespace rankscan::protocol
