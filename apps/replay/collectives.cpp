#include "replay/collectives.hpp"

#include <algorithm>
#include <chrono>
#include <thread>

namespace rankscan::replay {
namespace {

template <typename Function>
std::uint64_t reduce_value(Communicator& communicator, const char* name, std::uint64_t identity, Function function,
                           std::uint64_t value) {
  const auto operation = make_operator(name, identity, function, {.is_exact = true});
  communicator.all_reduce({&value, 1}, {&value, 1}, operation).throw_if_failed();
  return value;
}

}  // namespace

std::uint64_t reduce_minimum(Communicator& communicator, std::uint64_t value) {
  const auto get_minimum = [](std::uint64_t lower, std::uint64_t upper) noexcept { return std::min(lower, upper); };
  return reduce_value(communicator, "minimum", UINT64_MAX, get_minimum, value);
}

std::uint64_t reduce_sum(Communicator& communicator, std::uint64_t value) {
  const auto get_sum = [](std::uint64_t lower, std::uint64_t upper) noexcept { return lower + upper; };
  return reduce_value(communicator, "sum", 0, get_sum, value);
}

Snapshot select_latest_snapshot(Communicator& communicator, const Snapshot& offer) {
  // The minimum of this key has the highest step, and among its owners the lowest rank.
  constexpr unsigned kRankBits = 24;
  const std::uint64_t key = reduce_minimum(communicator, (~offer.step << kRankBits) | communicator.rank());
  std::vector<std::byte> bytes = encode_snapshot(offer);
  communicator.broadcast(bytes, static_cast<int>(key % (1U << kRankBits))).throw_if_failed();
  return decode_snapshot(bytes);
}

bool elect_host_leader(Communicator& communicator) {
  // The launcher gives each host consecutive ranks, and numbers the hosts in rank order.
  const auto operation = make_operator(
      "maximum", -1, [](int lower, int upper) noexcept { return std::max(lower, upper); }, {.is_exact = true});
  const int host_index = communicator.get_host_index();
  int previous_host_index = -1;
  communicator.exclusive_scan({&host_index, 1}, {&previous_host_index, 1}, operation).throw_if_failed();
  return previous_host_index != host_index;
}

void wait_until_all(Communicator& communicator, const std::function<bool()>& is_ready) {
  constexpr std::chrono::microseconds kMaxDelay(10'000);
  for (std::chrono::microseconds delay(100); reduce_minimum(communicator, is_ready() ? 1 : 0) == 0;
       delay = std::min(delay * 2, kMaxDelay)) {
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace rankscan::replay
