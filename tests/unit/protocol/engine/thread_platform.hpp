// The platform of engines that share one process and one endpoint.
#pragma once

#include <gtest/gtest.h>

#include "protocol/platform.hpp"
#include "system/clock.hpp"
#include "system/futex.hpp"

namespace rankscan::protocol {

class ThreadPlatform final : public Platform, public Network {
 public:
  Nanoseconds get_time() override { return get_monotonic_time(); }
  void wake_all(std::atomic<std::uint32_t>& word) override { wake_futex(word); }
  void notify_agent() override { ADD_FAILURE() << "a rank raised a cause"; }
  void send(const Address& /*destination*/, std::span<const Bytes> /*parts*/) override {
    ADD_FAILURE() << "one endpoint sends no datagram";
  }
  void flush() override {}
  std::optional<Datagram> receive() override { return std::nullopt; }
};

}  // namespace rankscan::protocol
