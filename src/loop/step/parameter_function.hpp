// The program's get_parameters, and the comparison of its values.
//
// Uniform parameters are those that rank 0 derives from the true carry. Other ranks reuse a value instead of deriving
// it for each step, so equal values must also have equal bytes, and all ranks compare the hashes of those bytes.
// The bytes alone do not suffice: they omit the identity of a Python object.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "loop/verification/hash128.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

class ParameterFunction {
 public:
  using Parameters = StepProgram::Parameters;

  // `has_uniform_parameters` has no effect unless the program can supply the bytes of its parameters.
  ParameterFunction(StepProgram& program, bool has_uniform_parameters);

  // If false, each rank derives each step's parameters from the true carry.
  [[nodiscard]] bool is_uniform() const noexcept { return is_uniform_; }
  // True if any rank's value is rank 0's, because the parameters have only one possible value.
  [[nodiscard]] bool is_constant() const noexcept { return is_constant_; }

  // These throw what the program throws. The first returns `candidate` if that is not null and has the same value.
  [[nodiscard]] Parameters get_parameters(std::uint64_t step, std::span<const std::byte> carry,
                                          const Parameters& candidate);
  [[nodiscard]] bool are_equal(const Parameters& first, const Parameters& second);
  // Requires is_uniform().
  [[nodiscard]] Hash128 hash_parameters(const Parameters& parameters);

 private:
  [[nodiscard]] Hash128 compute_hash(const Parameters& parameters);

  StepProgram& program_;
  bool is_uniform_;
  bool is_constant_;
  Parameters cached_parameters_;
  Hash128 cached_hash_;  // Of cached_parameters_.
};

}  // namespace rankscan::loop
