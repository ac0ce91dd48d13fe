// A rank's process in one epoch: it drives a production RankEngine, and sleeps as the runtime does.
#pragma once

#include "protocol/engine/rank_engine.hpp"
#include "simulation/simulated_process.hpp"

namespace rankscan::simulation {

class EngineProcess : public SimulatedProcess {
 public:
  EngineProcess(Epoch& epoch, int rank);

  // As if the idle callback returned false in the rank's current or next wait.
  void request_interrupt();
  void notify_agent() override;

 protected:
  // Returns false if the rank has gone to sleep. Its next turn then begins with end_sleep().
  bool poll_or_sleep(protocol::RankEngine& engine, protocol::PendingCall& pending, protocol::Goal goal);
  void end_sleep();

 private:
  protocol::Blocker sleep_blocker_;  // Without a word unless the rank sleeps on one, expecting this value.
  std::uint32_t sleep_value_ = 0;
  bool is_interrupt_requested_ = false;
};

}  // namespace rankscan::simulation
