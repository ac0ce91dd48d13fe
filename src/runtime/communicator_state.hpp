// What a Communicator and its Requests share, across epochs.
#pragma once

#include <memory>
#include <vector>

#include "rankscan/options.hpp"
#include "runtime/rank_epoch.hpp"
#include "runtime/session.hpp"
#include "runtime/trace_writer.hpp"

namespace rankscan::runtime {

class CommunicatorState {
 public:
  // Blocks until all members have attached. Throws Error.
  CommunicatorState(std::shared_ptr<Session> session, CommunicatorSpec spec, ConnectOptions options);
  CommunicatorState(const CommunicatorState&) = delete;
  CommunicatorState& operator=(const CommunicatorState&) = delete;
  ~CommunicatorState();

  [[nodiscard]] int get_rank() const { return rank_; }
  [[nodiscard]] int get_rank_count() const { return rank_count_; }
  [[nodiscard]] RankEpoch& get_epoch() const { return *epoch_; }
  [[nodiscard]] Statistics& get_statistics() { return statistics_; }

  // The call stays at its address until release().
  protocol::PendingCall& start(const Call& call, protocol::BatchInput batch = {},
                               StatusCode argument_error_code = StatusCode::kInvalidArgument);
  const Status& wait(protocol::PendingCall& pending);
  // Requires an outcome.
  void release(protocol::PendingCall& pending) noexcept { free_calls_.push_back(&pending); }

  Status recover();

  // Attaches to a new communicator of `members`, which are ranks of this one. It reads no mutable state.
  [[nodiscard]] std::shared_ptr<CommunicatorState> create_child(std::span<const int> members, std::uint64_t tag) const;
  // A tag for create_child that is unique to the latest call and `color`.
  [[nodiscard]] std::uint64_t make_split_tag(int color) const;

 private:
  void attach();

  std::unique_ptr<TraceWriter> trace_;  // Null unless the job is traced.
  std::unique_ptr<RankEpoch> epoch_;
  std::vector<protocol::PendingCall*> free_calls_;  // Its capacity covers calls_, so release() cannot throw.
  Statistics statistics_;
  std::vector<std::unique_ptr<protocol::PendingCall>> calls_;
  std::shared_ptr<Session> session_;
  CommunicatorSpec spec_;
  ConnectOptions options_;
  int rank_ = 0;
  int rank_count_ = 0;
};

}  // namespace rankscan::runtime
