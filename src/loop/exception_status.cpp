#include "loop/exception_status.hpp"

#include <cxxabi.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <new>
#include <system_error>

#include "loop/work_budget.hpp"

namespace rankscan::loop {

Status convert_current_exception(StatusCode default_code) {
  constexpr std::array kResourceErrors{ENOSPC, EDQUOT, EFBIG, EMFILE, ENFILE, ENOMEM};
  try {
    throw;
  } catch (const std::system_error& error) {
    const bool is_resource_error = std::ranges::count(kResourceErrors, error.code().value()) != 0;
    return {is_resource_error ? StatusCode::kResourceExhausted : default_code, remove_overrun_tags(error.what())};
  } catch (const std::bad_alloc& error) {
    return {StatusCode::kResourceExhausted, remove_overrun_tags(error.what())};
  } catch (const std::exception& error) {
    return {default_code, remove_overrun_tags(error.what())};
  } catch (const abi::__forced_unwind&) {
    throw;
  } catch (...) {
    return {default_code, "an exception that is not a std::exception"};
  }
}

Status convert_repeatable_exception() {
  Status status = convert_current_exception(StatusCode::kOperatorFailed);
  if (status.code() == StatusCode::kResourceExhausted) throw;
  return status;
}

}  // namespace rankscan::loop
