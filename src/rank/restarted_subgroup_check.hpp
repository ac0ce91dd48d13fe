// Fails a call of the job if a subgroup of restarted ranks has repeated a loop that precedes the loop at which another
// rank has resumed. See base/loop_order.hpp.
#pragma once

#include <cstdint>
#include <list>

#include "base/loop_records.hpp"
#include "protocol/engine/rank_engine.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::runtime {

struct LoopOrderReport {
  detail::JobCallId repeated_call = detail::kMaxJobCallId;
  std::int64_t rank = 0;  // That has repeated the loop.
  detail::JobCallId resume_position{};
};

// Collective, in an InternalCallScope. Returns the error with which a check would fail now. Throws Error if its call
// fails.
Status find_loop_order_conflict(Communicator& job, std::uint64_t restart_recovery_count);

// The checks of one epoch. Each is an all-reduce whose operator throws, so no rank waits for it or reads its result.
class RestartedSubgroupChecks {
 public:
  // Queues a check, which the engine's next call must follow at once. The last argument is
  // LoopState::restart_recovery_count.
  void start_check(protocol::RankEngine& engine, int rank, std::uint64_t restart_recovery_count);

 private:
  struct Check {
    detail::PerLoopHash<LoopOrderReport> reports;
    protocol::PendingCall pending;
  };

  std::list<Check> checks_;
};

}  // namespace rankscan::runtime
