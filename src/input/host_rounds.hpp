// The collective calls of stages. The leaders work on their own threads for any time, and all ranks meet in rounds of
// one small call. No task waits for a round: the rounds let the job notice failures and requests, and end the stage.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/field_codec.hpp"
#include "context/loop_reporter.hpp"
#include "input/copy_client.hpp"
#include "input/stage_needs.hpp"
#include "rankscan/tasks.hpp"
#include "storage/rank_group.hpp"

namespace rankscan::input {

// If a leader's thread throws it, all ranks throw it in the next round.
class AgreedError : public Error {
 public:
  using Error::Error;
};

// What the ranks have agreed on, before they answer a drain.
struct DrainTerms {
  bool is_host_draining = false;    // This rank's host, before that agreement.
  bool may_release = true;          // No task needs a draining host.
  std::uint16_t machine_count = 0;  // See StageNeeds.
  int draining_host_count = 0;      // It is 0 if unknown.
};

// All ranks throw it at the same point. They must then answer it, and recover.
struct DrainRequest : std::runtime_error {
  explicit DrainRequest(DrainTerms agreed_terms = {})
      : std::runtime_error("the job's ranks are moving"), terms(agreed_terms) {}

  DrainTerms terms;
};

struct RoundOptions {
  bool throws_on_request = true;  // A stop gives AgreedError(kInterrupted), and a drain DrainRequest.
  std::function<bool()> is_stop_requested{};
  std::function<void(const StageProgress&)> on_progress{};
  std::uint64_t stage_key = 0;  // A repeated stage finds its request for an eviction by it.
};

// What a leader has seen of the tasks in one attempt.
struct TaskActivity {
  std::atomic<bool> has_run_task = false;
  std::atomic<bool> has_finished_task = false;
};

class HostRounds {
 public:
  static constexpr std::size_t kMaxStageNameBytes = 88;

  // The rounds report the blocked transfers of `client`, and file operations that have timed out.
  HostRounds(Communicator& communicator, std::shared_ptr<const CopyClient> client, RoundOptions options);
  HostRounds(const HostRounds&) = delete;
  HostRounds& operator=(const HostRounds&) = delete;
  ~HostRounds();

  // The next ones are for the communicator's thread.
  [[nodiscard]] Communicator& get_communicator() const noexcept { return communicator_; }
  // Collective. Returns the values of the ranks that have one, in rank order.
  template <typename Value>
  std::vector<Value> gather_values(const std::optional<Value>& own) {
    const std::vector<std::byte> bytes =
        group_->all_gather_bytes(own ? encode_fields(*own) : std::vector<std::byte>(), {});
    std::vector<Value> values;
    for (FieldReader reader(bytes); !reader.get_remaining_bytes().empty();) {
      if (!reader.read(values.emplace_back()))
        throw std::runtime_error("the ranks run different versions of the library");
    }
    return values;
  }
  // Collective. Returns true if any rank `is_busy`. Throws Error if a call fails.
  bool run_round(bool is_busy = false);
  // True if the next round will throw, because of a request to this rank.
  bool poll_own_stop_request();
  // Returns after get_interval(), after wake_rounds(), or once the epoch is ending.
  void wait_for_interval();
  // All ranks throw it as an AgreedError in the next round.
  void announce_failure(Status failure) { own_failure_ = std::move(failure); }
  // Of the latest round.
  [[nodiscard]] bool is_waiting() const noexcept { return wait_signal_.has_value(); }
  // Only a leader prints the warnings, and reports needs.
  void set_leader(bool is_leader) noexcept { is_leader_ = is_leader; }
  // Forgets the wait, the progress and the activity of the previous attempt.
  void begin_attempt(bool may_evict = true);

  // The rest is for any thread.
  // The longest time that a rank may spend between two rounds.
  [[nodiscard]] std::chrono::nanoseconds get_interval() const noexcept { return interval_; }
  void wake_rounds();
  // While any rank has a description, the job shows it, and asks for idle hosts.
  void set_wait(std::string description);
  // Throws AgreedError once `deadline` has passed, which the first call sets to the end of the recover timeout.
  void limit_wait(std::optional<Nanoseconds>& deadline);
  // Only on one rank. The rounds give it to all.
  void set_progress(const StageProgress& progress);
  // False if the job cannot move this host's ranks, or has kept them here after an earlier request of this stage.
  [[nodiscard]] bool can_request_eviction() const;
  // For an error of this host: throws RecoveryRequest, and the job then moves this host's ranks. It returns unless
  // can_request_eviction().
  void request_eviction(const std::string& fault, bool is_printed = false);
  // The stage has succeeded on this host after all.
  void withdraw_eviction_request() { reporter_->withdraw_eviction_request(options_.stage_key); }
  [[nodiscard]] const std::shared_ptr<LoopReporter>& get_reporter() const noexcept { return reporter_; }
  // Of the latest round.
  [[nodiscard]] JobRequest get_request() const noexcept { return request_; }
  [[nodiscard]] TaskActivity& get_activity() noexcept { return activity_; }
  // Only those of the leaders count. A stage continues during a drain while they are unknown or include such a host.
  [[nodiscard]] StageNeeds& get_needs() noexcept { return needs_; }

 private:
  // The bitwise OR of all ranks' values.
  struct RoundValue {
    std::uint64_t flags = 0;
    std::array<std::uint64_t, 4> progress_counts{};
    std::array<char, kMaxStageNameBytes> stage_name{};
  };

  std::string gather_texts(const std::string& own_wait, const Status& own_failure);
  std::vector<NeedsReport> gather_needs(bool is_draining);
  void respond_to_drain();
  void respond_to_release_request();
  void show_wait(const std::string& description);
  void show_progress(const RoundValue& value) const;

  Communicator& communicator_;
  std::unique_ptr<storage::RankGroup> group_;
  std::shared_ptr<const CopyClient> client_;
  std::shared_ptr<LoopReporter> reporter_;
  RoundOptions options_;
  std::chrono::nanoseconds interval_;
  Nanoseconds recover_timeout_ns_;
  bool is_leader_ = false;
  bool is_subgroup_ = false;
  bool can_evict_ = false;
  std::uint64_t recovery_count_ = 0;
  int exception_count_ = std::uncaught_exceptions();
  bool has_own_stop_request_ = false;
  Status own_failure_;
  std::optional<ScopedLoopSignal> wait_signal_;
  std::optional<ScopedLoopSignal> drain_wait_signal_;
  Nanoseconds warning_time_ = kNever;
  std::atomic<JobRequest> request_ = JobRequest::kNone;
  TaskActivity activity_;
  StageNeeds needs_;

  std::mutex mutex_;  // Guards the rest.
  std::condition_variable woken_;
  bool is_woken_ = false;
  std::string own_wait_;
  RoundValue own_progress_;
};

}  // namespace rankscan::input
