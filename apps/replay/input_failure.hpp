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
  auto run_guarded(const Function& read_input) {
    try {
      return read_input();
    } catch (const std::system_error& error) {
      request_eviction(error);
      throw;
    }
  }

 private:
  void request_eviction(const std::system_error& error);

  Communicator& communicator_;
  std::optional<ScopedLoopSignal> signal_;
  std::uint64_t signal_recovery_count_ = 0;
};

}  // namespace rankscan::replay
