#include "rankscan/request.hpp"

#include <utility>

#include "runtime/communicator_state.hpp"

namespace rankscan {

[[gnu::hot]] Request::Request(std::shared_ptr<runtime::CommunicatorState> state, protocol::PendingCall* call) noexcept
    : state_(std::move(state)), call_(call) {}

[[gnu::hot]] Request::Request(Request&& other) noexcept
    : state_(std::move(other.state_)), call_(std::exchange(other.call_, nullptr)) {}

[[gnu::hot]] Request& Request::operator=(Request&& other) noexcept {
  Request previous(std::move(other));
  std::swap(state_, previous.state_);
  std::swap(call_, previous.call_);
  return *this;
}

[[gnu::hot]] Request::~Request() {
  if (call_ == nullptr) return;
  static_cast<void>(state_->wait(*call_));
  state_->release(*call_);
}

[[gnu::hot]] Status Request::wait() { return call_ == nullptr ? Status() : state_->wait(*call_); }

std::optional<Status> Request::test() {
  if (call_ != nullptr && !call_->outcome && !state_->get_epoch().test(*call_, protocol::Goal::kOutcome)) {
    return std::nullopt;
  }
  return wait();
}

[[gnu::hot]] Provisional Request::wait_provisional() {
  if (call_ == nullptr) return {};
  if (call_->call.commit == Commit::kDeferred && !call_->outcome) {
    state_->get_epoch().wait_until(*call_, protocol::Goal::kValue);
    return state_->get_epoch().get_engine().read_value(*call_);
  }
  Provisional result{.status = wait()};
  if (!result.status.ok()) return result;
  const auto make_view = [&](const void* output) {
    return protocol::Bytes(static_cast<const std::byte*>(output), output == nullptr ? 0 : call_->get_byte_count());
  };
  result.prefix = make_view(call_->call.prefix);
  result.total = make_view(call_->call.total);
  return result;
}

}  // namespace rankscan
