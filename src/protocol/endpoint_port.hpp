// The kSend and kReceive instructions of an endpoint's network lane, and its retransmission requests.
#pragma once

#include <vector>

#include "protocol/mailbox.hpp"
#include "protocol/shared_region.hpp"
#include "protocol/step_run.hpp"
#include "rankscan/statistics.hpp"

namespace rankscan::protocol {

inline std::span<const plan::ValueRef> get_message_values(const plan::LaneProgram& program,
                                                          const plan::Instruction& instruction) {
  return std::span(program.message_values).subspan(instruction.first_value, instruction.value_count);
}

// Replaces `parts` with the memory of `values`, which are slots of `lanes`.
void collect_values(std::span<const plan::ValueRef> values, std::span<const LaneView> lanes, int entry,
                    std::uint64_t stride, plan::Extent extent, std::vector<Bytes>& parts);

class EndpointPort {
 public:
  EndpointPort(const SharedRegion& region, int endpoint, std::span<const LaneView> lanes, Platform& platform,
               Network& network, Statistics& statistics);

  // Executes the consecutive kSend instructions at the run's position as one batch, and moves past them.
  void send_batch(StepRun& run);
  // Returns kNone once it has stored the message in the instruction's slots.
  WaitReason receive(StepRun& run, const plan::Instruction& instruction);
  // Moves datagrams from the socket to the mailbox. Returns true if one was new.
  bool drain_socket();

  // Asks the senders' agents for what the consecutive kReceive instructions at the run's position lack.
  void request_missing_messages(const StepRun& run, bool is_limited_to_gaps);

  void record_request() { mailbox_.get_loss_estimator().record_request(); }
  [[nodiscard]] Nanoseconds get_request_delay(std::uint64_t bytes_in_flight) const {
    return mailbox_.get_loss_estimator().get_request_delay(region_.get_settings(), bytes_in_flight);
  }

  [[nodiscard]] Nanoseconds get_gap_request_delay() const {
    return mailbox_.get_loss_estimator().get_gap_request_delay(region_.get_settings());
  }
  // True if a message that `run` awaits has arrived in part, or a later segment has overtaken it. Its sender is then
  // probably not late.
  [[nodiscard]] bool has_gap(const StepRun& run) const;

 private:
  [[nodiscard]] MessageKey make_key(const StepRun& run, const plan::Instruction& instruction) const;
  [[nodiscard]] bool has_gap(const StepRun& run, const MessageKey& key) const;
  void write_message(const StepRun& run, const plan::Instruction& instruction, std::uint16_t redundant_step_count);
  void count_message(StepRun& run, const plan::Instruction& instruction);

  SharedRegion region_;
  int endpoint_;
  std::span<const LaneView> lanes_;
  Platform& platform_;
  Observer* observer_;
  Network& network_;
  Statistics& statistics_;
  Mailbox mailbox_;
  MessageWriter writer_;
  std::vector<Bytes> values_;
};

}  // namespace rankscan::protocol
