// What the step loops of a host tell its agent, so that the placement policy can judge the host.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "context/host_release.hpp"

namespace rankscan {

enum class LoopSignal : std::uint8_t {
  kRecoverable,    // The rank is in a loop that recovers from a failed epoch, so the policy may end the epoch.
  kDiskOperation,  // An operation on an output file is in progress.
  kDiskWait,       // The rank cannot continue until such an operation of its own has ended.
  kDiskFailure,    // An operation on a file has failed or timed out, or there was another error of the host.
  // A stage or a loop waits for a file, a copy or a further machine, so each idle host should get ranks. The host with
  // index 0 must raise it. All ranks then poll_job_request(), and call recover() once they have agreed on kDrain.
  kNeedsIdleHosts,
  kInStage,      // A stage runs. Ranks are late for its calls by design, and it balances the hosts by itself.
  kHasDataSets,  // The rank has opened or committed one.
  kSupervised,   // See SupervisedScope.
  // With kDiskFailure: a thread is blocked, so the rank may be unable to end the epoch for its eviction.
  kIoTimeout,
  // With kNeedsIdleHosts: the wait is for the input of a task, which even a host with a failed disk can run.
  kNeedsTaskInput,
};
inline constexpr std::size_t kLoopSignalCount = 10;

// In a host's shared memory: for each signal, how often the host's ranks currently raise it.
struct LoopSignalCounts {
  std::array<std::atomic<std::int32_t>, kLoopSignalCount> counts;
  SharedHostRelease release;

  [[nodiscard]] int get_count(LoopSignal signal) const { return counts[static_cast<std::size_t>(signal)].load(); }
};

// One rank's signals. They outlast an epoch, and any thread may raise them.
class LoopReporter {
 public:
  // Publishes the raised signals in the shared memory of a new epoch. Null ends the publication.
  void set_shared_counts(LoopSignalCounts* shared_counts) {
    const std::scoped_lock lock(mutex_);
    shared_counts_ = shared_counts;
    for (std::size_t index = 0; shared_counts_ != nullptr && index < kLoopSignalCount; ++index) {
      if (counts_[index] != 0) shared_counts_->counts[index] += counts_[index];
    }
    if (shared_counts_ != nullptr && copies_) shared_counts_->release.store_copies(*copies_);
  }

  // Only for the current epoch.
  void publish_release(ReleaseState state, std::uint16_t machine_count = 0) {
    const std::scoped_lock lock(mutex_);
    if (shared_counts_ != nullptr) shared_counts_->release.store_state(state, machine_count);
  }
  // See SharedHostRelease::request_release.
  [[nodiscard]] bool is_release_requested() {
    const std::scoped_lock lock(mutex_);
    return shared_counts_ != nullptr && shared_counts_->release.is_requested();
  }

  // Only a host's leader calls it.
  void publish_copies(const DataSetCopies& copies) {
    const std::scoped_lock lock(mutex_);
    copies_ = copies;
    if (shared_counts_ != nullptr) shared_counts_->release.store_copies(copies);
  }

  void add_to_count(LoopSignal signal, std::int32_t difference) {
    const std::scoped_lock lock(mutex_);
    add_to_locked_count(signal, difference);
  }

  // A request raises kDiskFailure until it is withdrawn, so it outlasts a stage that a recovery unwinds.
  void request_eviction(std::uint64_t stage_key, std::uint64_t recovery_count) {
    const std::scoped_lock lock(mutex_);
    if (eviction_requests_.try_emplace(stage_key, recovery_count).second)
      add_to_locked_count(LoopSignal::kDiskFailure, 1);
  }
  // Returns the recovery count of the first request.
  [[nodiscard]] std::optional<std::uint64_t> find_eviction_request(std::uint64_t stage_key) {
    const std::scoped_lock lock(mutex_);
    const auto entry = eviction_requests_.find(stage_key);
    return entry == eviction_requests_.end() ? std::nullopt : std::optional(entry->second);
  }
  void withdraw_eviction_request(std::uint64_t stage_key) {
    const std::scoped_lock lock(mutex_);
    if (eviction_requests_.erase(stage_key) != 0) add_to_locked_count(LoopSignal::kDiskFailure, -1);
  }

 private:
  void add_to_locked_count(LoopSignal signal, std::int32_t difference) {
    const auto index = static_cast<std::size_t>(signal);
    counts_[index] += difference;
    if (shared_counts_ != nullptr) shared_counts_->counts[index] += difference;
  }

  std::mutex mutex_;
  std::array<std::int32_t, kLoopSignalCount> counts_{};
  std::map<std::uint64_t, std::uint64_t> eviction_requests_;  // Recovery counts by stage key.
  std::optional<DataSetCopies> copies_;
  LoopSignalCounts* shared_counts_ = nullptr;
};

// Raises `signal` for its lifetime. `reporter` may be null.
class ScopedLoopSignal {
 public:
  ScopedLoopSignal(std::shared_ptr<LoopReporter> reporter, LoopSignal signal)
      : reporter_(std::move(reporter)), signal_(signal) {
    if (reporter_) reporter_->add_to_count(signal_, 1);
  }
  ~ScopedLoopSignal() {
    if (reporter_) reporter_->add_to_count(signal_, -1);
  }
  ScopedLoopSignal(const ScopedLoopSignal&) = delete;
  ScopedLoopSignal& operator=(const ScopedLoopSignal&) = delete;

 private:
  std::shared_ptr<LoopReporter> reporter_;
  LoopSignal signal_;
};

}  // namespace rankscan
