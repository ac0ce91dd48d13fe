// An exception in a validated step. Ranks find such failures at different times, so they agree on the one that the
// sequential loop would raise first.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <type_traits>
#include <utility>

#include "rankscan/status.hpp"
#include "storage/partition_map.hpp"

namespace rankscan::loop {

// In the order of the sequential loop. kInPlaceFold is a `fold` onto a rank's state, which yields the next rank's.
// kRankVerification compares the vectors of one rank, and kVerification the states of all ranks.
enum class StepPhase : std::uint8_t {
  kGetParameters,
  kInput,
  kFold,
  kScan,
  kPrefix,
  kApply,
  kInPlaceFold,
  kRankVerification,
  kCarry,
  kVerification
};

// The default value means no failure.
struct StepFailure {
  std::uint64_t step = UINT64_MAX;
  std::int32_t rank = 0;
  std::uint32_t partition_index = 0;  // In the range of `rank`. Its length stands for the partition that follows.
  StatusCode code = StatusCode::kOk;
  FailureCause cause = FailureCause::kUnspecified;
  StepPhase phase = StepPhase::kGetParameters;
  // `rank` lacks a result of the step, which the ranks may yet compute in another way. There is no message.
  bool is_provisional = false;
  std::array<char, 489> message{};  // Null-terminated.

  [[nodiscard]] bool has_failed() const noexcept { return code != StatusCode::kOk; }
};
static_assert(std::has_unique_object_representations_v<StepFailure>, "it is sent as bytes");

// What a failure's message calls the functions and the partitions.
struct FailureNaming {
  PartitionMap map{};
  bool names_partitions = false;  // Otherwise each rank has one partition, and the message names the rank.
  bool has_step_function = false;
};

// All ranks throw it alike, if a state of `step` is not that of the sequential program.
class VerificationError : public Error {
 public:
  VerificationError(Status status, std::uint64_t step) : Error(std::move(status)), step_(step) {}
  [[nodiscard]] std::uint64_t get_step() const noexcept { return step_; }

 private:
  std::uint64_t step_;
};

// `cause` is not ok.
[[nodiscard]] StepFailure make_step_failure(std::uint64_t step, StepPhase phase, int rank, const Status& cause,
                                            std::uint32_t partition_index = 0);
[[nodiscard]] StepFailure make_provisional_failure(std::uint64_t step, StepPhase phase, int rank);
// get_parameters is not the same function on all ranks. No `apply` of first_step or a later step follows.
[[nodiscard]] StepFailure make_divergence_failure(std::uint64_t first_step, std::uint64_t detected_step);
// The in-place `apply` of `rank` has not left state·input.
[[nodiscard]] StepFailure make_in_place_failure(std::uint64_t step, int rank, const FailureNaming& naming);
// A state or a carry of `step` is not that of the sequential program.
[[nodiscard]] StepFailure make_verification_failure(std::uint64_t step, std::string_view operator_name,
                                                    bool is_in_place, const FailureNaming& naming);
// Orders by step, then by phase, then by partition. The phases kPrefix to kRankVerification are ordered by partition
// first, so one whose `apply` overflows precedes the higher ones, which inherit that overflow.
[[nodiscard]] const StepFailure& select_earlier_failure(const StepFailure& first, const StepFailure& second) noexcept;
// True if, in that order, the `apply` of `step` on the first partition of `rank` returns before `failure` occurs.
[[nodiscard]] bool follows_apply(const StepFailure& failure, std::uint64_t step, int rank) noexcept;
Status convert_to_status(const StepFailure& failure, const FailureNaming& naming = {});

}  // namespace rankscan::loop
