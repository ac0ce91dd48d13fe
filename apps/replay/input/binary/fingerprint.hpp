// The hash of an input's events and book names. It is a polynomial in the hashes of the events, so those of consecutive
// ranges combine, and a range needs no index. Stored runs depend on its value.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <tuple>

#include "replay/hash.hpp"
#include "replay/input/event.hpp"
#include "replay/input/polynomial_hash.hpp"

namespace rankscan::replay {

class Fingerprinter {
 public:
  void append_event(const Event& event) noexcept {
    const std::uint64_t labels = event.book | std::uint64_t{static_cast<std::uint8_t>(event.kind)} << 32U |
                                 std::uint64_t{static_cast<std::uint8_t>(event.fee_kind)} << 40U;
    const std::uint64_t hash =
        hash_object(std::array{event.quantity, event.price, static_cast<std::int64_t>(labels), event.declared_fee});
    hash_ = multiply_add(hash_, kHashBase, hash >> 4U);
    ++event_count_;
  }
  void append_events(std::span<const Event> events) noexcept;
  void append_range(const Fingerprinter& later) noexcept;

  [[nodiscard]] std::uint64_t get_event_count() const noexcept { return event_count_; }
  [[nodiscard]] std::uint64_t finish_events(std::span<const std::string> book_names) const;

  static auto get_fields(auto& self) { return std::tie(self.hash_, self.event_count_); }

 private:
  std::uint64_t hash_ = 0;
  std::uint64_t event_count_ = 0;
};

}  // namespace rankscan::replay
