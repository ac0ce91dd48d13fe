// Checks a loop's arguments before its first step. Both checks throw std::invalid_argument for a bad one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "rankscan/step_program.hpp"

namespace rankscan::loop {

struct Setting {
  std::string name;
  std::string value;

  static auto get_fields(auto& self) { return std::tie(self.name, self.value); }
};

struct LoopConfiguration {
  std::vector<Setting> settings{};  // All that must be equal on all ranks.
  std::uint64_t settings_hash = 0;
  std::uint64_t result_hash = 0;  // Of the settings that determine the result.
  bool has_identity = false;
  std::optional<std::uint64_t> initial_checksum{};  // Set if all ranks must have the same initial carry.
};

// Like check_same_settings, it ignores the order of different names.
[[nodiscard]] std::uint64_t hash_settings(std::vector<Setting> settings);

void check_loop_arguments(const OperatorView& operation, std::size_t carry_bytes, const StepLoopOptions& options,
                          const ProgramTraits& traits);

// Returns `options` with what the program's form and the input imply.
[[nodiscard]] StepLoopOptions resolve_options(StepLoopOptions options, const ProgramTraits& traits);

[[nodiscard]] LoopConfiguration describe_configuration(const OperatorView& operation, std::size_t carry_bytes,
                                                       const StepLoopOptions& options);

// Returns `output` with the operator and the checksum of rank 0's initial carry as parts of the run's identity.
[[nodiscard]] OutputOptions extend_identity(OutputOptions output, const OperatorView& operation,
                                            std::uint64_t initial_checksum);

// Collective: compares this rank's settings with rank 0's, since each host has its own command line and input.
// The message names the first setting that differs, and both values.
void check_same_settings(Communicator& communicator, const std::vector<Setting>& settings);

}  // namespace rankscan::loop
