// The reference for --verify. It applies each event to its book directly, and shares no event logic with StepKernel.
#pragma once

#include <stop_token>
#include <vector>

#include "replay/config.hpp"
#include "replay/event_source.hpp"
#include "replay/snapshot.hpp"

namespace rankscan::replay {

// The state between two events.
struct SequentialState {
  Snapshot snapshot;                // Its `step` is 0.
  std::vector<bool> is_surcharged;  // By book, in the current step.
};

// The first event of a position, which is a step times partition.rank_count, plus a partition.
[[nodiscard]] std::uint64_t find_first_event(const Partition& partition, std::uint64_t position) noexcept;

// Applies the events of the positions [begin, end) to `state`. It returns early once `stop_token` requests that. Throws
// std::overflow_error.
void replay_positions(EventSource& source, FeeRate fee_rate, const Surcharge& surcharge, const Partition& partition,
                      EventRange positions, SequentialState& state, const std::stop_token& stop_token = {});

// Returns the state after all events; `step` is 0. `step_count` matters only to a surcharge. Throws
// std::overflow_error.
[[nodiscard]] Snapshot replay_sequentially(const InputConfig& config, const Surcharge& surcharge = {},
                                           std::uint64_t step_count = 1);

}  // namespace rankscan::replay
