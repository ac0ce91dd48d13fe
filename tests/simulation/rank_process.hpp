// A rank: it executes the job's actions on the production RankEngine, and sleeps as the runtime does.
#pragma once

#include <map>
#include <vector>

#include "protocol/engine/rank_engine.hpp"
#include "simulation/simulated_process.hpp"

namespace rankscan::simulation {

class RankProcess final : public SimulatedProcess {
 public:
  RankProcess(Epoch& epoch, int rank);

  // As if the idle callback returned false in the rank's current or next wait.
  void request_interrupt();

  void run_turn() override;
  void notify_agent() override;

 private:
  struct CallState {
    CallSpec spec;
    OperatorContext context;
    Vector input;
    Vector initial;
    Outputs outputs;
    Vector* prefix = nullptr;  // `input` for an in-place call.
    Vector* total = nullptr;
    InputWriter write_input;
    protocol::PendingCall pending;
  };

  // Returns false if the rank has gone to sleep.
  bool execute_action(const Action& action);
  void start_call(int index);
  void start_batch(CallState& state, Call call);
  bool poll_or_sleep(protocol::PendingCall& pending, protocol::Goal goal);
  void record_provisional_value(int index);
  void record_viewed_values();
  void record_outcome(int index);
  void on_application(const CallSpec& spec, const Element& first_result);
  [[nodiscard]] Nanoseconds get_running_time() { return get_time() - get_paused_duration(); }

  RankHistory& history_;
  protocol::RankEngine engine_;
  std::vector<CallState> calls_;
  // Provisional values by call. They are copied at the last moment at which their views are valid.
  std::map<int, Provisional> views_;
  std::size_t action_index_ = 0;
  std::optional<Nanoseconds> wait_start_time_;
  protocol::Blocker sleep_blocker_;  // Without a word unless the rank sleeps on one, expecting this value.
  std::uint32_t sleep_value_ = 0;
  bool is_interrupt_requested_ = false;
};

}  // namespace rankscan::simulation
