#include "storage/state_log.hpp"

#include <algorithm>

namespace rankscan::storage {
namespace {

// The log may have this many bytes, plus this fraction of the output that it serves.
constexpr std::uint64_t kBaseLogBytes = std::uint64_t{16} << 20U;
constexpr std::uint64_t kOutputDivisor = 4;

}  // namespace

void StateLog::log_step(std::span<const std::byte> state, std::span<const std::byte> carry, bool has_new_parameters,
                        std::uint64_t output_bytes) {
  const std::uint64_t step = queue_.get_next_step();
  if (queue_.needs_output(step) &&
      (state.empty() || queue_.get_appended_bytes() > kBaseLogBytes + output_bytes * rank_count_ / kOutputDivisor)) {
    queue_.set_stored_steps(StepSet().get_complement(UINT64_MAX));
  }
  if (has_new_parameters) encoder_.set_parameter_carry(step, carry);
  if (queue_.needs_output(step)) {
    const std::span<const std::byte> entry = encoder_.encode_entry(step, state);
    std::ranges::copy(entry, queue_.append(entry.size()).begin());
  }
  queue_.end_step();
}

}  // namespace rankscan::storage
