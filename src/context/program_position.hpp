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
  // No call has succeeded yet, and the program may have skipped failed ones. The hash covers the process's first epoch,
  // so it differs from that of a process that has started since.
  static constexpr std::uint16_t kAfterFirstFailure = 1U << 2;
  // The library cannot tell where the program continues. The hash then differs from every other rank's.
  static constexpr std::uint16_t kUnknown = 1U << 3;
  static constexpr std::uint16_t kInExchange = 1U << 4;  // See detail::ExchangeScope.
  // A program does not repeat such a call, so it has advanced. The hash covers the number of these failures.
  static constexpr std::uint16_t kAfterPermanentFailure = 1U << 5;
  // With kUnknown: calls of other communicators are the reason.
  static constexpr std::uint16_t kAfterSubgroupCalls = 1U << 6;
  // The program has read a provisional value of a call that has then failed, so it may have advanced beyond the first
  // failed call. The hash covers the latest such call, and the call whose failure the program has got.
  static constexpr std::uint16_t kAfterProvisionalValue = 1U << 7;
  // Of one call only, which runs before the earlier short calls of its call group. The hash covers their number.
  static constexpr std::uint16_t kAfterGroupedCalls = 1U << 8;

  std::uint64_t hash = 0;              // Of the other fields, the mark's state and a subgroup's origin.
  std::uint64_t call_count = 0;        // Successful calls from the latest mark or step loop to the latest recovery.
  std::uint32_t block_count = 0;       // Returns of run_with_recovery in the same interval.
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
