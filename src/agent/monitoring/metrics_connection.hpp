// Bounds the time and the memory of one connection to --metrics. libevent's own timeout restarts at each byte, and it
// buffers whatever a client sends during a response.
#pragma once

#include <chrono>
#include <cstddef>
#include <memory>

struct bufferevent;
struct evbuffer_cb_entry;
struct event;

namespace rankscan::agent {

class MetricsConnection {
 public:
  static constexpr std::size_t kMaxReceivedBytes = 16'384;

  // Shares `socket` with the HTTP server, and has the server close it after `lifetime` or kMaxReceivedBytes.
  // `socket` has BEV_OPT_CLOSE_ON_FREE, so its descriptor stays open until this object is destroyed.
  MetricsConnection(bufferevent* socket, std::chrono::milliseconds lifetime);
  MetricsConnection(const MetricsConnection&) = delete;
  MetricsConnection& operator=(const MetricsConnection&) = delete;
  // Closes the connection. It must not run inside one of the connection's own callbacks.
  ~MetricsConnection();

  [[nodiscard]] bool is_closed() const;

 private:
  void close_socket();

  bufferevent* socket_;
  std::unique_ptr<event, void (*)(event*)> expiry_;
  evbuffer_cb_entry* byte_counter_ = nullptr;
  std::size_t received_bytes_ = 0;
};

}  // namespace rankscan::agent
