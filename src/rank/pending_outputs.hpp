// The output buffers of a communicator's incomplete calls. A call that read one would get old and new elements.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <map>

#include "protocol/engine/pending_call.hpp"

namespace rankscan::runtime {

class PendingOutputs {
 public:
  // kFreeInput is the buffer of a deferred in-place call: the program may reuse it, but that call's wait overwrites it.
  enum class Overlap : std::uint8_t { kNone, kFreeInput, kOutput };

  // Follows find_overlap() for the same call. A call that is removed before the next one starts costs no allocation.
  void add_call(const protocol::PendingCall& pending) noexcept {
    latest_call_ = &pending;
    if (copies_by_call_.empty()) return;
    if (auto node = copies_by_call_.extract(nullptr)) {
      node.key() = &pending;
      copies_by_call_.insert(std::move(node));
    }
  }

  void remove_call(const protocol::PendingCall& pending) noexcept {
    if (latest_call_ == &pending) latest_call_ = nullptr;
    if (!copies_by_call_.empty()) copies_by_call_.erase(&pending);
    if (!replaced_inputs_.empty()) replaced_inputs_.erase(&pending);
    if (calls_by_address_.empty()) return;
    for (const void* output : {pending.call.prefix, pending.call.total}) {
      const auto entry = calls_by_address_.find(std::bit_cast<std::uintptr_t>(output));
      if (entry != calls_by_address_.end() && entry->second == &pending) calls_by_address_.erase(entry);
    }
  }

  // Compares the input and the initial value of `call` on `rank` with the outputs that are not written yet.
  Overlap find_overlap(const Call& call, int rank) {
    if (latest_call_ != nullptr && !latest_call_->outcome) insert_outputs(*latest_call_, rank);
    latest_call_ = nullptr;
    if ((calls_by_address_.empty() && replaced_inputs_.empty()) || call.collective == Collective::kBarrier)
      return Overlap::kNone;
    const std::uint64_t byte_count = call.count * call.operation.element_bytes;
    const auto [input, initial] = get_sources(call, rank);
    return std::max(find_buffer_overlap(input, byte_count, rank), find_buffer_overlap(initial, byte_count, rank));
  }

  // Makes `call` read copies, which belong to the call of the next add_call(). Throws Error(kResourceExhausted).
  void copy_sources(Call& call, int rank) {
    if (call.count > kMaxCallBytes / call.operation.element_bytes) return;  // The engine refuses the call.
    const std::uint64_t byte_count = call.count * call.operation.element_bytes;
    const auto [input, initial] = get_sources(call, rank);
    SourceCopies& copies = copies_by_call_[nullptr];
    copies.original_input = call.input;
    if (input != nullptr) call.input = std::memcpy(copies.input.reserve(byte_count), input, byte_count);
    if (initial != nullptr) call.initial = std::memcpy(copies.initial.reserve(byte_count), initial, byte_count);
  }

 private:
  struct SourceCopies {
    const void* original_input = nullptr;
    protocol::StagingBuffer input;
    protocol::StagingBuffer initial;
  };

  // The input and the initial value. Each is null unless `rank` reads it.
  static std::array<const void*, 2> get_sources(const Call& call, int rank) {
    if (call.collective == Collective::kBroadcast) return {call.root == rank ? call.input : nullptr, nullptr};
    return {call.input, rank == 0 ? call.initial : nullptr};
  }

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
    if (pending.get_byte_count() == 0) return;
    // A broadcast's root gets its own input, which can change before the wait only if the call is deferred.
    if (call.collective == Collective::kBroadcast && call.root == rank && call.commit == Commit::kBlocking) return;
    for (const void* output : {protocol::gets_prefix(call, rank) ? call.prefix : nullptr,
                               protocol::gets_total(call, rank) ? call.total : nullptr}) {
      if (output == nullptr) continue;
      const auto [first, last] = find_overlapping_range(output, pending.get_byte_count());
      for (auto entry = first; entry != last; ++entry) {
        if (is_free_input(*entry, rank)) replaced_inputs_.emplace(entry->second, entry->first);
      }
      calls_by_address_.emplace_hint(calls_by_address_.erase(first, last), std::bit_cast<std::uintptr_t>(output),
                                     &pending);
    }
  }

  [[nodiscard]] bool is_free_input(const CallMap::value_type& entry, int rank) const {
    const protocol::PendingCall& pending = *entry.second;
    if (pending.call.collective == Collective::kBroadcast && pending.call.root == rank) return true;
    const auto copies = copies_by_call_.find(&pending);
    const void* input = copies == copies_by_call_.end() ? pending.call.input : copies->second.original_input;
    return pending.is_value_read && entry.first == std::bit_cast<std::uintptr_t>(input);
  }

  [[nodiscard]] Overlap find_buffer_overlap(const void* buffer, std::uint64_t byte_count, int rank) const {
    if (buffer == nullptr || byte_count == 0) return Overlap::kNone;
    const auto [first, last] = find_overlapping_range(buffer, byte_count);
    Overlap overlap = Overlap::kNone;
    for (auto entry = first; entry != last; ++entry) {
      if (entry->second->outcome) continue;
      if (!is_free_input(*entry, rank)) return Overlap::kOutput;
      overlap = Overlap::kFreeInput;
    }
    const auto address = std::bit_cast<std::uintptr_t>(buffer);
    const auto overlaps_buffer = [&](const auto& entry) {
      const auto& [pending, input] = entry;
      return !pending->outcome && (address - input < pending->get_byte_count() || input - address < byte_count);
    };
    return std::ranges::any_of(replaced_inputs_, overlaps_buffer) ? Overlap::kFreeInput : overlap;
  }

  std::map<const protocol::PendingCall*, SourceCopies> copies_by_call_;
  const protocol::PendingCall* latest_call_ = nullptr;  // Not in calls_by_address_ yet.
  CallMap calls_by_address_;  // The buffers are disjoint: an output replaces the earlier ones that it overlaps.
  std::map<const protocol::PendingCall*, std::uintptr_t> replaced_inputs_;  // The free inputs among those.
};

}  // namespace rankscan::runtime
