// The agent's connections to the ranks of its host.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "job/rank_messages.hpp"
#include "system/process_info.hpp"
#include "system/unix_socket.hpp"

namespace rankscan::agent {

// Decides whether a process of the same user may connect with this Hello. It throws Error to refuse. Its result, if
// that is open, is passed to the process for kill_on_hangup.
using AdmissionHandler = std::function<FileDescriptor(const job::Hello& hello, pid_t process)>;

class RankServer {
 public:
  struct Handlers {
    AdmissionHandler admit_process;                                                 // Empty under a foreign launcher.
    std::function<void(int job_rank, const job::RankMessage& message)> on_message;  // The first is an accepted Hello.
    std::function<void(int job_rank, pid_t process)> on_disconnect;
  };

  RankServer(FileDescriptor listener, Handlers handlers);

  // Readable when process_events has work.
  [[nodiscard]] int get_descriptor() const { return poller_.get(); }
  void process_events();
  // Refuses all further connections, but keeps the name of the socket.
  void stop_listening();
  // Closes the listener and all connections, without calling a handler.
  void close_sockets();
  // Handles what a rank sent before it exited, and closes its connection without calling on_disconnect.
  void disconnect(int job_rank);
  // Has no effect if the rank is not connected. It does not block: a reply waits in a queue while the socket is full.
  void send_reply(int job_rank, const job::AttachReply& reply, std::span<const int> descriptors = {});

  [[nodiscard]] std::optional<pid_t> get_process(int job_rank) const;
  [[nodiscard]] bool has_connections() const { return !connections_.empty(); }

 private:
  struct QueuedReply {
    job::AttachReply message;
    std::vector<FileDescriptor> descriptors;
  };

  struct Connection {
    FileDescriptor socket;
    pid_t process = 0;
    std::optional<int> job_rank;   // From the Hello.
    FileDescriptor exit_notifier;  // Readable once `process` has exited. Closed if a launcher reports that.
    // At most one for each request of the rank. The poller watches the socket for room while there is any.
    std::deque<QueuedReply> queued_replies;
  };

  void accept_connections();
  void watch_exit(Connection& connection);
  void end_connection_of_exited_process(int exit_notifier);
  bool read_messages(Connection& connection);
  // Throws Error to refuse the connection.
  void admit(Connection& connection, const std::optional<job::RankMessage>& message);
  void close_connection(int socket);
  void send_queued_replies(Connection& connection);
  void set_watched_events(const Connection& connection);

  FileDescriptor listener_;
  FileDescriptor poller_;
  Handlers handlers_;
  std::map<int, Connection> connections_;  // By socket.
  std::map<int, int> sockets_by_rank_;
  // The last connection to end stays open until the agent exits, so that its rank can wait for that.
  FileDescriptor last_socket_;
};

}  // namespace rankscan::agent
