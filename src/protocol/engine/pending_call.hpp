// One rank's state of one call, from its start until its outputs are written.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/aligned_buffer.hpp"
#include "context/lane_types.hpp"
#include "protocol/decision.hpp"
#include "protocol/signature.hpp"
#include "rankscan/batch.hpp"
#include "rankscan/call.hpp"

namespace rankscan::protocol {

// Uninitialized memory with the largest element alignment. It keeps its capacity, so a repeated call does not allocate.
class StagingBuffer {
 public:
  // Discards the contents. Throws Error(kResourceExhausted).
  std::byte* reserve(std::uint64_t byte_count);
  // Discards the contents, and lets the kernel take the pages if it lacks memory before they are written again.
  void allow_reclaim() noexcept;
  [[nodiscard]] const std::byte* get_data() const noexcept { return memory_.get(); }
  [[nodiscard]] std::uint64_t get_capacity() const noexcept { return capacity_; }

 private:
  AlignedBuffer memory_;
  std::uint64_t capacity_ = 0;
};

// Of each output.
inline std::uint64_t count_output_bytes(const Call& call) {
  if (call.collective == Collective::kBarrier) return 0;
  return (is_exchange(call.collective) ? call.output_count : call.count) * call.operation.element_bytes;
}

// Of all outputs, without their alignment.
inline std::uint64_t count_staging_bytes(const Call& call) {
  return count_output_bytes(call) * (call.collective == Collective::kExclusiveScanWithTotal ? 2 : 1);
}

struct CallGroup;
struct PendingCall;

// What distinguishes a batch from a deferred exclusive scan with total, and a FusedCall from a program's call.
struct BatchInput {
  int concurrency = 0;                       // 0 for any other call.
  const InputWriter* write_input = nullptr;  // Replaces Call::input. Valid until the call reaches Goal::kInputWritten.
  const ElementFormat* format = nullptr;
  detail::BatchScope scope = detail::BatchScope::kRanks;
  detail::BatchPlanning planning{};
  detail::BatchChain* chain = nullptr;
  bool is_group = false;
};

enum class CallStage : std::uint8_t {
  kQueued,
  kEntered,   // This rank has entered all executions of the call.
  kFinished,  // It has the value.
};

struct CallProgress {
  // The call succeeds if a decision's commit index covers this execution.
  ExecutionIndex outcome_execution = kNoExecution;
  PendingCall* next = nullptr;  // In the engine's queue.
  // A barrier follows this call unless the executions up to its own commit this one.
  ExecutionIndex awaited_execution = 0;
  // Set if the caller waited for the commit before outcome_execution was known: the call whose awaited_execution that
  // becomes.
  PendingCall* last_call_before_wait = nullptr;

  // The result, in shared memory or in `staging`. Null for an output that this rank lacks or has already written.
  const std::byte* prefix_value = nullptr;
  const std::byte* total_value = nullptr;
  // While the values are in shared memory: the engine's record that this call holds it.
  PendingCall** owner = nullptr;
  CallStage stage = CallStage::kQueued;
  bool is_value_read = false;  // wait_provisional has returned it.
  bool is_commit_requested = false;

  std::uint64_t previous_blocking_sequence = 0;  // Of the latest earlier call with Commit::kBlocking.

  Nanoseconds deadline = 0;  // 0 until a wait finds the call incomplete.
};

// How a call with an argument_error fails.
struct ArgumentErrorKind {
  StatusCode code = StatusCode::kInvalidArgument;
  FailureCause cause = FailureCause::kUnspecified;
};

// The caller owns it, and keeps it at one address from RankEngine::start until RankEngine::complete.
struct PendingCall : CallProgress {
  std::shared_ptr<CallGroup> group;  // If set, the engine runs the group's fused calls instead of this one.
  Call call;
  BatchInput batch;
  std::uint64_t sequence = 0;
  ProgramPosition position;               // Set by the owner.
  ArgumentErrorKind argument_error_kind;  // Set by the owner, for call.argument_error.
  std::optional<Status> outcome;          // Set by the owner, from RankEngine::complete.
  Nanoseconds start_time = 0;             // Set by the owner, if it traces.
  std::string argument_error;             // Owns call.argument_error.
  StagingBuffer staging;
  struct Destinations {
    std::byte* prefix;
    std::byte* total;
  };
  Destinations destinations{};  // Of a pipelined call's segments: staging memory, or the caller's outputs.
  // On the leader, while a batch with BatchScope::kLedRanks holds shared memory. Null for an empty prefix.
  std::vector<const std::byte*> rank_prefixes;

  // Prepares the object for a new call. It keeps its staging memory.
  void reset(const Call& new_call, BatchInput new_batch, std::uint64_t new_sequence);

  // The most calls in flight, this one included, when it begins.
  [[nodiscard]] int get_max_depth() const { return std::clamp(batch.concurrency, 1, kMaxBatchConcurrency); }

  [[nodiscard]] std::uint64_t get_byte_count() const { return count_output_bytes(call); }

  // Room for each output of the collective. Throws Error(kResourceExhausted).
  Destinations reserve_staging();
  // Gives up the shared memory, and stages the values if they are still needed. Throws Error(kResourceExhausted).
  void release_shared_memory();
  [[nodiscard]] bool has_initial_value(int rank) const {
    return rank == 0 && call.initial != nullptr && call.collective != Collective::kBroadcast;
  }
  // Writes initial·input to `result`. `operands` has room for aligned copies of both, `stride` bytes apart.
  void prepend_initial_value(std::uint64_t first_element, std::uint64_t element_count, std::byte* operands,
                             std::uint64_t stride, std::byte* result) const;
  // Writes rank 0's exclusive prefix: the initial value, else the identity, else nothing (and returns false).
  bool write_first_prefix(std::byte* destination, std::uint64_t first_element, std::uint64_t element_count) const;
  void write_outputs() const;
};

Signature make_signature(const Call& call, const BatchInput& batch);

bool reads_input(const Call& call, int rank);
bool gets_prefix(const Call& call, int rank);
bool gets_total(const Call& call, int rank);

// In a catch block, returns the code and the text with which the exception fails a call.
Status describe_current_exception();

// Throws Error(kInvalidArgument) that names the argument, or call.argument_error with its kind.
void validate_call(const PendingCall& pending, int rank, int rank_count);
// The part of that which refuses null and overlapping buffers.
void validate_buffers(const Call& call, int rank);

}  // namespace rankscan::protocol
