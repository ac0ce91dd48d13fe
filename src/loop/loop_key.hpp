// What tells the loops of a program apart. A restarted process may omit finished loops, so their order does not.
// Nor does `initial`: a process that has omitted a loop can pass the value that it would have passed to that loop.
// journal/loop-sequences.md has the alternatives.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "base/subgroup_loop_history.hpp"
#include "loop/block_operator.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

// Hashes of one rank's arguments, which a new process of that rank can compute again. They can also differ for the same
// loop: through padding that the program cannot clear, or through the path on another host.
struct RankSignature {
  std::uint32_t input = 0;     // Of the output directory's path, or if possible of the rank's input in step 0.
  std::uint32_t launcher = 0;  // Of the launcher's id. Under another launcher, the program can have other paths.
};

struct LoopKey {
  std::uint64_t configuration = 0;  // LoopConfiguration::result_hash.
  std::uint64_t step_count = 0;
  bool is_agreed = false;                   // Otherwise the later fields are empty, or an estimate.
  std::vector<std::byte> initial{};         // Rank 0's.
  std::vector<RankSignature> signatures{};  // By rank.
  bool is_finishing = false;  // All steps have run, so the program may have recorded the loop as finished.

  static auto get_fields(auto& self) {
    return std::tie(self.configuration, self.step_count, self.is_agreed, self.initial, self.signatures,
                    self.is_finishing);
  }
};

// How much of a key is compared. Each level includes the previous ones.
enum class MatchLevel : std::uint8_t { kConfiguration, kInput };

// This rank's call of a loop. Its arguments must outlive it.
class LoopCall {
 public:
  LoopCall(StepProgram& program, const BlockOperator& operation, const StepLoopOptions& options,
           std::span<const std::byte> initial, std::uint64_t configuration, int rank);

  // Equal vectors have equal hashes if the program can clear their padding.
  [[nodiscard]] std::uint64_t hash_vector(std::span<const std::byte> vector) const;
  [[nodiscard]] detail::ResultHashes hash_result(Communicator& communicator, std::span<const std::byte> carry,
                                                 std::uint64_t digest) const;
  [[nodiscard]] detail::LoopName get_name() const;
  [[nodiscard]] bool matches_key(const LoopKey& key, MatchLevel level);
  // True if this is certainly the call of another loop. `key` is agreed, and has the same configuration.
  [[nodiscard]] bool contradicts_key(const LoopKey& key);
  // Collective. Throws Error if a call fails.
  [[nodiscard]] LoopKey agree_on_key(Communicator& communicator);
  // For a loop that some rank has not reached. It assumes that all `rank_count` ranks have this rank's path.
  [[nodiscard]] LoopKey estimate_key(int rank_count);

 private:
  // `initial` is rank 0's.
  std::uint32_t hash_input(std::span<const std::byte> initial);
  [[nodiscard]] std::uint64_t hash_first_fold(std::span<const std::byte> initial) const;

  StepProgram& program_;
  const BlockOperator& operation_;
  const StepLoopOptions& options_;
  std::span<const std::byte> initial_;
  std::uint64_t configuration_;
  int rank_;
  std::optional<std::uint64_t> folded_carry_hash_;  // Of the carry to which fold_hash_ belongs.
  std::uint32_t fold_hash_ = 0;
};

}  // namespace rankscan::loop
