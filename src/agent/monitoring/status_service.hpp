// Connects protocol::StatusNode to the agent's socket and to the placement policy. It also answers `rankscan status`
// and `rankscan stop`.
#pragma once

#include <map>

#include "agent/agent_socket.hpp"
#include "agent/notice_service.hpp"
#include "protocol/membership/agent_core.hpp"
#include "protocol/status/status_node.hpp"
#include "transport/keys.hpp"

namespace rankscan::agent {

class StatusService {
 public:
  // The arguments outlive the service.
  StatusService(const AgentOptions& options, AgentSocket& socket, protocol::AgentCore& core,
                const NoticeService& notices);

  void on_message(Nanoseconds now, const protocol::StatusMessage& message) { node_.on_message(now, message); }
  void on_request(Nanoseconds now, const protocol::Address& source, const protocol::StatusRequest& request);
  void on_tick(Nanoseconds now);

  [[nodiscard]] Nanoseconds get_next_deadline() const { return node_.get_next_deadline(); }
  [[nodiscard]] protocol::JobReport make_local_report(Nanoseconds now) const;

 private:
  void observe_host(Nanoseconds now);
  [[nodiscard]] std::string describe_awaited_hosts(Nanoseconds now) const;
  void confirm_stop_requests(Nanoseconds now);
  void complete_report(Nanoseconds now, protocol::JobReport& report) const;

  const AgentOptions& options_;
  AgentSocket& socket_;
  protocol::AgentCore& core_;
  const NoticeService& notices_;
  const protocol::HostedCommunicator& job_;
  protocol::Key token_key_ = transport::generate_key();
  protocol::StatusNode node_;
  protocol::JobPerformance performance_;
  // The stop requests that await the job's end, by request_id.
  std::map<std::uint64_t, std::pair<protocol::Address, protocol::StatusResponse>> stop_responses_;
};

}  // namespace rankscan::agent
