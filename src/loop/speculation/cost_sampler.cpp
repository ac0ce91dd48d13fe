#include "loop/speculation/cost_sampler.hpp"

#include <algorithm>
#include <span>

#include "system/clock.hpp"

namespace rankscan::loop {
namespace {

using detail::ElementCosts;

// The first application after a wait has cold caches, which add microseconds. A sample is therefore the mean of
// several, and ends at either limit.
constexpr std::uint64_t kMaxSampleBlockCount = 32;
constexpr std::uint64_t kMaxSampleNs = 100'000;

}  // namespace

void CostSampler::combine_block(const std::byte* lower, const std::byte* upper, std::byte* result) {
  const Nanoseconds start_time = get_monotonic_time();
  operation_.combine_block(lower, upper, result);
  const Nanoseconds duration_ns = get_monotonic_time() - start_time;
  if (operation_.get_stored_count(result) == 0) return;
  if (block_count_++ == 0) samples_[sample_count_++ % samples_.size()].input_level = measure_encoding(upper);
  duration_ns_ += duration_ns;
  samples_[(sample_count_ - 1) % samples_.size()].application_level =
      ElementCosts::convert_to_level(duration_ns_ / block_count_);
  needs_sample_ = block_count_ < kMaxSampleBlockCount && duration_ns_ < kMaxSampleNs;

  // A page fault or a preemption can lengthen any one sample, and its operand can combine many hosts.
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
