// The kSend and kReceive instructions of an endpoint's network lane.
#pragma once

#include <vector>

#include "base/backoff_timer.hpp"
#include "protocol/engine/execution_state.hpp"
#include "protocol/exchange/segment_view.hpp"
#include "protocol/messaging/message_outbox.hpp"
#include "protocol/messaging/message_receiver.hpp"
#include "protocol/shared_region/shared_region.hpp"
#include "rankscan/statistics.hpp"

namespace rankscan::protocol {

inline std::span<const plan::ValueRef> get_message_values(const plan::LaneRoutine& routine,
                                                          const plan::Instruction& instruction) {
  return std::span(routine.message_values).subspan(instruction.first_value, instruction.value_count);
}

inline std::uint32_t get_instruction_index(const plan::LaneRoutine& routine, const plan::Instruction& instruction) {
  return static_cast<std::uint32_t>(&instruction - routine.instructions.data());
}

// Replaces `parts` with the memory of `values`, which are slots of `lanes`.
void collect_values(std::span<const plan::ValueRef> values, std::span<const LaneView> lanes, int entry,
                    std::uint64_t stride, plan::Extent extent, std::vector<Bytes>& parts);

class Messenger {
 public:
  Messenger(const SharedRegion& region, int endpoint, std::span<const LaneView> lanes, Platform& platform,
            Network& network, Statistics& statistics);

  // Executes the consecutive kSend instructions of one round at the run's position, and moves past them.
  void send_round(ExecutionState& run);
  // Returns kNone once it has stored the message in the instruction's slots.
  WaitReason receive(ExecutionState& run, const plan::Instruction& instruction);
  // `run` belongs to an exchange.
  [[nodiscard]] SegmentView get_segment(const ExecutionState& run) const {
    return {region_, run.cached->plan, endpoint_, lanes_, run.entry, run.cached->stride};
  }
  // Moves datagrams from the socket to the mailbox. Returns true if one was new.
  bool drain_socket();

  // Requests what `waiting_runs` lack. They wait for messages, and the oldest comes first. Returns when to call it
  // next.
  Nanoseconds run_timers(Nanoseconds now, std::span<const ExecutionState* const> waiting_runs);
  // The executions have progressed, so the next probe for a missing message has no backoff.
  void reset_backoff() { silence_timer_.stop(); }

 private:
  struct EagerBurst {
    std::uint32_t byte_count = 0;
    std::uint32_t datagram_bytes = 0;
    bool can_repeat = false;
  };

  [[nodiscard]] MessageKey make_key(const ExecutionState& run, const plan::Instruction& instruction) const;
  [[nodiscard]] MessageOutbox get_outbox(const ExecutionState& run) const;
  // Encodes the messages of `instructions` into the outbox, unless that does not shorten them.
  void encode_messages(const ExecutionState& run, std::span<const plan::Instruction> instructions);
  // Loads the instruction's message into message_, and returns how much of it needs no grant.
  EagerBurst load_message(const ExecutionState& run, const plan::Instruction& instruction, std::size_t round_send_count,
                          std::uint32_t send_limit);
  [[nodiscard]] std::byte* get_received_value(const ExecutionState& run, const plan::ValueRef& value) const {
    return run.get_unpacked_slot(lanes_[value.lane], value.slot);
  }
  // Lets the mailbox store the run's remaining messages in their slots, which nothing else writes.
  void post_receives(ExecutionState& run);
  void count_message(ExecutionState& run, const plan::Instruction& instruction);
  void probe_after_silence(Nanoseconds now, std::span<const ExecutionState* const> waiting_runs);
  void probe_overtaken_messages(std::span<const ExecutionState* const> waiting_runs);
  Nanoseconds send_requests(Nanoseconds now);

  BackoffTimer silence_timer_{0, 0};
  bool has_probed_ = false;  // Since silence_timer_ was started.
  SharedRegion region_;
  int endpoint_;
  std::span<const LaneView> lanes_;
  Platform& platform_;
  Observer* observer_;
  Network& network_;
  Statistics& statistics_;
  std::uint32_t sent_message_count_ = 0;
  MessageWriter writer_;
  OutboundMessage message_;
  std::vector<std::byte*> posted_parts_;
  std::vector<MessageKey> overtaken_keys_;  // Missing messages that have had their early probe.
  MessageReceiver receiver_;
};

}  // namespace rankscan::protocol
