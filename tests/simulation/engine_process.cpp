#include "simulation/engine_process.hpp"

#include <algorithm>

#include "simulation/agent_process.hpp"

namespace rankscan::simulation {

EngineProcess::EngineProcess(Epoch& epoch, int rank)
    : SimulatedProcess(epoch, epoch.job.find_host(rank), rank,
                       plan::Topology{epoch.job.config.endpoints}.find_endpoint(rank)) {}

void EngineProcess::request_interrupt() {
  is_interrupt_requested_ = true;
  get_epoch().scheduler.schedule_turn(*this, 0);
}

void EngineProcess::notify_agent() { get_epoch().get_agent(get_host()).post_cause({}); }

// The same sequence as RankEpoch::wait_until, so that a lost wake-up shows as a slow call.
bool EngineProcess::poll_or_sleep(protocol::RankEngine& engine, protocol::PendingCall& pending, protocol::Goal goal) {
  Epoch& epoch = get_epoch();
  if (engine.poll(pending, goal)) return true;
  const protocol::Blocker blocker = engine.get_blocker();
  if (std::exchange(is_interrupt_requested_, false)) engine.interrupt(pending, get_time());
  // Each turn takes some time, so that a busy wait ends in a timeout and not in a hung simulator.
  const Nanoseconds retry_time = get_time() + kMicrosecond;
  Nanoseconds wake_time = std::max(engine.run_timers(pending, get_time()), retry_time);
  const std::uint64_t progress_count = engine.get_progress_count();
  if (blocker.word == nullptr) {
    wait_until_readable();
  } else {
    pass_boundary();
    const std::uint32_t expected = blocker.word->arm();
    if (engine.poll(pending, goal)) return true;
    const bool is_unchanged = engine.get_progress_count() == progress_count && engine.get_blocker() == blocker;
    if (!is_unchanged || blocker.word->value.load() != expected) wake_time = retry_time;
    epoch.wait_on_word(blocker.word->value, *this, blocker.chain_mask);
    sleep_blocker_ = blocker;
    sleep_value_ = expected;
  }
  epoch.scheduler.schedule_turn(*this, is_interrupt_requested_ ? retry_time : wake_time);
  return false;
}

void EngineProcess::end_sleep() {
  if (const protocol::Blocker blocker = std::exchange(sleep_blocker_, {}); blocker.chain_mask != 0) {
    get_epoch().cancel_wait(blocker.word->value, *this);
    if (blocker.word->value.load() != sleep_value_) wake_chain(blocker.word->value, blocker.chain_mask);
  }
}

}  // namespace rankscan::simulation
