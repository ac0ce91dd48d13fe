// The parameters that determine every byte of a run's output.
#pragma once

#include <cstdint>
#include <string_view>

namespace rankscan::replay {

struct RunIdentity {
  std::uint64_t input_fingerprint = 0;
  std::uint64_t event_count = 0;
  std::uint64_t book_count = 0;
  std::uint64_t fee_rate = 0;
  std::uint64_t step_count = 0;
  std::uint64_t rank_count = 0;

  friend bool operator==(const RunIdentity&, const RunIdentity&) = default;
};

// Throws an InputError that names `origin`, the first parameter that differs, and both of its values.
void check_same_run(const RunIdentity& found, const RunIdentity& expected, std::string_view origin);

}  // namespace rankscan::replay
