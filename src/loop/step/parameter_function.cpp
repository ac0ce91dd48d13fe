#include "loop/step/parameter_function.hpp"

#include <utility>

namespace rankscan::loop {

ParameterFunction::ParameterFunction(StepProgram& program, bool has_uniform_parameters) : program_(program) {
  const ProgramTraits traits = program.get_traits();
  is_uniform_ = has_uniform_parameters && traits.has_parameter_bytes;
  is_constant_ = is_uniform_ && traits.has_constant_parameters;
}

[[gnu::hot]] StepProgram::Parameters ParameterFunction::get_parameters(std::uint64_t step,
                                                                       std::span<const std::byte> carry,
                                                                       const Parameters& candidate) {
  if (!is_uniform_) return program_.get_parameters(step, carry, candidate);
  Parameters parameters = program_.get_parameters(step, carry, nullptr);
  const Hash128 hash = compute_hash(parameters);
  if (candidate != nullptr && hash_parameters(candidate) == hash &&
      program_.are_equal(candidate.get(), parameters.get())) {
    return candidate;
  }
  cached_hash_ = hash;
  return cached_parameters_ = std::move(parameters);
}

[[gnu::hot]] bool ParameterFunction::are_equal(const Parameters& first, const Parameters& second) {
  if (first == second) return true;
  if (first == nullptr || second == nullptr) return false;
  return (!is_uniform_ || hash_parameters(first) == hash_parameters(second)) &&
         program_.are_equal(first.get(), second.get());
}

[[gnu::hot]] Hash128 ParameterFunction::hash_parameters(const Parameters& parameters) {
  if (parameters != cached_parameters_) {
    cached_hash_ = compute_hash(parameters);
    cached_parameters_ = parameters;
  }
  return cached_hash_;
}

[[gnu::hot]] Hash128 ParameterFunction::compute_hash(const Parameters& parameters) {
  return hash_bytes(program_.get_parameter_bytes(parameters.get()));
}

}  // namespace rankscan::loop
