// A request server that runs as long as the launcher does, whether or not its host has ranks or an agent, and the table
// through which this host's ranks find the servers of all hosts.
//
// The server is a child process, because a launcher must have no thread, and because a read of a failed disk can block
// forever. It listens on the TCP port with the number of the agent's UDP port, so a membership has its address too.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <string>

#include "job/host_table.hpp"
#include "launcher/input_probe.hpp"
#include "protocol/membership/membership.hpp"
#include "transport/request_server.hpp"

namespace rankscan::launcher {

class HostService {
 public:
  // The last two arguments are those of InputProbe.
  explicit HostService(transport::RequestHandler handle_request, std::function<void()> read_input = nullptr,
                       bool is_input_readable = true);
  HostService(const HostService&) = delete;
  HostService& operator=(const HostService&) = delete;
  ~HostService();

  // For job::HostTable.
  [[nodiscard]] std::string get_table_path() const { return table_.get_path(); }

  // Before start_server. Each server process runs `task` on a thread. It must not throw, and inherits no descriptor.
  void set_background_task(std::function<void()> task) { background_task_ = std::move(task); }

  // The launcher calls these two while it blocks the termination signals. The server inherits that, and so serves
  // until the end of a drain. A server that has exited is restarted.
  void start_server(const protocol::Key& job_key, int agent_socket, int node_count);
  void on_child_reaped(pid_t process);

  // The agent calls it with its latest membership, which may be null or unchanged.
  void publish_hosts(const protocol::Membership* membership, const protocol::Peer& self);
  [[nodiscard]] InputProbe& get_input_probe() { return input_probe_; }

 private:
  void fork_server(bool is_restart);
  [[noreturn]] void run_server(bool is_restart) const;
  [[nodiscard]] std::atomic_ref<std::byte> get_join_flag() const { return std::atomic_ref(*join_flag_); }
  void wait_for_join() const;

  transport::RequestHandler handle_request_;
  InputProbe input_probe_;
  std::function<void()> background_task_;
  job::HostTable table_;
  std::shared_ptr<std::byte> join_flag_;  // The agent sets it, and the server reads it.
  Nanoseconds join_deadline_ = 0;
  protocol::Key stream_key_{};
  protocol::Address address_;
  int node_count_ = 0;
  pid_t server_ = 0;
  protocol::MembershipVersion published_version_;
};

}  // namespace rankscan::launcher
