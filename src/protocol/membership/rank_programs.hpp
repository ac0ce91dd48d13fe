// Which program of its script each of some ranks runs. A rank's command may start several, which connect in turn.
#pragma once

#include <cstdint>

namespace rankscan::protocol {

struct RankPrograms {
  static constexpr std::uint64_t kUnequal = UINT64_MAX;  // The value of a field in which the ranks differ.

  std::uint64_t index = 0;  // How many other processes have connected since the rank was started.
  std::uint64_t command_hash = 0;

  void merge(const RankPrograms& other) {
    if (index != other.index) index = kUnequal;
    if (command_hash != other.command_hash) command_hash = kUnequal;
  }
  // Either difference alone is valid: a script may retry or skip a program, and ranks may have their own arguments.
  [[nodiscard]] bool are_mixed() const { return index == kUnequal && command_hash == kUnequal; }
  bool operator==(const RankPrograms&) const = default;
};

}  // namespace rankscan::protocol
