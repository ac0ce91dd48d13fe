#include "loop/repair/logged_steps.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "loop/storage/state_codec.hpp"

namespace rankscan::loop {

AlignedBuffer VectorDescription::copy_vector(std::span<const std::byte> vector) const {
  AlignedBuffer copy = allocate_aligned(vector.size(), alignment);
  std::ranges::copy(vector, copy.get());
  return copy;
}

LoggedSteps::LoggedSteps(const storage::RepairGroup& group, storage::StepRange steps, const LogSegment& log,
                         const VectorDescription& vectors, ParameterFunction get_parameters)
    : steps_(steps),
      first_logged_step_(group.is_wrapped() && steps.begin > 0 ? steps.begin - 1 : steps.begin),
      first_rank_before_wrap_(group.is_wrapped() ? group.first_rank : group.rank_count),
      vector_bytes_(vectors.initial.size()),
      parameter_function_(std::move(get_parameters)) {
  const storage::StepRange logged_steps = group.get_logged_steps(steps);
  RANKSCAN_ASSERT(log.steps.begin <= logged_steps.begin && logged_steps.end <= log.get_received_end());
  if (group.is_wrapped() && steps.begin == 0) states_.push_back(vectors.copy_vector(vectors.initial));
  storage::StateDecoder decoder(vector_bytes_);
  for (std::uint64_t step = logged_steps.begin; step < logged_steps.end; ++step) {
    decoder.decode_entry(log.entries[step - log.steps.begin]);
    if (const std::optional<std::uint64_t> parameter_step = decoder.get_parameter_step()) {
      if (step <= first_logged_step_) carries_.clear();
      carries_.push_back({*parameter_step, vectors.copy_vector(decoder.get_parameter_carry())});
    }
    if (step < first_logged_step_) continue;
    states_.push_back(vectors.copy_vector(decoder.get_state()));
    carry_indices_.push_back(carries_.size() - 1);
  }
}

const void* LoggedSteps::get_parameters(std::uint64_t step) {
  LoggedCarry& logged = carries_.at(carry_indices_.at(step - first_logged_step_));
  if (logged.parameters == nullptr)
    logged.parameters = parameter_function_(logged.step, {logged.carry.get(), vector_bytes_});
  return logged.parameters.get();
}

}  // namespace rankscan::loop
