// Simulated time and processes.
//
// The event loop runs on a fiber. When a process is suspended inside a turn it keeps that fiber, and a new fiber
// continues the loop. So a turn that is not suspended costs no context switch.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "protocol/decision.hpp"
#include "simulation/fiber.hpp"

namespace rankscan::simulation {

inline constexpr Nanoseconds kMicrosecond = 1'000;
inline constexpr Nanoseconds kMillisecond = 1'000'000;

class Process {
 public:
  virtual ~Process() = default;
  // Runs until the process would block. It schedules its own next turn.
  virtual void run_turn() = 0;
  // A suspended turn continues.
  virtual void on_resume() {}

  [[nodiscard]] bool is_dead() const { return paused_until_ == kNever; }
  [[nodiscard]] bool is_paused(Nanoseconds now) const { return paused_until_ > now; }
  // The sum of all pauses that have begun, to their ends.
  [[nodiscard]] Nanoseconds get_paused_duration() const { return paused_ns_; }

 private:
  friend class Scheduler;
  Nanoseconds turn_time_ = kNever;
  Nanoseconds paused_until_ = 0;
  Nanoseconds paused_ns_ = 0;
  Fiber* fiber_ = nullptr;  // While it is suspended inside a turn.
};

class Scheduler {
 public:
  [[nodiscard]] Nanoseconds get_time() const { return now_; }
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }
  void consume_time(Nanoseconds duration_ns) { now_ += duration_ns; }

  void schedule_action(Nanoseconds time, std::function<void()> action);
  // The process gets a turn no later than `time`, unless it is paused then.
  void schedule_turn(Process& process, Nanoseconds time);
  // A duration of kNever kills the process. The running process goes on until it calls suspend_if_paused().
  void pause_process(Process& process, Nanoseconds duration_ns) const;
  void suspend_if_paused(Process& process);

  // Runs events until stop() or `end_time`. Then each suspended turn, even a dead process's, runs to its end with
  // is_stopping() set, which unwinds its stack.
  void run(Nanoseconds end_time);
  void stop() { is_stopping_ = true; }

 private:
  void run_events();
  void begin_turn(Process& process);
  Fiber& find_idle_fiber();

  Nanoseconds now_ = kMillisecond;  // The engine reserves time 0.
  Nanoseconds end_time_ = 0;
  bool is_stopping_ = false;
  std::multimap<Nanoseconds, std::function<void()>> events_;  // Equal times keep their insertion order.
  std::vector<std::unique_ptr<Fiber>> fibers_;
  std::vector<Fiber*> idle_fibers_;
  Fiber* running_fiber_ = nullptr;
  Fiber* next_fiber_ = nullptr;
};

}  // namespace rankscan::simulation
