#include "rankscan/request.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/type_name.hpp"
#include "rank/communicator_state.hpp"

namespace rankscan {

void detail::check_view_type(const std::type_info* view_type, const std::type_info* element_type) {
  if (view_type == nullptr || element_type == nullptr || *view_type == *element_type) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("the view type is {}, but the element type of the call is {}",
                          demangle_type_name(view_type->name()), demangle_type_name(element_type->name())));
}

[[gnu::hot]] Request::Request(std::shared_ptr<runtime::CommunicatorState> state, protocol::PendingCall* call,
                              std::shared_ptr<const void> owner) noexcept
    : state_(std::move(state)), call_(call), owner_(std::move(owner)) {}

[[gnu::hot]] Request::Request(Request&& other) noexcept
    : state_(std::move(other.state_)), call_(std::exchange(other.call_, nullptr)), owner_(std::move(other.owner_)) {}

[[gnu::hot]] Request& Request::operator=(Request&& other) noexcept {
  Request previous(std::move(other));
  std::swap(state_, previous.state_);
  std::swap(call_, previous.call_);
  std::swap(owner_, previous.owner_);
  return *this;
}

[[gnu::hot]] Request::~Request() {
  if (call_ == nullptr) return;
  static_cast<void>(state_->wait(*call_));
  state_->release(*call_);
  state_->get_epoch().discard_idle_exception();
}

[[gnu::hot]] Status Request::wait() {
  if (call_ == nullptr) return {};
  const Status& status = state_->wait(*call_);
  if (!status.ok()) state_->get_loop_state().position.record_returned_failure(call_->sequence);
  state_->get_epoch().rethrow_idle_exception();
  return status;
}

std::optional<Status> Request::test() {
  if (call_ != nullptr && !state_->test(*call_)) return std::nullopt;
  return wait();
}

std::optional<Status> detail::test_without_timeout(Request& request) {
  std::optional<Status> outcome = request.test();
  if (!outcome) request.call_->deadline = 0;
  return outcome;
}

[[gnu::hot]] Provisional Request::wait_provisional() {
  if (call_ == nullptr) return {};
  if (call_->call.commit == Commit::kDeferred && !call_->outcome && !call_->group) {
    state_->get_epoch().wait_until(*call_, protocol::Goal::kValue);
    state_->get_epoch().rethrow_idle_exception();
    Provisional value = state_->get_epoch().get_engine().read_value(*call_);
    detail::PositionTracker& position = state_->get_loop_state().position;
    if (value.status.ok()) {
      position.record_provisional_value(call_->sequence);
    } else {
      position.record_returned_failure(call_->sequence, /*is_provisional=*/true);
    }
    return value;
  }
  Provisional result{.status = wait(), .element_type = call_->call.operation.element_type};
  if (!result.status.ok()) return result;
  const auto make_view = [&](const void* output) {
    return Bytes(static_cast<const std::byte*>(output), output == nullptr ? 0 : call_->get_byte_count());
  };
  result.prefix = make_view(call_->group ? call_->prefix_value : call_->call.prefix);
  if (protocol::gets_total(call_->call, state_->get_rank()))
    result.total = make_view(call_->group ? call_->total_value : call_->call.total);
  return result;
}

}  // namespace rankscan
