// Has a host evicted if its disk cannot deliver the input, since the other hosts may have copies.
#pragma once

#include <cstdint>
#include <optional>
#include <system_error>

#include "base/loop_reporter.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::replay {

class InputFailureHandler {
 public:
  explicit InputFailureHandler(Communicator& communicator) : communicator_(communicator) {}

  // A disk's error in `read_input` becomes a RecoveryRequest, unless a recovery has already failed to move this rank.
  template <typename Function>
  auto run_guarded(const Function& read_input, std::optional<std::uint64_t> fold_step = std::nullopt) {
    // A host that keeps its ranks must stay available for a takeover.
    if (signal_ && signal_recovery_count_ != communicator_.get_recovery_count()) signal_.reset();
    try {
      return read_input();
    } catch (const std::system_error& error) {
      request_eviction(error, fold_step);
      throw;
    }
  }

  // The loop repeats a speculative fold without a recovery, so a success for the same `step` withdraws the request.
  template <typename Function>
  void run_guarded_fold(std::uint64_t step, const Function& fold) {
    run_guarded(fold, step);
    if (signal_ && failed_fold_step_ == step) {
      signal_.reset();
      signal_recovery_count_.reset();
    }
  }

 private:
  void request_eviction(const std::system_error& error, std::optional<std::uint64_t> fold_step);

  Communicator& communicator_;
  std::optional<ScopedLoopSignal> signal_;
  std::optional<std::uint64_t> signal_recovery_count_;  // Outlasts a recovery, so a bad sector causes only one.
  std::optional<std::uint64_t> failed_fold_step_;       // The earliest. Empty if a read outside a fold has failed too.
};

}  // namespace rankscan::replay
