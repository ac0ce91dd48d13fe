// What a Communicator and its Requests share, across epochs.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "context/loop_state.hpp"
#include "job/trace_writer.hpp"
#include "rank/pending_outputs.hpp"
#include "rank/rank_epoch.hpp"
#include "rank/session.hpp"
#include "rank/staging_cache.hpp"
#include "rankscan/options.hpp"
#include "system/clock.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::runtime {

class CommunicatorState {
 public:
  // Blocks until all members have attached. Throws Error.
  CommunicatorState(std::shared_ptr<Session> session, CommunicatorSpec spec, ConnectOptions options,
                    std::shared_ptr<detail::ConnectionHistory> history, detail::SubgroupOrigin origin = {});
  CommunicatorState(const CommunicatorState&) = delete;
  CommunicatorState& operator=(const CommunicatorState&) = delete;
  ~CommunicatorState();

  [[nodiscard]] int get_rank() const { return rank_; }
  [[nodiscard]] int get_rank_count() const { return rank_count_; }
  [[nodiscard]] const ConnectOptions& get_options() const { return options_; }
  [[nodiscard]] RankEpoch& get_epoch() const { return *epoch_; }
  [[nodiscard]] Statistics& get_statistics() { return statistics_; }
  [[nodiscard]] detail::LoopState& get_loop_state() { return loop_state_; }

  // The call stays at its address until release().
  protocol::PendingCall& start(const Call& call, protocol::BatchInput batch = {},
                               protocol::ArgumentErrorKind argument_error_kind = {});
  const Status& wait(protocol::PendingCall& pending);
  // Returns true if wait() would not block.
  bool test(protocol::PendingCall& pending);
  // Requires an outcome.
  void release(protocol::PendingCall& pending) noexcept {
    pending.group.reset();
    pending_outputs_.remove_call(pending);
    staging_cache_.release_buffer(pending.staging);
    free_calls_.push_back(&pending);
  }

  void report_progress(std::uint64_t completed_step_count, std::uint64_t step_count, std::string_view stage) noexcept;
  void report_wait(std::string_view description) noexcept {
    if (progress_ != nullptr) progress_->wait_description.store_text(description);
  }

  [[nodiscard]] Nanoseconds get_timeout() const noexcept;
  void extend_timeout(Nanoseconds timeout_ns) noexcept;
  void report_disk_failure(bool has_failed) noexcept;

  void begin_group() noexcept { ++loop_state_.group_depth; }
  void end_group();

  Status recover();
  void declare_job_complete() noexcept { session_->declare_job_complete(); }

  // Attaches to a new communicator of `members`, which are ranks of this one. Any thread may call it.
  [[nodiscard]] std::shared_ptr<CommunicatorState> create_child(std::span<const int> members, std::uint64_t tag);
  // A tag for create_child that is unique to the latest call and `color`.
  [[nodiscard]] std::uint64_t make_split_tag(int color) const;

 private:
  void attach();
  bool report_io_timeout(bool has_timeout);
  [[nodiscard]] bool may_have_local_input(const Call& call) const;
  void raise_relocation(Relocation relocation);
  protocol::PendingCall& allocate_call(protocol::ArgumentErrorKind argument_error_kind);
  protocol::PendingCall& enqueue_call(const Call& call, protocol::BatchInput batch,
                                      protocol::ArgumentErrorKind argument_error_kind);
  void start_in_engine(protocol::PendingCall& pending, const Call& call, protocol::BatchInput batch);
  void add_to_group(protocol::PendingCall& pending, const Call& call);
  // Starts the fused calls of the open group, if there is one.
  void flush_group();
  void wait_for_group(protocol::CallGroup& group);

  std::unique_ptr<job::TraceWriter> trace_;  // Null unless the job is traced.
  std::unique_ptr<RankEpoch> epoch_;
  protocol::PublishedProgress* progress_ = nullptr;  // Null unless this is the host's first rank.
  std::vector<protocol::PendingCall*> free_calls_;   // Its capacity covers calls_, so release() cannot throw.
  StagingCache staging_cache_;
  int recovered_group_count_ = 0;  // The groups that recover() has ended. The program may still end each of them.
  PendingOutputs pending_outputs_;
  Statistics statistics_;
  std::shared_ptr<protocol::CallGroup> open_group_;  // Null if it would be empty.
  std::uint64_t grouped_call_count_ = 0;             // The members of open_group_.
  std::vector<std::unique_ptr<protocol::PendingCall>> calls_;
  std::shared_ptr<Session> session_;
  CommunicatorSpec spec_;
  ConnectOptions options_;
  int rank_ = 0;
  int rank_count_ = 0;
  Agreement agreement_ = Agreement::kUniform;
  detail::LoopState loop_state_;
  Nanoseconds min_timeout_ns_ = 0;
  std::optional<ScopedLoopSignal> disk_failure_;
  std::atomic<bool> has_other_hosts_ = false;
  bool has_io_timeout_ = false;                         // Only the handler uses it.
  std::optional<IoTimeoutHandler> io_timeout_handler_;  // Only for the job's communicator.
};

}  // namespace rankscan::runtime
