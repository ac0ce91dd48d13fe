// The outcome of a call.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "rankscan/export.h"

namespace rankscan {

enum class StatusCode : std::int32_t {
  kOk = 0,
  // Agreed failures: every live rank gets the same one. A rerun after recover() can succeed.
  kTimeout = 1,
  kRankFailed = 2,
  // An agreed failure that a rank requested. It is not transient, so that a retry loop ends; recover() still works.
  kInterrupted = 3,
  // Agreed failures that a rerun with the same arguments repeats.
  kOperatorFailed = 4,
  kMismatch = 5,
  kInvalidArgument = 6,
  kResourceExhausted = 7,
  // The outcome on other ranks is unknown. recover() rejoins them.
  kNoQuorum = 8,
  kEvicted = 9,
  // connect(), recover() or split() could not assemble all ranks.
  kUnavailable = 10,
};

// Tells apart failures that have the same StatusCode. Later releases may add values.
enum class FailureCause : std::uint8_t {
  kUnspecified = 0,
  kRecoverCalled = 1,       // A live rank has left the epoch by calling recover().
  kCommunicatorClosed = 2,  // A rank has closed the communicator.
  kMemberLost = 3,          // The process of a subgroup's member has ended, so the subgroup cannot recover.
  kBrokenLink = 4,          // A timeout, after a recovery that found a broken link and could not remove it.
  kDeferredWait = 5,        // A mismatch, in which only some ranks waited for a deferred call.
  kRecoveryRequested = 6,   // A rank has thrown RecoveryRequest.
  kOverrun = 7,             // The functions of a step loop have exceeded the timeout in a batch of several steps.
  kJobComplete = 8,         // No recovery can follow declare_job_complete().
};

// Returns a lower-case name such as "rank-failed".
RANKSCAN_EXPORT std::string_view get_code_name(StatusCode code) noexcept;

class [[nodiscard, gnu::visibility("default")]] Status {
 public:
  Status() noexcept = default;
  Status(StatusCode code, std::string message, std::uint64_t sequence = 0, std::vector<int> failed_ranks = {});
  Status(StatusCode code, FailureCause cause, std::string message, std::uint64_t sequence = 0,
         std::vector<int> failed_ranks = {});

  [[nodiscard]] bool ok() const noexcept { return details_ == nullptr; }
  [[nodiscard]] StatusCode code() const noexcept;
  [[nodiscard]] FailureCause cause() const noexcept;
  [[nodiscard]] const std::string& message() const noexcept;
  // Index of the failed call among the communicator's calls since connect() or recover(), from 1. 0 on success.
  [[nodiscard]] std::uint64_t sequence() const noexcept;
  // The ranks that died, were late, were unreachable or raised the error, in ascending order.
  [[nodiscard]] std::span<const int> failed_ranks() const noexcept;
  // True if a fault caused the failure, so that recover() and a rerun with the same arguments can succeed: kTimeout,
  // kRankFailed, kNoQuorum and kEvicted.
  [[nodiscard]] bool is_transient() const noexcept;
  void throw_if_failed() const;

 private:
  struct Details;
  std::shared_ptr<const Details> details_;
};

class RANKSCAN_EXPORT Error : public std::runtime_error {
 public:
  explicit Error(Status status);
  Error(StatusCode code, std::string message);
  [[nodiscard]] const Status& status() const noexcept { return status_; }

 private:
  Status status_;
};

}  // namespace rankscan
