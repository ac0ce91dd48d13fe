// Where a rank is in its program. Each call carries it, so a call combines only inputs of ranks at one position.
#pragma once

#include <cstdint>
#include <string>

namespace rankscan {

// Without padding, because it is hashed and sent as bytes. It changes only at a mark, a step loop or a recovery: in
// between, all ranks make the same calls.
struct ProgramPosition {
  static constexpr std::uint16_t kInLoop = 1U << 0;
  static constexpr std::uint16_t kHasMark = 1U << 1;
  // The rank has called recover() instead of the call that follows its last successful one.
  static constexpr std::uint16_t kBeforeNextCall = 1U << 2;
  // Calls of subgroups may have taken the ranks to different points. The hash then differs from every other rank's.
  static constexpr std::uint16_t kUnknown = 1U << 3;
  static constexpr std::uint16_t kInExchange = 1U << 4;  // See detail::ExchangeScope.
  // A program does not repeat such a call, so it has advanced. The hash covers the number of these failures.
  static constexpr std::uint16_t kAfterPermanentFailure = 1U << 5;
  // With kUnknown: the rank has not repeated its failed first call, and a new process has joined.
  static constexpr std::uint16_t kAfterSkippedCall = 1U << 6;

  std::uint64_t hash = 0;              // Of the other fields, the mark's state and a subgroup's origin.
  std::uint64_t call_count = 0;        // Successful calls from the latest mark or step loop to the latest recovery.
  std::uint32_t block_count = 0;       // Successful returns of run_with_recovery in the same interval.
  std::uint32_t mark_index = 0;        // Modulo 2^32.
  std::uint32_t loop_count = 0;        // Step loops that have begun since the start or restore_mark().
  std::uint16_t connection_index = 0;  // Modulo 2^16. See ConnectionHistory.
  std::uint16_t flags = 0;

  bool operator==(const ProgramPosition&) const = default;
};

// Returns the message of a call that two ranks have made at different positions.
std::string describe_position_mismatch(int first_rank, const ProgramPosition& first, int second_rank,
                                       const ProgramPosition& second);

}  // namespace rankscan
