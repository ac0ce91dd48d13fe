// One rank's part of a replay, from the agreed starting step to the end.
#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "common/loop_report.hpp"
#include "rankscan/affine.hpp"
#include "rankscan/communicator.hpp"
#include "replay/config.hpp"
#include "replay/observer.hpp"
#include "replay/output/output_coordinator.hpp"
#include "replay/step_kernel.hpp"

namespace rankscan::replay {

struct ReplayResult {
  Snapshot snapshot;
  apps::LoopReport report;  // Its counts cover the steps since the latest recovery.
};

// It outlives a failed attempt, because its history and staged output let the next one continue near the failure.
class RankReplay {
 public:
  RankReplay(Communicator& communicator, const ReplayConfig& config);

  // Collective. Throws rankscan::Error if a call fails, and any other exception for a failure of this rank alone.
  // `observer` may be null.
  ReplayResult run_attempt(bool is_host_leader, Observer* observer);

  [[nodiscard]] const EventSource& get_source() const noexcept { return kernel_.get_source(); }
  // The step at which the latest attempt started.
  [[nodiscard]] std::uint64_t get_first_step() const noexcept { return first_step_; }

 private:
  void check_same_parameters();
  void restore_state(bool is_host_leader);
  [[nodiscard]] bool is_history_step() const noexcept { return (state_.step & (history_interval_ - 1)) == 0; }
  void run_step();
  Request start_scan(std::span<const AffineMap> maps);
  void on_committed(std::int64_t signals);
  void replay_events(std::span<const AffineMap> prefix, std::uint64_t record_count);
  void finish_steps();

  // The members that each step uses come first, to share cache lines.
  Communicator& communicator_;
  Observer* observer_ = nullptr;
  std::unique_ptr<OutputCoordinator> output_;  // Null without --output.
  StepKernel kernel_;
  Partition partition_;
  std::uint64_t rank_;
  Commit commit_;
  std::uint64_t history_interval_;  // A power of two, in steps.
  // Its digest lacks the previous step, whose part on this rank is previous_digest_, until that has been scanned.
  // Its books and record count are current only on rank 0, at history steps and at the end.
  Snapshot state_;
  std::uint64_t previous_digest_ = 0;
  apps::StepTimer timer_;
  AffineOperator operation_ = make_affine_operator();
  // Indexed by the parity of the step. An exception leaves them pending, since waiting would issue a barrier.
  std::array<Request, 2> requests_;

  std::uint64_t first_step_ = 0;
  bool is_timer_started_ = false;
  std::vector<FeeRate> fee_rates_;
  std::vector<AffineMap> maps_;
  std::vector<Record> records_;
  std::vector<AffineMap> initial_;  // Empty except on rank 0.
  std::vector<AffineMap> outputs_;  // The prefix and the total of a blocking call.
  RunIdentity identity_;
  SnapshotHistory history_;
};

}  // namespace rankscan::replay
