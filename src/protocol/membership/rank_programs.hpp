// Which program of its script each of some ranks runs. A rank's command may start several, which connect in turn.
#pragma once

#include <cstdint>

namespace rankscan::protocol {

struct RankPrograms {
  static constexpr std::uint64_t kUnequal = UINT64_MAX;  // The value of a field in which the ranks differ.

  std::uint64_t index = 0;  // How many other processes have connected since the rank was started.
  std::uint64_t command_hash = 0;
  // A process's input is the path of its standard input together with its working directory.
  std::uint64_t input_index = 0;  // How many of the rank's processes had another input than their predecessor.
  std::uint64_t input_hash = 0;

  void merge(const RankPrograms& other) {
    if (index != other.index) index = kUnequal;
    if (command_hash != other.command_hash) command_hash = kUnequal;
    if (input_index != other.input_index) input_index = kUnequal;
    if (input_hash != other.input_hash) input_hash = kUnequal;
  }
  // Each difference alone is valid: a script may retry or skip a program, and ranks may have their own arguments or
  // inputs. Rank 0 alone inherits the launcher's standard input, so `input_hash` counts only with `input_index`.
  [[nodiscard]] bool are_mixed() const {
    return index == kUnequal && (command_hash == kUnequal || (input_index == kUnequal && input_hash == kUnequal));
  }
  bool operator==(const RankPrograms&) const = default;
};

}  // namespace rankscan::protocol
