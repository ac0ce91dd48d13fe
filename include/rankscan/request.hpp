// A call in flight.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>

#include "rankscan/export.h"
#include "rankscan/status.hpp"

namespace rankscan {

namespace runtime {
class CommunicatorState;
}
namespace protocol {
struct PendingCall;
}

// The exact value of a call whose outcome is not agreed yet. The views are valid until the communicator's next call
// starts, or this request completes (recover() completes all) or is destroyed. A view of an output that the collective
// lacks is empty.
struct Provisional {
  Status status;
  std::span<const std::byte> prefix;
  std::span<const std::byte> total;

  template <typename T>
  [[nodiscard]] std::span<const T> get_prefix() const noexcept {
    return {reinterpret_cast<const T*>(prefix.data()), prefix.size() / sizeof(T)};
  }
  template <typename T>
  [[nodiscard]] std::span<const T> get_total() const noexcept {
    return {reinterpret_cast<const T*>(total.data()), total.size() / sizeof(T)};
  }
};

// The call's buffers and operator belong to the request until it completes; a deferred call releases its input when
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
  Request(std::shared_ptr<runtime::CommunicatorState> state, protocol::PendingCall* call) noexcept;

  std::shared_ptr<runtime::CommunicatorState> state_;
  protocol::PendingCall* call_ = nullptr;
};

}  // namespace rankscan
