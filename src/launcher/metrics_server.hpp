// The HTTP endpoint of --metrics. It has its own thread, so that no client can delay the agent.
#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "protocol/status/status_messages.hpp"
#include "system/file_descriptor.hpp"

struct event_base;
struct evhttp;
struct evhttp_request;

namespace rankscan::runtime {

// `address` is HOST:PORT. Throws Error.
FileDescriptor listen_for_metrics(const std::string& address);

class MetricsServer {
 public:
  // `listener` outlives the server. Throws Error.
  MetricsServer(int listener, protocol::JobReport report);
  MetricsServer(const MetricsServer&) = delete;
  MetricsServer& operator=(const MetricsServer&) = delete;
  ~MetricsServer();

  void set_report(protocol::JobReport report);

 private:
  void answer_request(evhttp_request* request);

  std::mutex mutex_;
  protocol::JobReport report_;
  FileDescriptor stop_event_;
  std::unique_ptr<event_base, void (*)(event_base*)> events_;
  std::unique_ptr<evhttp, void (*)(evhttp*)> server_;
  std::thread thread_;
};

}  // namespace rankscan::runtime
