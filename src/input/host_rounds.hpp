// The collective calls of stages. Hosts work on their own threads for any time, and all ranks meet in short rounds,
// which carry the hosts' reports and let the job notice failures and requests.
#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/field_codec.hpp"
#include "base/loop_reporter.hpp"
#include "input/copy_client.hpp"
#include "input/host_thread.hpp"
#include "storage/rank_group.hpp"

namespace rankscan::input {

// All ranks throw it at the same point.
class AgreedError : public Error {
 public:
  using Error::Error;
};

// All ranks throw it at the same point, and must then recover.
class DrainRequest : public std::runtime_error {
 public:
  DrainRequest() : std::runtime_error("the job's ranks are moving") {}
};

struct RoundOptions {
  bool throws_on_request = true;  // A stop gives AgreedError(kInterrupted), and a drain DrainRequest.
  std::function<bool()> is_stop_requested{};
};

struct RoundProgress {
  bool has_run_task = false;
  bool has_finished_task = false;
};

class HostRounds {
 public:
  struct Message {
    std::size_t host_index = 0;
    std::vector<std::byte> bytes;
  };

  // The rounds report the blocked transfers and reads of `client`.
  HostRounds(Communicator& communicator, std::shared_ptr<const CopyClient> client, RoundOptions options);
  HostRounds(const HostRounds&) = delete;
  HostRounds& operator=(const HostRounds&) = delete;
  ~HostRounds();

  [[nodiscard]] Communicator& get_communicator() const noexcept { return communicator_; }
  // The longest time that a rank may spend between two rounds.
  [[nodiscard]] std::chrono::nanoseconds get_interval() const noexcept { return interval_; }

  // One round. Returns the ranks' non-empty `bytes`. They are in rank order if any comes from a rank that is no leader.
  // Throws Error if a call fails.
  std::vector<Message> exchange_messages(std::vector<std::byte> bytes);

  // Rounds until each host has reported. `poll` is set on one rank of each, and waits for up to get_interval().
  template <typename Report>
  std::vector<Report> gather_reports(std::function<std::optional<Report>()> poll) {
    std::vector<Report> reports(communicator_.get_host_count());
    for (std::size_t count = 0; count < reports.size();) {
      const std::optional<Report> report = poll ? poll() : std::nullopt;
      if (report) poll = nullptr;
      for (const Message& message : exchange_messages(report ? encode_fields(report) : std::vector<std::byte>())) {
        reports.at(message.host_index) = decode_message<std::optional<Report>>(message.bytes).value_or(Report());
        ++count;
      }
    }
    return reports;
  }

  template <typename Value>
  static Value decode_message(Bytes bytes) {
    std::optional<Value> value = decode_fields<Value>(bytes);
    if (!value) throw std::runtime_error("the ranks run different versions of the library");
    return std::move(*value);
  }

  // While any rank has a description, the job shows it, and asks for idle hosts.
  void set_wait(std::string description) { own_wait_ = std::move(description); }
  // All ranks throw it as an AgreedError in the next round.
  void announce_failure(Status failure) { own_failure_ = std::move(failure); }
  // For a fault of this host's own disk. The first call throws RecoveryRequest, and the job can then move this host's
  // ranks. It returns if that has not happened, or cannot.
  void request_eviction(const std::string& fault);
  // Announces a failure once `deadline` has passed, which the first call sets to the end of the recover timeout.
  void limit_wait(std::optional<Nanoseconds>& deadline);
  // Of the latest round.
  [[nodiscard]] bool is_waiting() const noexcept { return wait_signal_.has_value(); }
  [[nodiscard]] JobRequest get_request() const noexcept { return request_; }
  // What has happened since the previous take_progress().
  [[nodiscard]] RoundProgress& get_progress() noexcept { return progress_; }
  RoundProgress take_progress() noexcept { return std::exchange(progress_, {}); }
  // Each host has at most one. Its messages need fewer calls, and it prints the warnings.
  void set_leader(bool is_leader) noexcept { is_leader_ = is_leader; }

 private:
  std::vector<std::byte> gather_envelopes(Bytes own);
  void show_wait(const std::string& description);

  Communicator& communicator_;
  std::unique_ptr<storage::RankGroup> group_;
  std::shared_ptr<const CopyClient> client_;
  RoundOptions options_;
  std::chrono::nanoseconds interval_;
  bool is_leader_ = false;
  RoundProgress progress_;
  std::string own_wait_;
  Status own_failure_;
  JobRequest request_ = JobRequest::kNone;
  std::optional<ScopedLoopSignal> wait_signal_;
  std::optional<ScopedLoopSignal> disk_failure_signal_;
  Nanoseconds warning_time_ = kNever;
};

// For gather_reports: the result of a job of `worker`, or nullopt if it has none after `timeout`.
template <typename Result>
std::optional<Result> poll_job(const DirectoryWorker& worker, std::future<Result>& result,
                               std::chrono::nanoseconds timeout) {
  if (result.wait_for(timeout) == std::future_status::ready) return result.get();
  worker.throw_if_failed();
  return std::nullopt;
}

}  // namespace rankscan::input
