#include "transport/link_emulator.hpp"

#include "system/clock.hpp"
#include "system/random_id.hpp"
#include "transport/keys.hpp"

namespace rankscan::transport {

LinkEmulator::LinkEmulator(const protocol::LinkEmulation& link)
    : link_(link), random_(link == protocol::LinkEmulation() ? 1 : generate_random_id()) {}

std::optional<Nanoseconds> LinkEmulator::draw_delivery_time() {
  if (link_.loss_probability > 0 && std::bernoulli_distribution(link_.loss_probability)(random_)) return std::nullopt;
  if (link_.delay_ns == 0 && link_.jitter_ns == 0) return 0;
  const auto jitter_ns = std::uniform_int_distribution<Nanoseconds>(0, link_.jitter_ns)(random_);
  return get_monotonic_time() + link_.delay_ns + jitter_ns;
}

}  // namespace rankscan::transport
