#include <array>
#include <exception>
#include <new>

#include "c_api/handles.hpp"
#include "rankscan/recovery.hpp"

namespace rankscan::c_api {
namespace {

static_assert(RANKSCAN_TIMED_OUT == static_cast<int>(StatusCode::kTimeout));
static_assert(RANKSCAN_OPERATOR_FAILED == static_cast<int>(StatusCode::kOperatorFailed));
static_assert(RANKSCAN_UNAVAILABLE == static_cast<int>(StatusCode::kUnavailable));

// The exit handlers run after the main thread's destructors, so the status is cleared then, but never destroyed.
alignas(Status) thread_local std::array<std::byte, sizeof(Status)> failure_storage;
thread_local Status& latest_failure = *new (failure_storage.data()) Status;
thread_local bool is_recovery_request = false;  // latest_failure stands for this rank's RecoveryRequest.
struct FailureReleaser {
  ~FailureReleaser() { latest_failure = {}; }
};
thread_local const FailureReleaser failure_releaser;

// Built in advance, because reporting a failed allocation must not allocate.
const Status& kOutOfMemory = *new Status(StatusCode::kResourceExhausted, "memory allocation failed");

}  // namespace

rankscan_code record_status(const Status& status) noexcept {
  if (status.ok()) return RANKSCAN_OK;
  latest_failure = status;
  is_recovery_request = false;
  return static_cast<rankscan_code>(status.code());
}

rankscan_code record_current_exception() noexcept {
  try {
    throw;
  } catch (const Error& error) {
    return record_status(error.status());
  } catch (const RecoveryRequest& request) {
    const rankscan_code code = record_status(request.get_status());
    is_recovery_request = true;
    return code;
  } catch (const std::bad_alloc&) {
    return record_status(kOutOfMemory);
  } catch (const std::exception& error) {
    return record_status({StatusCode::kUnavailable, error.what()});
  }
}

void throw_if_transient_failure(const char* error_message) {
  if (!latest_failure.is_transient() || error_message != latest_failure.message().c_str()) return;
  if (is_recovery_request) throw RecoveryRequest(error_message);
  throw Error(latest_failure);
}

}  // namespace rankscan::c_api

using rankscan::StatusCode;
using rankscan::c_api::latest_failure;

// The names are string literals, so the view is null-terminated.
const char* rankscan_get_code_name(rankscan_code code) { return get_code_name(static_cast<StatusCode>(code)).data(); }

int rankscan_is_transient(rankscan_code code) {
  return rankscan::Status(static_cast<StatusCode>(code), {}).is_transient() ? 1 : 0;
}

const char* rankscan_get_error_message() { return latest_failure.message().c_str(); }

uint64_t rankscan_get_error_sequence() { return latest_failure.sequence(); }

const int* rankscan_get_failed_ranks(size_t* rank_count) {
  if (rank_count != nullptr) *rank_count = latest_failure.failed_ranks().size();
  return latest_failure.failed_ranks().data();
}
