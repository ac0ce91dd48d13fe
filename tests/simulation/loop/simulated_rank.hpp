// A process that runs a program of the public API on a fiber of its own, through any number of simulated epochs.
#pragma once

#include <functional>
#include <memory>

#include "simulation/engine_process.hpp"

namespace rankscan::simulation {

class SimulatedRank {
 public:
  enum class State : std::uint8_t { kAwaitingEpoch, kRunning, kExited };

  explicit SimulatedRank(std::function<void()> program);
  SimulatedRank(const SimulatedRank&) = delete;
  SimulatedRank& operator=(const SimulatedRank&) = delete;
  // Kills the process. Its epochs must still exist.
  ~SimulatedRank();

  // Of the rank whose program is running.
  static SimulatedRank& get_current();

  // `start_time` is the duration of the earlier epochs, whose clocks each begin at 0.
  std::unique_ptr<EngineProcess> join_epoch(Epoch& epoch, int rank, Nanoseconds start_time);
  [[nodiscard]] State get_state() const { return state_; }
  // Nothing that the program does afterwards counts.
  [[nodiscard]] bool is_killed() const;
  // Whether a call of the latest epoch has returned kNoQuorum or kEvicted.
  [[nodiscard]] bool has_unknown_outcome() const { return has_unknown_outcome_; }

  // For the program's fiber.
  void record_status(const Status& status);
  [[nodiscard]] int get_rank() const;
  [[nodiscard]] Nanoseconds get_time() const;
  [[nodiscard]] protocol::SharedRegion get_region() const;
  [[nodiscard]] EngineProcess& get_process() const;
  void compute_for(Nanoseconds duration_ns);
  void wait_until(protocol::RankEngine& engine, protocol::PendingCall& pending, protocol::Goal goal);
  // Throws Error if the rank is killed first.
  void wait_for_epoch();

 private:
  class EpochProcess;

  void resume_program();
  void leave_epoch(State state);

  Fiber fiber_;
  EpochProcess* process_ = nullptr;
  Epoch* epoch_ = nullptr;
  Nanoseconds start_time_ = 0;
  State state_ = State::kAwaitingEpoch;
  bool has_new_epoch_ = false;
  bool has_unknown_outcome_ = false;
};

}  // namespace rankscan::simulation
