#include "launcher/metrics_server.hpp"

#include <event2/buffer.h>
#include <event2/event.h>
#include <event2/http.h>
#include <fcntl.h>
#include <sys/eventfd.h>

#include "launcher/job_report.hpp"
#include "system/system_error.hpp"
#include "transport/address.hpp"

namespace rankscan::runtime {
namespace {

constexpr int kMaxHeaderBytes = 8192;
constexpr int kConnectionTimeoutSeconds = 10;

}  // namespace

FileDescriptor listen_for_metrics(const std::string& address) {
  transport::SocketAddress local(transport::resolve_host_and_port(address));
  const std::string action = "listen on --metrics " + address;
  FileDescriptor listener(
      check_system_call(::socket(local.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), action));
  const int is_enabled = 1;
  ::setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  check_system_call(::bind(listener.get(), local.get_pointer(), local.get_length()), action);
  check_system_call(::listen(listener.get(), SOMAXCONN), action);
  return listener;
}

MetricsServer::MetricsServer(int listener, protocol::JobReport report)
    : report_(std::move(report)),
      stop_event_(check_system_call(::eventfd(0, EFD_CLOEXEC), "create an eventfd")),
      events_(::event_base_new(), ::event_base_free),
      server_(events_ ? ::evhttp_new(events_.get()) : nullptr, ::evhttp_free) {
  const auto on_request = [](evhttp_request* request, void* self) {
    static_cast<MetricsServer*>(self)->answer_request(request);
  };
  const auto on_stop = [](int /*descriptor*/, short /*flags*/, void* events) {
    ::event_base_loopbreak(static_cast<event_base*>(events));
  };
  // The server closes the socket that it is given.
  if (!server_ || ::evhttp_accept_socket(server_.get(), ::fcntl(listener, F_DUPFD_CLOEXEC, 0)) != 0 ||
      ::evhttp_set_cb(server_.get(), "/metrics", on_request, this) != 0 ||
      ::event_base_once(events_.get(), stop_event_.get(), EV_READ, on_stop, events_.get(), nullptr) != 0) {
    throw Error(StatusCode::kResourceExhausted, "cannot start the HTTP server of --metrics");
  }
  ::evhttp_set_allowed_methods(server_.get(), EVHTTP_REQ_GET);
  ::evhttp_set_max_headers_size(server_.get(), kMaxHeaderBytes);
  ::evhttp_set_max_body_size(server_.get(), 0);
  ::evhttp_set_timeout(server_.get(), kConnectionTimeoutSeconds);
  thread_ = std::thread(::event_base_dispatch, events_.get());
}

MetricsServer::~MetricsServer() {
  ::eventfd_write(stop_event_.get(), 1);
  thread_.join();
}

void MetricsServer::set_report(protocol::JobReport report) {
  const std::scoped_lock lock(mutex_);
  report_ = std::move(report);
}

void MetricsServer::answer_request(evhttp_request* request) {
  std::unique_lock lock(mutex_);
  const std::string text = format_metrics(report_);
  lock.unlock();
  ::evhttp_add_header(::evhttp_request_get_output_headers(request), "Content-Type", "text/plain; version=0.0.4");
  ::evbuffer_add(::evhttp_request_get_output_buffer(request), text.data(), text.size());
  ::evhttp_send_reply(request, HTTP_OK, "OK", nullptr);
}

}  // namespace rankscan::runtime
