// The output buffers of a communicator's incomplete calls. A call that read one would get old and new elements.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <map>

#include "protocol/engine/pending_call.hpp"

namespace rankscan::runtime {

class PendingOutputs {
 public:
  // Follows is_read_by() for the same call. A call that is removed before the next one starts costs no allocation.
  void add_call(const protocol::PendingCall& pending) noexcept { latest_call_ = &pending; }

  void remove_call(const protocol::PendingCall& pending) noexcept {
    if (latest_call_ == &pending) latest_call_ = nullptr;
    if (calls_by_address_.empty()) return;
    for (const void* output : {pending.call.prefix, pending.call.total}) {
      const auto entry = calls_by_address_.find(std::bit_cast<std::uintptr_t>(output));
      if (entry != calls_by_address_.end() && entry->second == &pending) calls_by_address_.erase(entry);
    }
  }

  // True if the input or the initial value of `call` on `rank` overlaps an output that is not written yet.
  bool is_read_by(const Call& call, int rank) {
    if (latest_call_ != nullptr && !latest_call_->outcome) insert_outputs(*latest_call_, rank);
    latest_call_ = nullptr;
    if (calls_by_address_.empty() || call.collective == Collective::kBarrier) return false;
    const std::uint64_t byte_count = call.count * call.operation.element_bytes;
    if (call.collective == Collective::kBroadcast) return call.root == rank && is_pending(call.input, byte_count);
    return is_pending(call.input, byte_count) || (rank == 0 && is_pending(call.initial, byte_count));
  }

 private:
  using CallMap = std::map<std::uintptr_t, const protocol::PendingCall*>;

  [[nodiscard]] std::array<CallMap::const_iterator, 2> find_overlapping_range(const void* buffer,
                                                                              std::uint64_t byte_count) const {
    const auto address = std::bit_cast<std::uintptr_t>(buffer);
    auto first = calls_by_address_.lower_bound(address);
    if (first != calls_by_address_.begin()) {
      const auto& [previous_address, previous_call] = *std::prev(first);
      if (address - previous_address < previous_call->get_byte_count()) --first;
    }
    // `byte_count` is not validated yet, so the sum saturates.
    return {first, calls_by_address_.lower_bound(address + std::min(byte_count, UINTPTR_MAX - address))};
  }

  void insert_outputs(const protocol::PendingCall& pending, int rank) {
    const Call& call = pending.call;
    if (pending.get_byte_count() == 0 || (call.collective == Collective::kBroadcast && call.root == rank)) return;
    for (const void* output : {protocol::gets_prefix(call, rank) ? call.prefix : nullptr,
                               protocol::gets_total(call, rank) ? call.total : nullptr}) {
      if (output == nullptr) continue;
      const auto [first, last] = find_overlapping_range(output, pending.get_byte_count());
      calls_by_address_.emplace_hint(calls_by_address_.erase(first, last), std::bit_cast<std::uintptr_t>(output),
                                     &pending);
    }
  }

  [[nodiscard]] bool is_pending(const void* buffer, std::uint64_t byte_count) const {
    if (buffer == nullptr || byte_count == 0) return false;
    const auto [first, last] = find_overlapping_range(buffer, byte_count);
    return std::any_of(first, last, [](const CallMap::value_type& entry) {
      const protocol::PendingCall& pending = *entry.second;
      // wait_provisional() frees the input, also that of an in-place call.
      const bool is_free_input =
          pending.is_value_read && entry.first == std::bit_cast<std::uintptr_t>(pending.call.input);
      return !pending.outcome && !is_free_input;
    });
  }

  const protocol::PendingCall* latest_call_ = nullptr;  // Not in calls_by_address_ yet.
  CallMap calls_by_address_;  // The buffers are disjoint: an output replaces the earlier ones that it overlaps.
};

}  // namespace rankscan::runtime
