// The calls of the recorder and their inputs. model.py computes the expected outputs from the same formulas.
#pragma once

#include <cstdint>
#include <rankscan/rankscan.hpp>
#include <vector>

namespace rankscan::history {

// An element is two words: the factor and the offset of x -> factor * x + offset.
inline constexpr std::size_t kElementWords = 2;
// The shapes of calls, and the inputs of the rounding operator, repeat with this period in steps.
inline constexpr std::uint64_t kCaseCount = 251;

using Words = std::vector<std::uint64_t>;

enum class Arithmetic : std::uint8_t {
  kExact,     // Composition modulo 2^64.
  kRounding,  // Composition of doubles.
  kMinimum,   // The least of each word; the ranks use it to agree on the next step.
};

struct CallShape {
  std::uint64_t case_index = 0;
  Collective collective = Collective::kAllReduce;
  Arithmetic arithmetic = Arithmetic::kMinimum;
  Commit commit = Commit::kBlocking;
  std::uint64_t count = 1;
  int root = 0;
  bool is_in_place = false;
};

// The finalizer of SplitMix64.
std::uint64_t mix_bits(std::uint64_t value);

CallShape choose_shape(std::uint64_t case_index, int rank_count);
// Short calls that the library fuses into one. Their cases differ from those of all other calls.
std::vector<CallShape> choose_group_shapes(std::uint64_t step, int rank_count);
CallShape choose_batch_shape(std::uint64_t step, int rank_count);
OperatorView get_operator(Arithmetic arithmetic);

// Returns `count` elements that depend on `identity` and `rank`.
Words make_input(Arithmetic arithmetic, std::uint64_t count, std::uint64_t identity, int rank);

// A sum with odd weights: any one wrong word changes it, and the checker has a closed form for it.
std::uint64_t compute_checksum(std::span<const std::uint64_t> words);

// After SIGUSR1 (SIGUSR2), the process raises SIGKILL (SIGSTOP) if it soon applies an operator. Only the leader of a
// lane applies operators, so this faults a leader in the middle of its program.
void install_leader_fault_handlers();

}  // namespace rankscan::history
