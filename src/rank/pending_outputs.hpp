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
  // kFreeInput is the buffer of an in-place call that is deferred, or a broadcast on its root: another call may read
  // it, but the first one's wait overwrites it.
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
      outputs_.erase(make_entry(output, pending.get_byte_count(), &pending));
      free_inputs_.erase(make_entry(output, pending.get_byte_count(), &pending));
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

  // Makes `call` read copies, which belong to the call of the next add_call(). Throws Error.
  void copy_sources(Call& call, int rank) {
    if (call.count > kMaxCallBytes / call.operation.element_bytes) return;  // The engine refuses the call.
    protocol::validate_buffers(call, rank);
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
    const bool reads_initial = rank == 0 && call.collective < Collective::kBroadcast;
    return {protocol::reads_input(call, rank) ? call.input : nullptr, reads_initial ? call.initial : nullptr};
  }

  // Buffers can overlap. The size class bounds how far beyond a range the end of an overlapping buffer can be.
  struct Entry {
    std::uint64_t max_byte_count = 0;  // The least 2^n - 1 that the buffer's size does not exceed.
    std::uintptr_t end = 0;
    std::uintptr_t begin = 0;
    const protocol::PendingCall* pending = nullptr;

    bool operator<(const Entry& other) const {
      return std::tie(max_byte_count, end, begin, pending) <
             std::tie(other.max_byte_count, other.end, other.begin, other.pending);
    }
  };
  using EntrySet = std::set<Entry>;

  static Entry make_entry(const void* buffer, std::uint64_t byte_count, const protocol::PendingCall* pending) noexcept {
    byte_count = std::min(byte_count, kMaxCallBytes);  // The engine has not refused a longer call yet.
    const auto begin = std::bit_cast<std::uintptr_t>(buffer);
    return {std::bit_ceil(byte_count + 1) - 1, begin + byte_count, begin, pending};
  }

  // Returns any entry of an incomplete call that overlaps `buffer`, or the end. Erases the complete ones that it finds.
  static EntrySet::iterator find_overlapping_entry(EntrySet& entries, const Entry& buffer) {
    auto entry = entries.begin();
    while (entry != entries.end()) {
      if (entry->end <= buffer.begin) {
        entry = entries.lower_bound({entry->max_byte_count, buffer.begin + 1});
      } else if (entry->end >= buffer.end + entry->max_byte_count) {
        entry = entries.lower_bound({entry->max_byte_count + 1});
      } else if (entry->begin >= buffer.end) {
        entry = entries.lower_bound({entry->max_byte_count, entry->end + 1});
      } else if (entry->pending->outcome) {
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
    for (const void* output : {protocol::gets_prefix(call, rank) ? call.prefix : nullptr,
                               protocol::gets_total(call, rank) ? call.total : nullptr}) {
      if (output != nullptr) outputs_.insert(make_entry(output, pending.get_byte_count(), &pending));
    }
  }

  [[nodiscard]] bool is_free_input(const protocol::PendingCall& pending, std::uintptr_t address, int rank) const {
    const bool is_root = pending.call.collective == Collective::kBroadcast && pending.call.root == rank;
    const auto copies = copies_by_call_.find(&pending);
    const void* input = copies == copies_by_call_.end() ? pending.call.input : copies->second.original_input;
    return (pending.is_value_read || is_root) && address == std::bit_cast<std::uintptr_t>(input);
  }

  Overlap find_buffer_overlap(const void* buffer, std::uint64_t byte_count, int rank) {
    if (buffer == nullptr || byte_count == 0) return Overlap::kNone;
    const Entry range = make_entry(buffer, byte_count, nullptr);
    while (true) {
      const auto entry = find_overlapping_entry(outputs_, range);
      if (entry == outputs_.end()) break;
      if (!is_free_input(*entry->pending, entry->begin, rank)) return Overlap::kOutput;
      free_inputs_.insert(outputs_.extract(entry));
    }
    return find_overlapping_entry(free_inputs_, range) == free_inputs_.end() ? Overlap::kNone : Overlap::kFreeInput;
  }

  std::map<const protocol::PendingCall*, SourceCopies> copies_by_call_;
  const protocol::PendingCall* latest_call_ = nullptr;  // Not in outputs_ yet.
  EntrySet outputs_;
  EntrySet free_inputs_;  // A lookup moves them here from outputs_, so that no later lookup visits all of them.
};

}  // namespace rankscan::runtime
