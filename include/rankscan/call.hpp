// The type-erased description of one collective call. The typed methods of Communicator and the language bindings
// all build one of these.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "rankscan/operator.hpp"

namespace rankscan {

enum class Collective : std::uint8_t {
  kExclusiveScan,
  kExclusiveScanWithTotal,
  kInclusiveScan,
  kReduce,
  kAllReduce,
  kBroadcast,
  kBarrier,
  kAllGather,
  kGather,
  kScatter,
  kAllToAll,
};

// An exchange moves blocks of elements between ranks, and has no operator.
constexpr bool is_exchange(Collective collective) noexcept { return collective >= Collective::kAllGather; }

constexpr bool has_root(Collective collective) noexcept {
  return collective == Collective::kReduce || collective == Collective::kBroadcast ||
         collective == Collective::kGather || collective == Collective::kScatter;
}

enum class Commit : std::uint8_t {
  kBlocking,  // The call runs its own agreement.
  kDeferred,  // The next call carries the agreement; Request::wait_provisional exposes the value before it.
};

// The largest vector of one call.
inline constexpr std::uint64_t kMaxCallBytes = std::uint64_t{1} << 36U;
// The largest element, and the largest vector of an operator that is not element-wise.
inline constexpr std::uint64_t kMaxSegmentBytes = std::uint64_t{1} << 20U;
inline constexpr std::size_t kMaxElementAlignment = 4096;

// An output may be the input buffer itself; any other overlap is refused. Unless the agreement is `none`, outputs
// are written only on success. With Commit::kDeferred one may be null, if the caller reads only the provisional view.
//
// An exchange reads `count` elements of `input`, and writes `output_count` elements of `total`. The two may overlap in
// any way. It is always Commit::kBlocking, and like kBroadcast reads only the element size of `operation`.
struct Call {
  Collective collective = Collective::kBarrier;
  Commit commit = Commit::kBlocking;
  int root = 0;                   // See has_root().
  std::uint64_t count = 0;        // Elements in each buffer.
  const void* input = nullptr;    // kBroadcast reads it on the root only.
  void* prefix = nullptr;         // Output of the three scans.
  void* total = nullptr;          // Output of kExclusiveScanWithTotal, kAllReduce, kBroadcast, and kReduce on the root.
  const void* initial = nullptr;  // Optional; read on rank 0 only. It precedes rank 0's input, in totals too.
  OperatorView operation{};       // kBroadcast reads only element_bytes.
  // If set, the call fails on all ranks with kInvalidArgument and this text. For checks that a binding makes.
  const char* argument_error = nullptr;
  // Optional text that is compared across ranks, such as the data type and shape of a dynamically typed array. If it
  // differs, the call fails with kMismatch. It must outlive the call.
  std::string_view data_description = {};
  // Optional; it repeats over each output, whose bytes stay unchanged where it is 0. For a binding whose padding can
  // hold other data. It must outlive the call.
  std::span<const std::byte> output_mask = {};
  // Exchanges only. The blocks of a buffer are adjacent and in rank order. Each list has the elements of one block for
  // each rank, or is empty if the blocks are equal. It must outlive the call.
  std::uint64_t output_count = 0;
  std::span<const std::uint64_t> send_counts = {};     // kAllToAll, and kScatter on the root.
  std::span<const std::uint64_t> receive_counts = {};  // kAllToAll, kAllGather, and kGather on the root.
};

}  // namespace rankscan
