#include "loop/cost_sampler.hpp"

#include <algorithm>
#include <span>

#include "system/clock.hpp"

namespace rankscan::loop {

using detail::ElementCosts;

void CostSampler::combine_block(const std::byte* lower, const std::byte* upper, std::byte* result) {
  const Nanoseconds start_time = get_monotonic_time();
  operation_.combine_block(lower, upper, result);
  const Nanoseconds duration_ns = get_monotonic_time() - start_time;
  if (operation_.get_stored_count(result) == 0) return;
  needs_sample_ = false;

  // A page fault or a preemption can lengthen any one sample, and its operand can combine many hosts.
  samples_[sample_count_++ % samples_.size()] = {ElementCosts::convert_to_level(duration_ns), measure_encoding(upper)};
  if (sample_count_ == 1) return;
  const auto samples = std::span(samples_).first(std::min(sample_count_, samples_.size()));
  costs_.application_level = std::ranges::min(samples, {}, &ElementCosts::application_level).application_level;
  costs_.input_level = std::ranges::min(samples, {}, &ElementCosts::input_level).input_level;
}

void CostSampler::measure_carry(const std::byte* carry) {
  const AlignedBuffer state = operation_.allocate_blocks(1);
  operation_.seed_state(0, carry, nullptr, nullptr, state.get());
  costs_.carry_level = measure_encoding(state.get());
}

std::uint8_t CostSampler::measure_encoding(const std::byte* block) {
  if (encoding_ == nullptr) encoding_ = operation_.allocate_blocks(1);
  return ElementCosts::convert_to_level(format_.encode_elements(block, 1, encoding_.get()));
}

}  // namespace rankscan::loop
