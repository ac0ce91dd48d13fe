#include "replay/input_failure.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "rankscan/recovery.hpp"
#include "system/diagnostic.hpp"
#include "system/host_error.hpp"

namespace rankscan::replay {

void InputFailureHandler::request_eviction(const std::exception& error, std::uint64_t step) {
  if (!is_host_error(error) || communicator_.get_host_count() == 1) return;
  // A speculative step can fail several times in one epoch.
  if (report_recovery_count_ != communicator_.get_recovery_count()) {
    if (request_count_ == kMaxRequestCount) return;
    if (request_count_++ == 0) print_diagnostic(fmt::format("warning: {}", error.what()));
    communicator_.report_disk_failure(true);
    report_recovery_count_ = communicator_.get_recovery_count();
  }
  last_failed_step_ = std::max(last_failed_step_, step);
  throw RecoveryRequest(error.what());
}

}  // namespace rankscan::replay
