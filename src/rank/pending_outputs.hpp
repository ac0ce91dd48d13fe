// The output buffers of a communicator's incomplete calls. A call that read one would get old and new elements.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <map>
#include <set>
#include <tuple>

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
    if (outputs_.empty() && free_inputs_.empty()) return;
    for (const void* output : {pending.call.prefix, pending.call.total}) {
      outputs_.erase(make_entry(pending, output));
      free_inputs_.erase(make_entry(pending, output));
    }
  }

  // Compares the input and the initial value of `call` on `rank` with the outputs that are not written yet.
  Overlap find_overlap(const Call& call, int rank) {
    if (latest_call_ != nullptr && !latest_call_->outcome) insert_outputs(*latest_call_, rank);
    latest_call_ = nullptr;
    if ((outputs_.empty() && free_inputs_.empty()) || call.collective == Collective::kBarrier) return Overlap::kNone;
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

  // A buffer's byte count, its address and its call. Buffers can overlap; those of equal size end in address order.
  using Entry = std::tuple<std::uint64_t, std::uintptr_t, const protocol::PendingCall*>;
  using EntrySet = std::set<Entry>;

  static Entry make_entry(const protocol::PendingCall& pending, const void* output) noexcept {
    return {pending.get_byte_count(), std::bit_cast<std::uintptr_t>(output), &pending};
  }

  // Returns any entry of an incomplete call that overlaps `buffer`, or the end. Erases the complete ones that it finds.
  static EntrySet::iterator find_overlapping_entry(EntrySet& entries, const void* buffer, std::uint64_t byte_count) {
    const auto address = std::bit_cast<std::uintptr_t>(buffer);
    auto entry = entries.begin();
    while (entry != entries.end()) {
      const auto [entry_byte_count, entry_address, pending] = *entry;
      // `byte_count` is not validated yet, so a sum could overflow.
      if (entry_address < address && address - entry_address >= entry_byte_count) {
        entry = entries.lower_bound({entry_byte_count, address - entry_byte_count + 1, nullptr});
      } else if (entry_address >= address && entry_address - address >= byte_count) {
        entry = entries.upper_bound({entry_byte_count, UINTPTR_MAX, pending});
      } else if (pending->outcome) {
        entry = entries.erase(entry);
      } else {
        break;
      }
    }
    return entry;
  }

  void insert_outputs(const protocol::PendingCall& pending, int rank) {
    const Call& call = pending.call;
    if (pending.get_byte_count() == 0) return;
    // A broadcast's root gets its own input, which can change before the wait only if the call is deferred.
    if (call.collective == Collective::kBroadcast && call.root == rank && call.commit == Commit::kBlocking) return;
    for (const void* output : {protocol::gets_prefix(call, rank) ? call.prefix : nullptr,
                               protocol::gets_total(call, rank) ? call.total : nullptr}) {
      if (output != nullptr) outputs_.insert(make_entry(pending, output));
    }
  }

  [[nodiscard]] bool is_free_input(const protocol::PendingCall& pending, std::uintptr_t address, int rank) const {
    if (pending.call.collective == Collective::kBroadcast && pending.call.root == rank) return true;
    const auto copies = copies_by_call_.find(&pending);
    const void* input = copies == copies_by_call_.end() ? pending.call.input : copies->second.original_input;
    return pending.is_value_read && address == std::bit_cast<std::uintptr_t>(input);
  }

  Overlap find_buffer_overlap(const void* buffer, std::uint64_t byte_count, int rank) {
    if (buffer == nullptr || byte_count == 0) return Overlap::kNone;
    while (true) {
      const auto entry = find_overlapping_entry(outputs_, buffer, byte_count);
      if (entry == outputs_.end()) break;
      const auto [entry_byte_count, address, pending] = *entry;
      if (!is_free_input(*pending, address, rank)) return Overlap::kOutput;
      free_inputs_.insert(outputs_.extract(entry));
    }
    return find_overlapping_entry(free_inputs_, buffer, byte_count) == free_inputs_.end() ? Overlap::kNone
                                                                                          : Overlap::kFreeInput;
  }

  std::map<const protocol::PendingCall*, SourceCopies> copies_by_call_;
  const protocol::PendingCall* latest_call_ = nullptr;  // Not in outputs_ yet.
  EntrySet outputs_;
  EntrySet free_inputs_;  // A lookup moves them here from outputs_, so that no later lookup visits all of them.
};

}  // namespace rankscan::runtime
