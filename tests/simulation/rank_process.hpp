// A rank that executes the job's actions, and records their results.
#pragma once

#include <map>
#include <vector>

#include "simulation/engine_process.hpp"
#include "simulation/exchange_workload.hpp"

namespace rankscan::simulation {

class RankProcess final : public EngineProcess {
 public:
  RankProcess(Epoch& epoch, int rank);

  void run_turn() override;

 private:
  struct CallState {
    CallSpec spec;
    OperatorContext context;
    ExchangeArguments exchange;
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
};

}  // namespace rankscan::simulation
