// Connects the state machines of protocol/termination/idle_host_notice.hpp to the agent's socket and its
// NoticeHandlers.
#pragma once

#include <future>

#include "agent/agent_socket.hpp"
#include "protocol/membership/formation.hpp"
#include "protocol/termination/idle_host_notice.hpp"

namespace rankscan::agent {

// Follows "waiting for".
std::string describe_notice_wait(const std::vector<int>& host_ids);

class NoticeService {
 public:
  // The arguments outlive the service. It does nothing without AgentOptions::notices.
  NoticeService(const AgentOptions& options, AgentSocket& socket, const protocol::Formation& job);

  void on_message(Nanoseconds now, const protocol::Address& source, const protocol::NoticeMessage& message);
  void on_tick(Nanoseconds now);

  // One of the hosts for which the ranks have waited for a noticeable time.
  [[nodiscard]] std::optional<int> find_awaited_host(Nanoseconds now) const;
  [[nodiscard]] Nanoseconds get_next_deadline() const;

 private:
  void follow_membership(Nanoseconds now);
  void warn_of_wait(Nanoseconds now);
  void process_notices(const NoticeHandlers& handlers);

  const std::optional<NoticeHandlers>& handlers_;
  AgentSocket& socket_;
  const protocol::Formation& job_;
  protocol::NoticeSender sender_;
  protocol::NoticeReceiver receiver_;
  std::shared_ptr<const protocol::Membership> membership_;
  Nanoseconds poll_time_ = kNever;
  Nanoseconds wait_start_time_ = kNever;
  Nanoseconds warning_delay_ns_ = 0;  // From wait_start_time_ to the next warning.
  std::uint64_t processed_id_ = 0;    // Of the notice of the next field.
  std::future<std::string> processing_;
};

}  // namespace rankscan::agent
