// The first call of restore_mark() and of each attempt of a step loop. Ranks can make it at different positions, and
// learn from it where all of them continue.
#pragma once

#include <cstdint>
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

  [[nodiscard]] auto get_order() const {
    return std::tie(loop_index, failure_count, settings_hash, has_initial_carry, has_run_all_steps);
  }
};

struct MarkOffer {
  std::uint64_t index = 0;  // Of the rank's latest stable mark.
  std::uint64_t state_size = 0;
  std::uint64_t has_restored = 0;  // An earlier restore_mark() of this process has succeeded.

  [[nodiscard]] auto get_order() const { return std::tie(index); }
};

// The least and the greatest offer, and the ranks that have made them.
template <typename Offer>
struct OfferRange {
  Offer least{};
  Offer greatest{};
  std::int64_t least_rank = -1;  // -1 if no rank has made such an offer.
  std::int64_t greatest_rank = -1;

  [[nodiscard]] bool is_empty() const { return least_rank < 0; }
};

struct ConnectionOffer {
  std::uint64_t index = 0;

  [[nodiscard]] auto get_order() const { return std::tie(index); }
};

// Each rank makes either a LoopEntryOffer or a MarkOffer.
struct PositionSummary {
  OfferRange<LoopEntryOffer> loops{};
  OfferRange<MarkOffer> marks{};
  OfferRange<ConnectionOffer> connections{};
  std::uint64_t has_new_process = 0;  // A MarkOffer lacks has_restored.
};

// Collective, in a detail::ExchangeScope. Throws Error if the call fails. If some ranks enter a loop and others restore
// a mark, the caller throws make_rewind_error().
PositionSummary exchange_positions(Communicator& communicator, const LoopEntryOffer& offer);
PositionSummary exchange_positions(Communicator& communicator, const MarkOffer& offer);

// A transient failure. The ranks in the loop return it to their program, which recovers and restores the mark too.
Status make_rewind_error(const PositionSummary& summary);

}  // namespace rankscan::loop
