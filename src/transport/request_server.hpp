// Answers requests on secure streams, with a bounded number of connections. Only a request in progress has a thread.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "base/buffer_pool.hpp"
#include "transport/secure_stream.hpp"

namespace rankscan::transport {

inline constexpr std::size_t kMaxRequestBytes = 256;  // Unless a server sets another limit.

// The server cannot answer the request, and a repetition would not change that.
class RequestRefusal : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Returns the reply, or throws RequestRefusal, which the client receives. Any other exception closes the connection.
// Calls are concurrent, and `request` is authentic.
using RequestHandler = std::function<std::vector<std::byte>(Bytes request)>;

// Throws StreamError; or RequestRefusal, after which `stream` is still usable.
std::vector<std::byte> send_request(SecureStream& stream, Bytes request, std::size_t max_reply_bytes,
                                    const WaitLimit& limit);
// The same for a request that is the concatenation of `parts`.
std::vector<std::byte> send_request_parts(SecureStream& stream, std::span<const Bytes> parts,
                                          std::size_t max_reply_bytes, const WaitLimit& limit);

class RequestServer {
 public:
  static constexpr std::size_t kMaxConnectionCount = 256;

  // At the limit, a new connection with the key waits until it can replace one that is idle.
  RequestServer(FileDescriptor listener, const protocol::Key& key, RequestHandler handle_request,
                std::size_t max_connection_count = kMaxConnectionCount,
                std::size_t max_request_bytes = kMaxRequestBytes);
  RequestServer(const RequestServer&) = delete;
  RequestServer& operator=(const RequestServer&) = delete;
  // Closes all connections, and waits for the running handlers.
  ~RequestServer();

  void set_max_connection_count(std::size_t count);

 private:
  struct Connection {
    SecureStream stream;
    Nanoseconds eviction_time = kNever;  // From then on, a new connection may replace it.
    bool is_idle = false;                // poller_ watches it.
  };

  // Its greeting has not arrived yet. It does not count against max_connection_count_.
  struct PendingConnection {
    FileDescriptor socket;
    Nanoseconds deadline = 0;
  };

  void accept_connections(const std::stop_token& stop_token);
  void poll_connections(const std::stop_token& stop_token);
  void accept_connection();
  void check_greeting(FileDescriptor socket, const std::stop_token& stop_token);
  void wait_for_free_connection(const std::stop_token& stop_token);
  void start_connection(FileDescriptor socket);
  void close_idle_connections(Nanoseconds now);
  void run_worker(std::list<std::jthread>::iterator worker);
  // Returns false if the connection must be closed.
  bool serve_request(Connection& connection);
  void set_eviction_delay(Connection& connection, Nanoseconds delay_ns);
  // These need the mutex.
  void keep_worker_waiting();
  void watch_connection(Connection& connection, int operation);

  FileDescriptor listener_;
  protocol::Key key_;
  RequestHandler handle_request_;
  std::size_t max_request_bytes_;
  BufferPool request_buffers_;
  FileDescriptor poller_;      // It gives each readable connection to one worker, which alone may then remove it.
  FileDescriptor stop_event_;  // It wakes all workers.
  std::deque<PendingConnection> pending_connections_;  // The oldest is the first. Only acceptor_ uses them.

  std::mutex mutex_;  // Guards the rest, and all but the stream of each connection.
  std::condition_variable changed_;
  std::size_t max_connection_count_;
  std::map<int, Connection> connections_;  // By descriptor.
  std::list<std::jthread> workers_;
  std::size_t waiting_worker_count_ = 0;
  std::jthread exited_worker_;  // The next one to exit joins it.
  bool is_stopping_ = false;
  std::jthread acceptor_;
};

}  // namespace rankscan::transport
