#include "loop/exception_status.hpp"

#include <cxxabi.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <new>
#include <system_error>

#include "base/failure_text.hpp"
#include "loop/work_budget.hpp"
#include "rankscan/recovery.hpp"

namespace rankscan::loop {
namespace {

std::string remove_tags(std::string message) {
  for (std::size_t offset = 0; (offset = message.find(kRecoveryTag, offset)) != std::string::npos;) {
    message.replace(offset, kRecoveryTag.size(), kRecoveryRequestedText);
  }
  return remove_overrun_tags(std::move(message));
}

}  // namespace

Status convert_current_exception(StatusCode default_code) {
  constexpr std::array kResourceErrors{ENOSPC, EDQUOT, EFBIG, EMFILE, ENFILE, ENOMEM};
  try {
    throw;
  } catch (const RecoveryRequest& request) {
    return {default_code, std::string(kRecoveryTag) + remove_tags(request.what())};
  } catch (const std::system_error& error) {
    const bool is_resource_error = std::ranges::count(kResourceErrors, error.code().value()) != 0;
    return {is_resource_error ? StatusCode::kResourceExhausted : default_code, remove_tags(error.what())};
  } catch (const std::bad_alloc& error) {
    return {StatusCode::kResourceExhausted, remove_tags(error.what())};
  } catch (const std::exception& error) {
    return {default_code, remove_tags(error.what())};
  } catch (const abi::__forced_unwind&) {
    throw;
  } catch (...) {
    return {default_code, "an exception that is not a std::exception"};
  }
}

Status resolve_recovery_request(const Status& failure) {
  if (failure.ok() || failure.message().find(kRecoveryTag) == std::string::npos) return failure;
  return {StatusCode::kTimeout,
          remove_tags(failure.message()),
          failure.sequence(),
          {failure.failed_ranks().begin(), failure.failed_ranks().end()}};
}

Status convert_repeatable_exception() {
  Status status = convert_current_exception(StatusCode::kOperatorFailed);
  if (status.code() == StatusCode::kResourceExhausted) throw;
  return status;
}

}  // namespace rankscan::loop
