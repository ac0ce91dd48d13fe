#include "loop/step/step_failure.hpp"

#include <fmt/core.h>

#include <tuple>

#include "base/assert.hpp"
#include "storage/padding_hint.hpp"

namespace rankscan::loop {
namespace {

constexpr std::string_view kInPlaceRule =
    "With is_in_place or a SparseView, fold and apply must both replace each vector v with v combined with the rank's "
    "input, also where that is the identity";

constexpr std::string_view kStepRule =
    "step must replace each state s with s combined with what it makes of the identity, so a decision that depends on "
    "the state belongs in get_parameters";

std::string_view get_in_place_rule(const FailureNaming& naming) {
  return naming.has_step_function ? kStepRule : kInPlaceRule;
}

bool is_ordered_by_rank(StepPhase phase) {
  return phase >= StepPhase::kPrefix && phase <= StepPhase::kRankVerification;
}

auto make_sort_key(std::uint64_t step, StepPhase phase, int rank, std::uint32_t partition_index = 0) {
  return std::tuple(step, is_ordered_by_rank(phase) ? StepPhase::kApply : phase, rank, partition_index, phase);
}

auto make_sort_key(const StepFailure& failure) {
  return make_sort_key(failure.step, failure.phase, failure.rank, failure.partition_index);
}

}  // namespace

StepFailure make_step_failure(std::uint64_t step, StepPhase phase, int rank, const Status& cause,
                              std::uint32_t partition_index) {
  RANKSCAN_ASSERT(!cause.ok());
  StepFailure failure{.step = step,
                      .rank = rank,
                      .partition_index = partition_index,
                      .code = cause.code(),
                      .cause = cause.cause(),
                      .phase = phase};
  const std::string& message = cause.message();
  std::size_t length = std::min(message.size(), failure.message.size() - 1);
  // A truncated message must not end inside a UTF-8 sequence.
  while (length > 0 && (static_cast<unsigned char>(message[length]) & 0xc0U) == 0x80U) {
    --length;
  }
  message.copy(failure.message.data(), length);
  return failure;
}

StepFailure make_provisional_failure(std::uint64_t step, StepPhase phase, int rank) {
  return {.step = step, .rank = rank, .code = StatusCode::kOperatorFailed, .phase = phase, .is_provisional = true};
}

StepFailure make_divergence_failure(std::uint64_t first_step, std::uint64_t detected_step) {
  return make_step_failure(
      first_step, StepPhase::kGetParameters, 0,
      {StatusCode::kMismatch,
       fmt::format("get_parameters returned different values on different ranks, at or before step {}",
                   detected_step)});
}

StepFailure make_in_place_failure(std::uint64_t step, int rank, const FailureNaming& naming) {
  return make_step_failure(
      step, StepPhase::kRankVerification, rank,
      {StatusCode::kInvalidArgument,
       fmt::format("the state that {} has left differs from its state combined with the input. {}{}",
                   naming.has_step_function ? "step" : "apply", get_in_place_rule(naming), kPaddingHint)});
}

StepFailure make_verification_failure(std::uint64_t step, std::string_view operator_name, bool is_in_place,
                                      const FailureNaming& naming) {
  return make_step_failure(
      step, StepPhase::kVerification, 0,
      {StatusCode::kInvalidArgument,
       fmt::format("a state from the scan differs from the one that the previous rank has left. {}Operator \"{}\" has "
                   "is_exact = true, so it must be associative, and has_exact_identity and is_element_wise must hold "
                   "if they are set{}",
                   is_in_place ? fmt::format("{}. ", get_in_place_rule(naming)) : "", operator_name, kPaddingHint)});
}

const StepFailure& select_earlier_failure(const StepFailure& first, const StepFailure& second) noexcept {
  return make_sort_key(second) < make_sort_key(first) ? second : first;
}

bool follows_apply(const StepFailure& failure, std::uint64_t step, int rank) noexcept {
  return make_sort_key(step, StepPhase::kApply, rank) < make_sort_key(failure);
}

Status convert_to_status(const StepFailure& failure, const FailureNaming& naming) {
  RANKSCAN_ASSERT(failure.has_failed() && !failure.is_provisional);
  constexpr std::array kPhaseNames{"get_parameters",
                                   "reading the input",
                                   "fold",
                                   "the operator of the scan",
                                   "the operator on carry and prefix",
                                   "apply",
                                   "fold",
                                   "verification",
                                   "the operator on carry and total",
                                   "verification"};
  std::string_view function = kPhaseNames.at(static_cast<std::size_t>(failure.phase));
  if (naming.has_step_function && (failure.phase == StepPhase::kApply || failure.phase == StepPhase::kInPlaceFold)) {
    function = "step";
  } else if (naming.has_step_function && failure.phase == StepPhase::kFold) {
    function = "step on the identity";
  }
  std::string location;
  std::vector<int> failed_ranks;
  // The other phases fail on all ranks, or on a rank that depends on the plan.
  if (failure.phase == StepPhase::kInput || failure.phase == StepPhase::kFold || is_ordered_by_rank(failure.phase)) {
    const PartitionMap& map = naming.map;
    const std::uint32_t partition =
        std::min(map.get_first_partition(failure.rank) + failure.partition_index, map.partition_count - 1);
    location =
        naming.names_partitions ? fmt::format(" on partition {}", partition) : fmt::format(" on rank {}", failure.rank);
    failed_ranks.push_back(naming.names_partitions ? static_cast<int>(map.find_rank(partition)) : failure.rank);
  }
  return {failure.code, failure.cause,
          fmt::format("step {}: {} failed{}: {}", failure.step, function, location, failure.message.data()), 0,
          std::move(failed_ranks)};
}

}  // namespace rankscan::loop
