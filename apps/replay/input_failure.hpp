// Has a host evicted if its disk cannot deliver the input, since the other hosts may have copies.
#pragma once

#include <cstdint>
#include <exception>
#include <optional>

#include "rankscan/communicator.hpp"

namespace rankscan::replay {

class InputFailureHandler {
 public:
  explicit InputFailureHandler(Communicator& communicator) : communicator_(communicator) {}

  // A host error in `read_input` becomes a RecoveryRequest, unless kMaxRequestCount recoveries have neither moved
  // this rank nor let it apply the step.
  // `step` is the one that needs the input: 0 before the first step, and the step count after the last.
  template <typename Function>
  auto run_guarded(std::uint64_t step, const Function& read_input) {
    // A host that keeps its ranks must stay available for a takeover.
    if (report_recovery_count_ && report_recovery_count_ != communicator_.get_recovery_count()) {
      communicator_.report_disk_failure(false);
    }
    try {
      return read_input();
    } catch (const std::exception& error) {
      request_eviction(error, step);
      throw;
    }
  }

  // Errors were transient if their steps get applied, with or without a recovery. That withdraws the request, and lets
  // a later error make a new one. A bad sector prevents it, and so ends the job.
  void record_applied_step(std::uint64_t step) {
    if (!report_recovery_count_ || step < last_failed_step_) return;
    communicator_.report_disk_failure(false);
    report_recovery_count_.reset();
    last_failed_step_ = 0;
    request_count_ = 0;
  }

 private:
  // Less than the ten timeouts after which a loop fails, so that the job ends with the disk's error.
  static constexpr int kMaxRequestCount = 8;

  void request_eviction(const std::exception& error, std::uint64_t step);

  Communicator& communicator_;
  std::optional<std::uint64_t> report_recovery_count_;  // It outlasts a recovery.
  std::uint64_t last_failed_step_ = 0;
  int request_count_ = 0;  // The epochs with an error since a step was last applied.
};

}  // namespace rankscan::replay
