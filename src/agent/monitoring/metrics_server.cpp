#include "agent/monitoring/metrics_server.hpp"

#include <event2/buffer.h>
#include <event2/bufferevent.h>
#include <event2/event.h>
#include <event2/http.h>
#include <event2/listener.h>
#include <fcntl.h>
#include <sys/eventfd.h>

#include "agent/monitoring/job_report.hpp"
#include "system/system_error.hpp"
#include "transport/address.hpp"

namespace rankscan::agent {
namespace {

constexpr int kMaxHeaderBytes = 8192;

// The listener stays readable while accept() fails, as it does without a free descriptor.
void on_accept_error(evconnlistener* /*listener*/, void* /*server*/) {
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
}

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

MetricsServer::MetricsServer(int listener, protocol::JobReport report, std::chrono::milliseconds connection_lifetime)
    : report_(std::move(report)),
      connection_lifetime_(connection_lifetime),
      stop_event_(check_system_call(::eventfd(0, EFD_CLOEXEC), "create an eventfd")),
      events_(::event_base_new(), ::event_base_free),
      server_(events_ ? ::evhttp_new(events_.get()) : nullptr, ::evhttp_free) {
  const auto on_connection = [](event_base* /*events*/, void* self) {
    return static_cast<MetricsServer*>(self)->add_connection();
  };
  const auto on_request = [](evhttp_request* request, void* self) {
    static_cast<MetricsServer*>(self)->answer_request(request);
  };
  const auto on_stop = [](int /*descriptor*/, short /*flags*/, void* events) {
    ::event_base_loopbreak(static_cast<event_base*>(events));
  };
  // The server closes the socket that it is given.
  evhttp_bound_socket* socket =
      server_ ? ::evhttp_accept_socket_with_handle(server_.get(), ::fcntl(listener, F_DUPFD_CLOEXEC, 0)) : nullptr;
  if (socket == nullptr || ::evhttp_set_cb(server_.get(), "/metrics", on_request, this) != 0 ||
      ::event_base_once(events_.get(), stop_event_.get(), EV_READ, on_stop, events_.get(), nullptr) != 0) {
    throw Error(StatusCode::kResourceExhausted, "cannot start the HTTP server of --metrics");
  }
  ::evhttp_set_allowed_methods(server_.get(), EVHTTP_REQ_GET);
  ::evhttp_set_max_headers_size(server_.get(), kMaxHeaderBytes);
  ::evhttp_set_max_body_size(server_.get(), 0);
  ::evhttp_set_bevcb(server_.get(), on_connection, this);
  ::evconnlistener_set_error_cb(::evhttp_bound_socket_get_listener(socket), on_accept_error);
  thread_ = std::thread(&MetricsServer::dispatch_events, this);
}

MetricsServer::~MetricsServer() {
  ::eventfd_write(stop_event_.get(), 1);
  thread_.join();
}

void MetricsServer::set_report(protocol::JobReport report) {
  const std::scoped_lock lock(mutex_);
  report_ = std::move(report);
}

void MetricsServer::dispatch_events() {
  while (::event_base_loop(events_.get(), EVLOOP_ONCE) == 0 && ::event_base_got_break(events_.get()) == 0) {
    remove_closed_connections();
  }
}

void MetricsServer::remove_closed_connections() {
  connections_.remove_if([](const MetricsConnection& connection) { return connection.is_closed(); });
}

bufferevent* MetricsServer::add_connection() {
  remove_closed_connections();
  if (connections_.size() == kMaxConnectionCount) connections_.pop_front();
  // Without BEV_OPT_CLOSE_ON_FREE the HTTP server would close the descriptor while its events are still registered.
  bufferevent* socket = ::bufferevent_socket_new(events_.get(), -1, BEV_OPT_CLOSE_ON_FREE);
  if (socket != nullptr) connections_.emplace_back(socket, connection_lifetime_);
  return socket;
}

void MetricsServer::answer_request(evhttp_request* request) {
  std::unique_lock lock(mutex_);
  const std::string text = format_metrics(report_);
  lock.unlock();
  ::evhttp_add_header(::evhttp_request_get_output_headers(request), "Content-Type", "text/plain; version=0.0.4");
  // A client that reused the connection could send a request just as its lifetime ends.
  ::evhttp_add_header(::evhttp_request_get_output_headers(request), "Connection", "close");
  ::evbuffer_add(::evhttp_request_get_output_buffer(request), text.data(), text.size());
  ::evhttp_send_reply(request, HTTP_OK, "OK", nullptr);
}

}  // namespace rankscan::agent
