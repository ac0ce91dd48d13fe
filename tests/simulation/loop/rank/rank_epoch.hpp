// Replaces src/rank/rank_epoch.hpp: the same engine, on simulated memory, sockets and time.
#pragma once

#include "protocol/engine/rank_engine.hpp"
#include "rank/session.hpp"

namespace rankscan::simulation {

class SimulatedRank;

// Once its rank is killed, every call fails at once, so that the program returns and frees its memory.
class KillableEngine : public protocol::RankEngine {
 public:
  using RankEngine::RankEngine;

  void start(protocol::PendingCall& pending, const Call& call, protocol::BatchInput batch = {});
  Provisional read_value(protocol::PendingCall& pending);
  Status complete(protocol::PendingCall& pending);
  void advance_calls(Nanoseconds now);
  void pass_turn(detail::TurnOrder order) noexcept;
  Status end_turn_wait();
};

}  // namespace rankscan::simulation

namespace rankscan::runtime {

class RankEpoch {
 public:
  RankEpoch(Attachment attachment, Session& session, std::uint64_t communicator_id, const ConnectOptions& options,
            Statistics& statistics, protocol::Observer* observer);

  [[nodiscard]] int get_rank() const { return attachment_.rank; }
  [[nodiscard]] const protocol::SharedRegion& get_region() const { return region_; }
  [[nodiscard]] simulation::KillableEngine& get_engine() { return engine_; }
  [[nodiscard]] Nanoseconds get_time() const;

  void wait_until(protocol::PendingCall& pending, protocol::Goal goal, std::span<const Bytes> caller_memory = {});
  static void set_spinning_enabled(bool /*is_enabled*/) {}  // A simulated rank never spins.
  bool test(protocol::PendingCall& pending, protocol::Goal goal) { return engine_.poll(pending, goal); }

  // A simulated rank has no idle callback.
  void rethrow_idle_exception() {}
  void discard_idle_exception() noexcept {}

 private:
  Attachment attachment_;
  simulation::SimulatedRank& rank_;
  protocol::SharedRegion region_;
  simulation::KillableEngine engine_;
};

}  // namespace rankscan::runtime
