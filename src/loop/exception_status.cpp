#include "loop/exception_status.hpp"

#include <cxxabi.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <new>
#include <system_error>

#include "rankscan/recovery.hpp"

namespace rankscan::loop {

Status convert_current_exception(StatusCode default_code) {
  constexpr std::array kResourceErrors{ENOSPC, EDQUOT, EFBIG, EMFILE, ENFILE, ENOMEM};
  try {
    throw;
  } catch (const RecoveryRequest& request) {
    return {default_code, FailureCause::kRecoveryRequested, request.what()};
  } catch (const std::system_error& error) {
    const bool is_resource_error = std::ranges::count(kResourceErrors, error.code().value()) != 0;
    return {is_resource_error ? StatusCode::kResourceExhausted : default_code, error.what()};
  } catch (const std::bad_alloc& error) {
    return {StatusCode::kResourceExhausted, error.what()};
  } catch (const ResourceError& error) {
    return {StatusCode::kResourceExhausted, error.what()};
  } catch (const std::exception& error) {
    return {default_code, error.what()};
  } catch (const abi::__forced_unwind&) {
    throw;
  } catch (...) {
    return {default_code, "an exception that is not a std::exception"};
  }
}

Status resolve_recovery_request(const Status& failure) {
  if (failure.is_transient() || failure.cause() != FailureCause::kRecoveryRequested) return failure;
  return {StatusCode::kTimeout,
          failure.cause(),
          "recovery requested: " + failure.message(),
          failure.sequence(),
          {failure.failed_ranks().begin(), failure.failed_ranks().end()}};
}

Status convert_repeatable_exception() {
  Status status = convert_current_exception(StatusCode::kOperatorFailed);
  if (status.code() == StatusCode::kResourceExhausted) throw ResourceError(status.message());
  return status;
}

}  // namespace rankscan::loop
