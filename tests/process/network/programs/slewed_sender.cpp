// Sends itself one datagram, and prints its transit time in nanoseconds. During the sending, the clocks that a time
// daemon slews are an hour behind, as if they belonged to a host whose daemon has slowed them.
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <ctime>
#include <iostream>

#include "transport/epoch_link.hpp"
#include "transport/keys.hpp"
#include "unit/transport/loopback.hpp"

namespace {

std::time_t clock_offset_seconds = 0;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME) time->tv_sec += clock_offset_seconds;
  return result;
}

int main() try {
  using namespace rankscan::transport;
  const LoopbackSocket socket;
  const rankscan::protocol::EpochSettings settings{.epoch_id = 1, .key = generate_key()};
  EpochLink sender(socket.get(), settings, 0);
  EpochLink receiver(socket.get(), settings, 1);
  clock_offset_seconds = -3600;
  sender.send(socket.address, std::array{to_bytes("text")});
  sender.flush();
  clock_offset_seconds = 0;
  socket.wait_for_datagram();
  std::cout << receiver.receive().value().transit_ns << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
