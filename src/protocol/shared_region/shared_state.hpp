// The control words in a host's shared memory. All start as zero bytes. None is a lock: a process may die or pause
// between any two instructions, and the agent can still freeze the host and publish a decision.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "plan/planner.hpp"
#include "protocol/engine/commit_rule.hpp"
#include "protocol/platform.hpp"
#include "protocol/shared_region/published_text.hpp"
#include "protocol/signature.hpp"
#include "rankscan/batch.hpp"
#include "rankscan/job_request.hpp"

namespace rankscan::protocol {

inline constexpr std::size_t kCacheLineBytes = 64;

// An execution uses one entry: its slots in each lane, and its inbox in each endpoint. All ranks choose the same entry.
// The lane entries follow the ordinary ones. They serve batches with BatchScope::kLane, and one is always free.
inline constexpr int kOrdinaryEntryCount = 2 * plan::kMaxPipelineDepth;
inline constexpr int kLaneEntryCount = 2 * kMaxBatchConcurrency;
inline constexpr int kEntryCount = kOrdinaryEntryCount + kLaneEntryCount;

inline constexpr std::uint32_t kUnknownCost = UINT32_MAX;

// An event count. A sleeper arms it, checks its condition again, and sleeps on the value that arm() returned.
struct WakeWord {
  std::atomic<std::uint32_t> value;  // Bit 0: a process may be asleep.

  std::uint32_t arm() { return value.fetch_or(1) | 1U; }

  // The caller has changed the condition with a sequentially consistent operation.
  void notify(Platform& platform) {
    if ((value.load() & 1U) == 0) return;
    value.fetch_add(1);
    platform.wake_all(value);
  }

  // The same, for sleepers that wake each other in turn.
  void notify_chain(Platform& platform, std::uint32_t chain_mask) {
    value.fetch_add(2);  // Bit 0 remains, because processes that sleep for another execution are not woken.
    platform.wake_chain(value, chain_mask);
  }

  // Also wakes the sleepers of a process that died or was paused inside notify(), after it had cleared bit 0.
  void notify_unconditionally(Platform& platform) {
    value.fetch_add(2);
    platform.wake_all(value);
  }
};

// For the job's status. The host's first rank writes it, and the agent reads it.
struct alignas(kCacheLineBytes) PublishedProgress {
  std::atomic<std::uint64_t> call_count;
  std::atomic<std::uint64_t> completed_step_count;
  std::atomic<std::uint64_t> step_count;
  PublishedText<60> stage;
  PublishedText<444> wait_description;
};

struct JobRequestWord {
  std::atomic<JobRequest> request;     // Written by the agent.
  std::atomic<bool> is_polled;         // A rank of this host has read `request` in this epoch.
  std::atomic<bool> is_observed;       // Likewise, and it was not kNone.
  std::atomic<bool> is_host_draining;  // Written by the agent.
};

struct LaneControl {
  static constexpr std::uint64_t kFrozen = std::uint64_t{1} << 63U;
  static constexpr std::uint64_t kDecided = std::uint64_t{1} << 62U;
  static constexpr std::uint64_t kExecutionMask = kDecided - 1;

  // The last prepared execution, and the two flags. Freezing and preparing are atomic updates of this one word.
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> state;
  WakeWord finished;                     // The lane's ranks sleep here until its leader has finished an execution.
  std::atomic<bool> has_migrated_ranks;  // Set by the agent: ranks of other lanes may need this lane's core.
  std::atomic<bool> is_awaiting_call;    // For the agent: the leader has waited for a call for more than a moment.
  alignas(kCacheLineBytes) WakeWord signalled;  // Leaders sleep here until this lane signals, or has all its inputs.
  // The next three serve a leader that waits for several events; see leader_waker.hpp.
  WakeWord leader_event;                       // It sleeps here, unless it needs a message.
  std::atomic<bool> needs_datagram;            // It may be asleep on its socket.
  std::atomic<std::uint64_t> subscriber_bits;  // The lanes whose leaders this lane's next signal wakes.
  // The sum of 1 + ((hash + execution) << 20) over the ranks that have entered an execution. The index is the execution
  // modulo the size, and not its entry, because mismatched calls can choose different entries.
  alignas(kCacheLineBytes) std::array<std::atomic<std::uint64_t>, plan::kMaxPipelineDepth> arrivals;
  PublishedProgress progress;
};

// The ranks whose turn a rank waits for.
enum class TurnWait : std::uint8_t { kNone, kPreviousRank, kLeader, kFollowers };

// Written by its rank only, except for the futex.
struct TurnState {
  std::atomic<std::uint64_t> passed_count;
  WakeWord passed;  // Followers sleep here until this rank passes a turn.
  std::atomic<TurnWait> wait;
  std::atomic<bool> is_wait_long;  // With TurnWait::kLeader, the rank is part of a chain of wake-ups.
};

// The latest execution that a leader has finished in an entry, and how.
struct FinishedExecution {
  static constexpr ExecutionIndex kExecutionMask = (ExecutionIndex{1} << 56U) - 1;

  ExecutionIndex execution : 56;
  Completion completion : 8;
};
static_assert(std::atomic<FinishedExecution>::is_always_lock_free);

// One lane's state of the execution that uses an entry.
struct EntryControl {
  // Used inside the lane, and by the agent.
  alignas(kCacheLineBytes) std::atomic<ExecutionIndex> gathered_execution;  // All inputs are present.
  std::atomic<ExecutionIndex> started_execution;  // 0 while the descriptor is being rewritten.
  std::atomic<FinishedExecution> finished_execution;
  std::atomic<std::uint32_t> sent_instruction_count;   // Every kSend below this index has been executed.
  std::atomic<std::uint32_t> ready_instruction_count;  // Every kSend below this index has its values in their slots.
  std::uint64_t descriptor_key;
  std::uint32_t final_application_ns;  // For the lane's other ranks; published by finished_execution.
  std::uint32_t final_round_count;
  // Read by other lanes.
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> progress;  // The execution's tag, plus the signal count.
  std::atomic<std::uint32_t> application_ns;                     // The least operator cost that has reached this lane.
  std::atomic<std::uint32_t> round_count;  // The most rounds that it knows the endpoint to have executed.
};

// What the receiver of a path has told the sender's agent. Leaders read it before each message.
struct alignas(8) PathLimits {
  std::uint32_t credit_bytes;
  std::uint32_t datagram_bytes;
};
static_assert(std::atomic<PathLimits>::is_always_lock_free);

// What the agent needs to rebuild an execution's messages, and what lanes compare to explain a mismatch.
struct ExecutionDescriptor {
  std::uint64_t hash = 0;  // Of the signature and the plan.
  Signature signature;
  plan::Plan plan;
  int variant = 0;
  int depth = 1;
  std::uint64_t value_bytes = 0;
  std::uint64_t stride = 0;

  [[nodiscard]] plan::Extent get_extent(const plan::Instruction& instruction) const {
    if (value_bytes == 0) return {};
    return plan::get_extent(plan, instruction, value_bytes / signature.element_bytes, signature.element_bytes);
  }
};

struct SharedText {
  std::array<char, kMaxMessageBytes> characters;
  std::uint32_t length;

  void assign(std::string_view text) {
    length = static_cast<std::uint32_t>(text.copy(characters.data(), characters.size()));
  }
  [[nodiscard]] std::string get_string() const { return {characters.data(), length}; }
};

// Written by its rank only, and not in the steady state.
struct alignas(kCacheLineBytes) SharedRankState {
  // Of the latest executions that the rank has entered, by execution modulo the size.
  std::array<Signature, kMaxBatchConcurrency> signatures;
  StatusCode code;
  FailureCause failure_cause;
  ExecutionIndex invalid_execution;
  std::array<int, 2> ranks;
  std::uint32_t rank_count;
  SharedText message;
};

}  // namespace rankscan::protocol
