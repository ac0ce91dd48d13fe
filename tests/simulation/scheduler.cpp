#include "simulation/scheduler.hpp"

#include <algorithm>
#include <utility>

namespace rankscan::simulation {

void Scheduler::schedule_action(Nanoseconds time, std::function<void()> action) {
  events_.emplace(time, std::move(action));
}

void Scheduler::schedule_turn(Process& process, Nanoseconds time) {
  time = std::max({time, now_, process.paused_until_});
  if (time >= process.turn_time_) return;
  process.turn_time_ = time;
  schedule_action(time, [this, &process] { begin_turn(process); });
}

void Scheduler::pause_process(Process& process, Nanoseconds duration_ns) const {
  const Nanoseconds end_time = duration_ns == kNever ? kNever : now_ + duration_ns;
  if (end_time <= process.paused_until_) return;
  if (end_time != kNever) process.paused_ns_ += end_time - std::max(now_, process.paused_until_);
  process.paused_until_ = end_time;
}

void Scheduler::suspend_if_paused(Process& process) {
  if (!process.is_paused(now_) || is_stopping_) return;
  schedule_turn(process, now_);
  process.fiber_ = running_fiber_;
  running_fiber_->yield();
  process.on_resume();
}

void Scheduler::begin_turn(Process& process) {
  if (process.turn_time_ > now_) return;  // An earlier turn has superseded this event.
  process.turn_time_ = kNever;
  if (process.is_paused(now_)) {
    schedule_turn(process, now_);
  } else if (process.fiber_ != nullptr) {
    next_fiber_ = std::exchange(process.fiber_, nullptr);
  } else {
    process.run_turn();
  }
}

void Scheduler::run_events() {
  while (!is_stopping_ && next_fiber_ == nullptr) {
    if (events_.empty() || now_ > end_time_) return stop();
    auto event = events_.extract(events_.begin());
    now_ = std::max(now_, event.key());
    event.mapped()();
  }
}

Fiber& Scheduler::find_idle_fiber() {
  if (idle_fibers_.empty()) return *fibers_.emplace_back(std::make_unique<Fiber>([this] { run_events(); }));
  Fiber& fiber = *idle_fibers_.back();
  idle_fibers_.pop_back();
  return fiber;
}

void Scheduler::run(Nanoseconds end_time) {
  end_time_ = end_time;
  while (!is_stopping_) {
    running_fiber_ = next_fiber_ != nullptr ? std::exchange(next_fiber_, nullptr) : &find_idle_fiber();
    running_fiber_->resume();
    if (!running_fiber_->is_inside_body()) idle_fibers_.push_back(running_fiber_);
  }
  for (const auto& fiber : fibers_) {
    if (fiber->is_inside_body()) fiber->resume();
  }
}

}  // namespace rankscan::simulation
