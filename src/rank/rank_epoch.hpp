// One rank's resources in one epoch of a communicator, and its blocking wait.
#pragma once

#include <exception>
#include <optional>
#include <utility>

#include "protocol/engine/rank_engine.hpp"
#include "rank/contention_policy.hpp"
#include "rank/decision_fetcher.hpp"
#include "rank/session.hpp"
#include "rank/wait_policy.hpp"
#include "rankscan/options.hpp"
#include "system/shared_memory.hpp"
#include "transport/epoch_link.hpp"

namespace rankscan::runtime {

class RankEpoch final : public protocol::Platform {
 public:
  // All references outlive the epoch.
  RankEpoch(Attachment attachment, Session& session, std::uint64_t communicator_id, const ConnectOptions& options,
            Statistics& statistics, protocol::Observer* observer);

  [[nodiscard]] int get_rank() const { return attachment_.rank; }
  [[nodiscard]] const protocol::SharedRegion& get_region() const { return region_; }
  [[nodiscard]] protocol::RankEngine& get_engine() { return engine_; }

  // Spins while the core has nothing else to do, then sleeps. It prefetches `caller_memory` after a context switch.
  void wait_until(protocol::PendingCall& pending, protocol::Goal goal, std::span<const Bytes> caller_memory = {});
  void set_spinning_enabled(bool is_enabled) { policy_.spin_ns = is_enabled ? choose_wait_policy(region_).spin_ns : 0; }
  // Does not block.
  bool test(protocol::PendingCall& pending, protocol::Goal goal);

  // An exception of the idle callback interrupts the wait, but must not end it: the call would outlive its buffers.
  // After wait_until(), call one of these.
  void rethrow_idle_exception() {
    if (idle_exception_) std::rethrow_exception(std::exchange(idle_exception_, nullptr));
  }
  void discard_idle_exception() noexcept { idle_exception_ = nullptr; }

  Nanoseconds get_time() override;
  void wake_all(std::atomic<std::uint32_t>& word) override;
  void wake_chain(std::atomic<std::uint32_t>& word, std::uint32_t chain_mask) override;
  void notify_agent() override;
  std::optional<protocol::Decision> fetch_decision() override;
  protocol::Observer* get_observer() override { return observer_; }

 private:
  // Makes a system call that runs other ranks, and limits the cache misses that follow it.
  template <typename Function>
  void switch_context(std::span<const Bytes> caller_memory, const Function& system_call);
  // Calls `yield` to run the core's other ranks, or returns false if recent yields have run a busy process instead.
  template <typename Function>
  bool try_yield(const Function& yield);
  // May yield the core. `stall_ns` is the time since the wait last progressed.
  bool continue_spinning(Nanoseconds now, Nanoseconds stall_ns);
  // Returns when `blocker` may have changed, or at `wake_time`.
  void sleep(protocol::PendingCall& pending, protocol::Goal goal, const protocol::Blocker& blocker,
             Nanoseconds wake_time, std::span<const Bytes> caller_memory);
  // Returns when to run the idle callback next.
  Nanoseconds run_idle_callback(protocol::PendingCall& pending, Nanoseconds now, Nanoseconds idle_time);

  Attachment attachment_;
  SharedMapping mapping_;
  protocol::SharedRegion region_;
  transport::EpochLink link_;
  Session& session_;
  std::uint64_t communicator_id_;
  const ConnectOptions& options_;
  protocol::Observer* observer_;
  bool has_avx512_state_;
  bool has_idle_callback_;
  std::exception_ptr idle_exception_;
  WaitPolicy policy_;
  std::optional<ContentionPolicy> contention_;  // Unless the lane is bound to a core of its own.
  ContentionPolicy lane_contention_{get_system_scheduler(), policy_.core_execution_ns, kBoundRankSeries};
  protocol::RankEngine engine_;
  std::optional<DecisionFetcher> fetcher_;
};

}  // namespace rankscan::runtime
