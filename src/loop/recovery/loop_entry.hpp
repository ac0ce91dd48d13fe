// The first calls of every attempt of a loop. They establish that all ranks are in the same loop of their program,
// before any rank uses a snapshot or opens a file.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "loop/configuration_check.hpp"
#include "loop/recovery/position_exchange.hpp"
#include "loop/recovery/result_log.hpp"

namespace rankscan::loop {

// Collective: the rank of `range.greatest` sends the outcomes that other ranks' logs lack.
void transfer_outcomes(Communicator& communicator, const OfferRange<LoopEntryOffer>& range);
// The fields of an offer that describe `log`.
LoopEntryOffer describe_log(const ResultLog& log);

// One call of a loop, through all its attempts.
class LoopEntry {
 public:
  // Throws std::invalid_argument if a restarted rank could take this loop for an earlier one.
  // `initial_carry` outlives the attempts.
  LoopEntry(Communicator& communicator, LoopConfiguration configuration, std::span<const std::byte> initial_carry);

  // Returns false if the loop has already ended on other ranks. Otherwise it passes outcomes to the ranks that are in
  // earlier loops, and returns once all ranks have reached this loop with the same configuration. Throws on all ranks,
  // also after too many attempts without net progress.
  [[nodiscard]] bool enter_loop(std::uint64_t attempt_flags = 0);
  // The union of all ranks' arguments, once enter_loop() has returned true.
  [[nodiscard]] std::uint64_t get_attempt_flags() const { return attempt_flags_; }
  void record_last_step() { has_run_all_steps_ = true; }
  // This rank has reached the loop's final barrier, and only timeouts have followed. enter_loop() clears it unless all
  // ranks have it.
  void set_delivered(bool is_delivered) { is_delivered_ = is_delivered; }
  [[nodiscard]] bool is_delivered() const { return is_delivered_; }
  // `outcome` is that of the last attempt, and needs no key. Returns the loop's outcome, or throws its failure.
  const LoopOutcome& leave_loop(LoopOutcome outcome);

  // Rank 0's, once enter_loop() has returned true.
  [[nodiscard]] std::span<const std::byte> get_initial_carry() const { return initial_carry_; }
  // Another rank has called restore_mark(), so the loop must return its transient failure to the program.
  [[nodiscard]] bool must_rewind() const { return must_rewind_; }

 private:
  PositionSummary offer_position();
  void check_identity() const;
  void check_progress(std::uint64_t stalled_attempt_count);
  void share_initial_carry(const PositionSummary& summary);

  Communicator& communicator_;
  ResultLog& log_;
  LoopConfiguration configuration_;
  std::vector<std::byte> received_carry_;     // Only if the ranks were given different ones.
  std::span<const std::byte> initial_carry_;  // The caller's, or received_carry_.
  std::uint64_t initial_hash_;                // Of its bytes.
  std::uint64_t recovery_count_;              // Of the communicator, when the program called the loop.
  std::optional<std::uint64_t> index_;        // In the log, once this rank has entered the loop or found its outcome.
  // Set if the loop equals an earlier one. Only the path to its call then tells a retry from the next loop.
  std::optional<std::uint64_t> repetition_path_;
  std::uint64_t attempt_flags_ = 0;
  bool has_initial_carry_ = false;
  bool has_run_all_steps_ = false;
  bool is_delivered_ = false;
  bool must_rewind_ = false;
};

}  // namespace rankscan::loop
