#include "context/program_position.hpp"

#include <fmt/core.h>

namespace rankscan {
namespace {

constexpr const char* kAdvice =
    "; call restore_mark() after connect() and after each recover(), and mark each step with set_mark()";

std::string describe_position(const ProgramPosition& position) {
  if ((position.flags & ProgramPosition::kAfterSubgroupCalls) != 0)
    return "an unknown position after calls of subgroups";
  if ((position.flags & ProgramPosition::kUnknown) != 0)
    return "an unknown position after recover() without a failed call";
  if ((position.flags & ProgramPosition::kInExchange) != 0)
    return "the entry of a step loop, restore_mark() or the end of run_with_recovery()";
  std::string text =
      (position.flags & ProgramPosition::kHasMark) != 0 ? fmt::format("mark {}", position.mark_index) : "the start";
  if (position.connection_index != 0) text += fmt::format(" of connect() number {}", position.connection_index + 1);
  if (position.loop_count != 0) {
    text += fmt::format(" + {} of step loop {}", (position.flags & ProgramPosition::kInLoop) != 0 ? "entry" : "end",
                        position.loop_count);
  }
  text += fmt::format(" + {} successful call{}", position.call_count, position.call_count == 1 ? "" : "s");
  if (position.block_count != 0) text += fmt::format(" + {} completed run_with_recovery", position.block_count);
  if ((position.flags & ProgramPosition::kAfterPermanentFailure) != 0) text += " + a permanent failure";
  if ((position.flags & ProgramPosition::kAfterProvisionalValue) != 0) text += " + provisional values of failed calls";
  if ((position.flags & ProgramPosition::kAfterGroupedCalls) != 0) text += " + short calls of a call group";
  if ((position.flags & ProgramPosition::kAfterFirstFailure) != 0) text += " + recover()";
  return text;
}

}  // namespace

std::string describe_position_mismatch(int first_rank, const ProgramPosition& first, int second_rank,
                                       const ProgramPosition& second) {
  const std::string first_text = describe_position(first);
  const std::string second_text = describe_position(second);
  constexpr std::uint16_t kSaltedFlags = ProgramPosition::kUnknown | ProgramPosition::kAfterFirstFailure |
                                         ProgramPosition::kAfterProvisionalValue | ProgramPosition::kAfterGroupedCalls;
  if (first_text == second_text && (first.flags & kSaltedFlags) == 0) {
    if ((first.flags & ProgramPosition::kInExchange) != 0 || (first.flags & ProgramPosition::kHasMark) == 0) {
      return fmt::format(
          "mismatched positions: ranks {} and {} have created their subgroup at different positions of its parent{}",
          first_rank, second_rank, kAdvice);
    }
    return fmt::format("mismatched positions: the state of mark {} differs between ranks {} and {}", first.mark_index,
                       first_rank, second_rank);
  }
  return fmt::format("mismatched positions: rank {} is at [{}], and rank {} at [{}]{}", first_rank, first_text,
                     second_rank, second_text, kAdvice);
}

}  // namespace rankscan
