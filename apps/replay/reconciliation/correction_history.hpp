// What later amendments of a trade may refer to. Its size does not depend on the lengths of the keys.
#pragma once

#include <cstdint>
#include <iterator>
#include <map>
#include <set>
#include <string_view>

#include "replay/hash.hpp"
#include "replay/reconciliation/time_span.hpp"

namespace rankscan::replay {

class CorrectionHistory {
 public:
  void add_key(std::string_view key) { key_hashes_.insert(hash_key(key)); }
  void add_time(const EventTime& time) {
    if (has_date(time)) times_.emplace(time.nanoseconds, time);
  }

  [[nodiscard]] bool has_key(std::string_view key) const { return key_hashes_.contains(hash_key(key)); }
  [[nodiscard]] bool may_have_time(const EventTime& time) const {
    const auto next = times_.lower_bound(time.nanoseconds);
    return (next != times_.end() && may_be_same_time(time, next->second)) ||
           (next != times_.begin() && may_be_same_time(time, std::prev(next)->second));
  }

 private:
  static Hash128 hash_key(std::string_view key) { return hash_bytes_128(std::as_bytes(std::span(key))); }

  std::set<Hash128> key_hashes_;
  std::map<std::int64_t, EventTime> times_;
};

}  // namespace rankscan::replay
