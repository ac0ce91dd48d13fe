// A lane's part of a plan, as data. One executor runs every routine, and one verifier proves them.
#pragma once

#include <cstdint>
#include <vector>

#include "plan/range.hpp"
#include "rankscan/call.hpp"

namespace rankscan::plan {

// Only this lane of an endpoint sends and receives.
inline constexpr int kNetworkLane = 0;
inline constexpr int kMaxSignalCount = 255;   // kSignal instructions in one routine.
inline constexpr int kMaxReceiveCount = 256;  // kReceive instructions in one routine.
inline constexpr int kMaxPipelineDepth = 16;  // Segments of one call in flight.
// A lane of n ranks has room for 2n * kMaxSegmentBytes + kSpareLaneBytes of slots beside its n inputs, and an endpoint
// can receive kSpareLaneBytes in one routine. A slot takes the segment size, rounded up to max(64, element alignment).
inline constexpr std::uint64_t kSpareLaneBytes = 32 * kMaxSegmentBytes;

// A vector in the endpoint's shared memory. Slots 0 to n - 1 of a lane of n ranks hold their inputs, which only an
// in-place routine overwrites.
// A lane writes only its own slots. It reads another lane's slot only if a chain of kAwait instructions orders the
// read after the write. A slot that is sent, is an output, or is read by another lane is not written again.
struct ValueRef {
  static constexpr int kAbsent = -1;    // The rank has no such output.
  static constexpr int kIdentity = -2;  // Rank 0's exclusive prefix.

  int lane = 0;  // From the endpoint's lane count on, see Topology::list_linked_endpoints.
  int slot = kAbsent;

  bool operator==(const ValueRef&) const = default;
};

enum class Opcode : std::uint8_t {
  kCombine,  // result = lower·upper. result differs from both operands.
  kCopy,     // result = lower.
  kSignal,   // Increments this lane's signal count, which publishes its earlier writes.
  kAwait,    // Blocks until lane `peer` has signalled `signal_count` times. A lane signals only after all its inputs.
  kSend,     // Sends `values` to endpoint `peer`. At most one message for each (round, peer).
  kReceive,  // Blocks for the message of endpoint `peer` in `round`, and stores it in `values`.
  // The lane has done its part of all other lanes' outputs. It has its own, or can derive them without a failure once
  // all lanes have prepared; that takes a single endpoint, whose memory outlives its ranks.
  kPrepare,
  // The methods of BatchChain.
  kSummarize,  // result = the summary of `lower`, which holds the totals of one slice.
  // From the totals of one slice in `upper`, and the summary of all earlier slices, if any, in `lower`: result = the
  // slice's carries, and values[0] = its reports. Blocks until the lane has the carry before the batch.
  kResolve,
  kRestrict,  // result = the part of the prefix `lower` that is needed by the ranks that `upper` combines.
  // In an exchange: lists the pieces that stay in the endpoint. Its messages carry pieces instead of `values`.
  kRoute,
};

// Each counts as one application on its extent. For m steps, kSummarize makes m - 1 and kResolve at most m + 1.
constexpr bool applies_operator(Opcode opcode) {
  return opcode == Opcode::kCombine || opcode == Opcode::kSummarize || opcode == Opcode::kResolve;
}

// As Instruction::slices: the vectors are summaries, each of which is one element at the start of its slot.
inline constexpr Range kSummarySlices{-1, 0};
// In the rank ranges of a chained plan, the carry counts as the input of this rank.
inline constexpr int kCarryRank = -1;

struct Instruction {
  Opcode opcode = Opcode::kPrepare;
  int peer = 0;
  int round = 0;  // From 0, and non-decreasing within a routine. The confirm barrier continues the count.
  int signal_count = 0;
  Range slices;  // Unless it is empty, the instruction touches only these slices of its vectors; see get_extent.
  ValueRef result;
  ValueRef lower;
  ValueRef upper;
  int first_value = 0;  // `values` is message_values[first_value, first_value + value_count). It may be empty.
  int value_count = 0;
};

struct LaneRoutine {
  std::vector<Instruction> instructions;
  std::vector<ValueRef> message_values;
  // An in-place routine stores each rank's prefix over its input, and the total in slot n. It sends none of these
  // slots, and no other lane reads them. In any other routine the outputs are slots of this lane that are not inputs.
  // Either way a rank's outputs stay intact while the other ranks write their next inputs.
  bool is_in_place = false;
  std::vector<ValueRef> prefixes;  // One for each rank of the lane, or empty.
  ValueRef total;                  // For kReduce, only in the root's lane.
  int slot_count = 0;
};

}  // namespace rankscan::plan
