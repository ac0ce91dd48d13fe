// The HTTP endpoint of --metrics. It has its own thread, so that no client can delay the agent.
#pragma once

#include <chrono>
#include <list>
#include <memory>
#include <mutex>
#include <thread>

#include "agent/monitoring/metrics_connection.hpp"
#include "protocol/status/status_messages.hpp"
#include "system/file_descriptor.hpp"

struct event_base;
struct evhttp;
struct evhttp_request;

namespace rankscan::agent {

// `address` is HOST:PORT. Throws Error.
FileDescriptor listen_for_metrics(const std::string& address);

class MetricsServer {
 public:
  // A further connection closes the oldest, so idle clients neither exhaust the agent's descriptors nor block a scrape.
  static constexpr std::size_t kMaxConnectionCount = 32;

  // `listener` outlives the server. Throws Error.
  MetricsServer(int listener, protocol::JobReport report,
                std::chrono::milliseconds connection_lifetime = std::chrono::seconds(10));
  MetricsServer(const MetricsServer&) = delete;
  MetricsServer& operator=(const MetricsServer&) = delete;
  ~MetricsServer();

  void set_report(protocol::JobReport report);

 private:
  void dispatch_events();
  void remove_closed_connections();
  bufferevent* add_connection();
  void answer_request(evhttp_request* request);

  std::mutex mutex_;
  protocol::JobReport report_;
  std::chrono::milliseconds connection_lifetime_;
  FileDescriptor stop_event_;
  std::unique_ptr<event_base, void (*)(event_base*)> events_;
  std::unique_ptr<evhttp, void (*)(evhttp*)> server_;
  std::list<MetricsConnection> connections_;  // The oldest is first.
  std::thread thread_;
};

}  // namespace rankscan::agent
