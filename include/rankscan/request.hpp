// A call in flight.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>

#include "rankscan/export.h"
#include "rankscan/operator.hpp"
#include "rankscan/status.hpp"

namespace rankscan {

namespace runtime {
class CommunicatorState;
}
namespace protocol {
struct PendingCall;
}
class Request;
namespace detail {
class Lane;
// Request::test for a thread that advances a call which the program does not await yet.
RANKSCAN_EXPORT std::optional<Status> test_without_timeout(Request& request);
// Throws Error(kInvalidArgument) if both types are known and differ.
RANKSCAN_EXPORT void check_view_type(const std::type_info* view_type, const std::type_info* element_type);
}  // namespace detail

// The exact value of a call whose outcome is not agreed yet. The views are valid until the communicator's next call
// starts, or this request completes (recover() completes all) or is destroyed. A view of an output that the collective
// lacks is empty.
struct Provisional {
  Status status{};
  std::span<const std::byte> prefix{};
  std::span<const std::byte> total{};
  const std::type_info* element_type = nullptr;  // OperatorView::element_type of the call.

  // Both throw Error(kInvalidArgument) unless T is the element type of the call, or a byte type.
  template <typename T>
  [[nodiscard]] std::span<const T> get_prefix() const {
    return cast_view<T>(prefix);
  }
  template <typename T>
  [[nodiscard]] std::span<const T> get_total() const {
    return cast_view<T>(total);
  }

 private:
  template <typename T>
  [[nodiscard]] std::span<const T> cast_view(std::span<const std::byte> bytes) const {
    constexpr bool kIsByte =
        std::is_same_v<T, std::byte> || std::is_same_v<T, unsigned char> || std::is_same_v<T, char>;
    const std::type_info* view_type = detail::get_type_info<T>();
    if (!kIsByte && view_type != element_type) detail::check_view_type(view_type, element_type);
    return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
  }
};

// The call's buffers must stay valid until the request completes; a deferred call releases its input when
// wait_provisional returns. Calls advance only inside methods of their own communicator and its requests. The timeout
// runs from the first test or wait. Destroying an incomplete request waits for it.
class RANKSCAN_EXPORT Request {
 public:
  Request() noexcept = default;  // Complete, with an ok status.
  Request(Request&& other) noexcept;
  Request& operator=(Request&& other) noexcept;
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;
  ~Request();

  // Returns the agreed outcome. For a deferred call, all ranks order the first wait or test identically among their
  // calls, because it runs a barrier if no later call carries the agreement.
  Status wait();
  // Like wait, but returns nullopt instead of blocking.
  std::optional<Status> test();
  // For a blocking call this is wait, with views of the outputs.
  Provisional wait_provisional();

 private:
  friend class Communicator;
  friend class detail::Lane;
  friend std::optional<Status> detail::test_without_timeout(Request& request);
  Request(std::shared_ptr<runtime::CommunicatorState> state, protocol::PendingCall* call,
          std::shared_ptr<const void> owner = nullptr) noexcept;

  std::shared_ptr<runtime::CommunicatorState> state_;
  protocol::PendingCall* call_ = nullptr;
  std::shared_ptr<const void> owner_;  // Of the operator.
};

}  // namespace rankscan
