// Verifies each host's partitions on that host. A segment is the events from one boundary to the next, which is in the
// same step or the following one. Each segment adds the hash of the state from which it starts, and subtracts that of
// the state in which the sequential rules leave it. Both hashes cover the position, so they cancel only if every
// segment ends in the state from which the next begins.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "rankscan/tasks.hpp"
#include "replay/boundary_states.hpp"
#include "replay/config.hpp"

namespace rankscan::replay {

// A task reads the chunks at both of its ends in vain, and a chunk has about a million events.
inline constexpr std::uint64_t kMinVerifiedEventCount = std::uint64_t{1} << 22U;

// The steps are divided into intervals, and a task has the segments of one boundary in one interval.
class BoundaryChecker {
 public:
  // Each list has ascending ranks.
  struct Boundaries {
    std::vector<std::vector<std::uint64_t>> by_interval;  // Those whose hosts have their states in all its steps.
    std::vector<std::uint64_t> current_ranks;             // Those that are boundaries in this epoch.
  };

  // Collective. Returns nullopt if so many states are missing that a few hosts would verify most events. Throws Error.
  [[nodiscard]] static std::optional<Boundaries> agree_on_boundaries(Communicator& communicator,
                                                                     const Partition& partition,
                                                                     const BoundaryStates& states);

  // Each interval has a boundary. `config` and `states` outlive it.
  BoundaryChecker(const ReplayConfig& config, const Partition& partition, BoundaryStates& states,
                  Boundaries boundaries);

  // Collective, before list_tasks. A band that continues through the partitions of a lost host would keep one host
  // busy with remote reads. It is divided by steps, and each part's states are copied to another host. Throws Error.
  void spread_remote_bands(Communicator& communicator);

  [[nodiscard]] std::vector<Task> list_tasks() const;
  [[nodiscard]] TaskLocality get_locality(std::size_t task_index) const;
  [[nodiscard]] std::vector<std::byte> run_task(const TaskContext& context) const;
  // Whether the segments are one sequential replay from the opening books, which ends in `result` and has its digest.
  [[nodiscard]] bool is_result_confirmed(std::span<const TaskResult> tasks, const Snapshot& result) const;

 private:
  struct Band {
    std::size_t interval = 0;
    std::uint64_t rank = 0;  // Of its boundary.
    EventRange partitions;   // Up to the next boundary, or to the end of the step.
    EventRange steps;
    std::optional<int> source_host{};  // The index of the host from which another has got its states.
  };

  // The events of `band` that follow the partitions of its boundary's host.
  [[nodiscard]] std::uint64_t count_remote_events(const Band& band) const;
  // Collective. `bands` have one boundary.
  void scatter_states(Communicator& communicator, std::span<Band> bands);

  // The position of the first boundary of `step`, which is in `interval` or follows it. It may be the step count.
  [[nodiscard]] std::uint64_t find_first_boundary(std::size_t interval, std::uint64_t step) const;
  [[nodiscard]] EventSource open_source(EventRange steps, EventRange partitions, const TaskContext& context) const;

  const ReplayConfig& config_;
  Partition partition_;
  BoundaryStates& states_;
  std::vector<std::vector<std::uint64_t>> boundaries_;  // By interval.
  std::vector<std::uint64_t> current_ranks_;
  int host_index_ = 0;
  std::vector<Band> bands_;  // By task.
};

}  // namespace rankscan::replay
