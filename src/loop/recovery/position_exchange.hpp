// The first call of restore_mark(), of each attempt of a step loop, and of a recovery at the end of a loop, and the
// last call of run_with_recovery. Ranks can make it at different positions, and learn from it where all of them
// continue.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "rankscan/communicator.hpp"

namespace rankscan::loop {

struct LoopEntryOffer {
  std::uint64_t loop_index = 0;  // The end of the rank's log.
  std::uint64_t failure_count = 0;
  std::uint64_t settings_hash = 0;
  std::uint32_t has_initial_carry = 0;
  std::uint32_t has_run_all_steps = 0;
  std::uint64_t first_logged_index = 0;
  std::uint64_t logged_bytes = 0;  // See ResultLog::get_total_bytes().
  std::uint64_t result_hash = 0;   // Of the loop that the rank has called.

  [[nodiscard]] auto get_order() const {
    return std::tie(loop_index, failure_count, settings_hash, has_initial_carry, has_run_all_steps);
  }
};

struct MarkOffer {
  std::uint64_t index = 0;  // Of the rank's latest stable mark.
  std::uint64_t state_size = 0;
  std::uint64_t has_restored = 0;  // An earlier restore_mark() of this process has succeeded.

  [[nodiscard]] auto get_order() const { return std::tie(index, has_restored); }
};

// The least and the greatest offer, and the ranks that have made them.
template <typename Offer>
struct OfferRange {
  Offer least{};
  Offer greatest{};
  std::int64_t least_rank = -1;  // -1 if no rank has made such an offer.
  std::int64_t greatest_rank = -1;

  [[nodiscard]] bool is_empty() const { return least_rank < 0; }
  [[nodiscard]] bool has_different_offers() const { return least.get_order() != greatest.get_order(); }
};

struct ValueOffer {
  std::uint64_t value = 0;

  [[nodiscard]] auto get_order() const { return std::tie(value); }
};

// Each rank contributes to exactly one of `loops`, `marks`, `block_ends` and `loop_ends`.
struct PositionSummary {
  OfferRange<LoopEntryOffer> loops{};
  OfferRange<MarkOffer> marks{};
  OfferRange<ValueOffer> block_ends{};     // The finished_block_count of a rank whose attempt has returned.
  OfferRange<ValueOffer> loop_ends{};      // The number of the loop that has returned, from 1, or 0 if it has thrown.
  OfferRange<ValueOffer> entered_loops{};  // The number of the loop that a rank of `loops` has entered before.
  OfferRange<ValueOffer> repetition_paths{};  // hash_path() at the call of a loop that equals an earlier one.
  OfferRange<ValueOffer> mark_states{};       // The hash of the state of a MarkOffer.
  OfferRange<ValueOffer> initial_carries{};   // See LoopConfiguration::initial_checksum.
  OfferRange<ValueOffer> held_carries{};      // The hash of the bytes of LoopEntry::get_initial_carry().
  OfferRange<ValueOffer> mark_types{};        // The hash of its type, unless that is unknown.
  OfferRange<LoopEntryOffer> block_logs{};    // The ResultLog of a rank of `block_ends`.
  OfferRange<ValueOffer> connections{};
  std::uint64_t finished_block_count = 0;  // The greatest ResultLog::get_finished_block_count().
  std::uint64_t failed_loop_number = 0;    // The latest loop, from 1, whose error has ended the attempt of a rank.
  // The program of a process that has since died may have learned that the latest loop of the others has finished.
  std::uint64_t has_visible_loop_end = 0;
  std::uint64_t has_undelivered_loop = 0;   // A rank of `loops` lacks LoopEntry::is_delivered().
  std::uint64_t stalled_attempt_count = 0;  // The greatest; see ProgressRecord.
  std::uint64_t attempt_flags = 0;          // The union; see LoopEntry::enter_loop().

  // All ranks must make another exchange, after those at the end of a loop or of a block have reacted to this one.
  [[nodiscard]] bool has_rank_at_end() const { return !loop_ends.is_empty() || !block_ends.is_empty(); }
  // The range of the logs of a restarted rank at a loop's entry and of the ranks at a block's end, if the former needs
  // outcomes from the latter.
  [[nodiscard]] std::optional<OfferRange<LoopEntryOffer>> find_block_transfer() const;

  // A loop has returned on some ranks, while others have lost contact in its final barrier.
  [[nodiscard]] bool has_late_rank() const {
    return !loop_ends.is_empty() && !entered_loops.is_empty() && entered_loops.least.value == loop_ends.greatest.value;
  }
};

// Is empty without `value`.
OfferRange<ValueOffer> make_value_range(std::optional<std::uint64_t> value, int rank);
template <typename Offer>
OfferRange<Offer> make_range(const Offer& offer, int rank) {
  return {offer, offer, rank, rank};
}

// Collective, in a detail::ExchangeScope. Throws Error if the call fails. If some ranks enter a loop and others restore
// a mark, the caller throws make_rewind_error(). See also PositionSummary::has_rank_at_end().
PositionSummary exchange_positions(Communicator& communicator, PositionSummary offer);

// A transient failure. The ranks in the loop return it to their program, which recovers and restores the mark too.
Status make_rewind_error(const PositionSummary& summary);

}  // namespace rankscan::loop
