// Finds a time that may equal a given one, among any number of times, with a few comparisons.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <tuple>

#include "replay/input/event_time.hpp"

namespace rankscan::replay {

class TimeIndex {
 public:
  // An equal time keeps its first `value`.
  void add_time(const EventTime& time, std::size_t value);
  // Returns the value of a time for which may_be_same_time holds. It increments `comparison_count` for each call of
  // that function.
  [[nodiscard]] std::optional<std::size_t> find_same_time(const EventTime& time, std::uint64_t& comparison_count) const;

 private:
  // All fields of a time but its nanoseconds, and then the day of an ambiguous date.
  using Form = std::tuple<std::int64_t, TimeBase, std::uint8_t, std::int16_t, std::uint16_t, std::int64_t>;
  struct Entry {
    EventTime time;
    std::size_t value = 0;
  };

  std::map<Form, std::map<std::int64_t, Entry>> entries_;  // The inner key is EventTime::nanoseconds.
};

}  // namespace rankscan::replay
