// Answers receivers' requests in the agent, with the messages that the host's leaders have left in shared memory.
#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "protocol/messaging/grant_server.hpp"
#include "protocol/policy/lost_answer_monitor.hpp"
#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

// It needs no log of the messages: it rebuilds a lane's routine from the plan, and reads how far the lane has sent.
class MessageSource {
 public:
  MessageSource(const SharedRegion& region, Network& network) : region_(region), server_(region, network) {}

  // `endpoint` has finished `execution` under Agreement::kSurvivors, so it holds every endpoint's input.
  void set_committed_execution(ExecutionIndex execution, int endpoint) {
    committed_execution_ = execution;
    committed_endpoint_ = endpoint;
  }
  [[nodiscard]] ExecutionIndex get_committed_execution() const { return committed_execution_; }
  // The greatest execution that a receiver has asked for.
  [[nodiscard]] ExecutionIndex get_requested_execution() const { return requested_execution_; }

  // Ignores a datagram that is not a request. Returns a cause if the request shows mismatched calls, or a broken link
  // while the ranks have a longer timeout than the epoch.
  std::optional<Cause> on_datagram(Nanoseconds now, Bytes datagram);
  void on_tick(Nanoseconds now) { server_.send_bursts(now); }
  [[nodiscard]] Nanoseconds get_next_deadline() const { return server_.get_next_deadline(); }

 private:
  [[nodiscard]] bool is_well_formed(const TransferRequest& request) const;
  const plan::LaneRoutine& find_routine(int endpoint, const ExecutionDescriptor& descriptor);
  std::optional<OutboundMessage> find_sent_message(const Grant& grant, const ExecutionDescriptor& descriptor);
  [[nodiscard]] std::optional<OutboundMessage> find_endpoint_inputs(ExecutionIndex execution) const;
  [[nodiscard]] OutboundMessage make_message(int endpoint, int entry, std::uint64_t stride,
                                             std::span<const plan::ValueRef> values, plan::Extent extent) const;

  SharedRegion region_;
  GrantServer server_;
  LostAnswerMonitor lost_answers_;
  ExecutionIndex requested_execution_ = 0;
  ExecutionIndex committed_execution_ = 0;
  int committed_endpoint_ = 0;
  std::map<std::tuple<int, std::uint64_t, int>, plan::LaneRoutine> routines_;  // By endpoint, hash and variant.
};

}  // namespace rankscan::protocol
