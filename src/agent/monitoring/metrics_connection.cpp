#include "agent/monitoring/metrics_connection.hpp"

#include <event2/buffer.h>
#include <event2/bufferevent.h>
#include <event2/event.h>

#include <new>

#include "system/file_descriptor.hpp"

namespace rankscan::agent {

MetricsConnection::MetricsConnection(bufferevent* socket, std::chrono::milliseconds lifetime)
    : socket_(socket), expiry_(nullptr, ::event_free) {
  const auto on_expiry = [](int /*descriptor*/, short /*flags*/, void* self) {
    static_cast<MetricsConnection*>(self)->close_socket();
  };
  const auto on_input = [](evbuffer* /*input*/, const evbuffer_cb_info* change, void* self) {
    auto& connection = *static_cast<MetricsConnection*>(self);
    connection.received_bytes_ += change->n_added;
    if (connection.received_bytes_ > kMaxReceivedBytes) ::event_active(connection.expiry_.get(), EV_TIMEOUT, 0);
  };
  const timeval timeout{.tv_sec = lifetime.count() / 1000, .tv_usec = lifetime.count() % 1000 * 1000};
  expiry_.reset(::event_new(::bufferevent_get_base(socket), -1, 0, on_expiry, this));
  if (!expiry_ || ::event_add(expiry_.get(), &timeout) != 0) throw std::bad_alloc();
  byte_counter_ = ::evbuffer_add_cb(::bufferevent_get_input(socket), on_input, this);
  if (byte_counter_ == nullptr) throw std::bad_alloc();
  ::bufferevent_incref(socket);
}

MetricsConnection::~MetricsConnection() {
  ::evbuffer_remove_cb_entry(::bufferevent_get_input(socket_), byte_counter_);
  close_socket();
  // The events are removed before the descriptor is closed, because another thread may reuse its number at once.
  // BEV_OPT_CLOSE_ON_FREE alone would defer the close, so a burst of connections could exhaust the descriptors.
  const FileDescriptor descriptor(::bufferevent_getfd(socket_));
  ::bufferevent_setfd(socket_, -1);
  ::bufferevent_decref(socket_);
}

// The server removes its callbacks when it ends the connection.
bool MetricsConnection::is_closed() const {
  bufferevent_event_cb on_event = nullptr;
  ::bufferevent_getcb(socket_, nullptr, nullptr, &on_event, nullptr);
  return on_event == nullptr;
}

void MetricsConnection::close_socket() {
  if (!is_closed()) ::bufferevent_trigger_event(socket_, BEV_EVENT_READING | BEV_EVENT_TIMEOUT, 0);
}

}  // namespace rankscan::agent
