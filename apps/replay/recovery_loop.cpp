#include "replay/recovery_loop.hpp"

#include <algorithm>
#include <array>
#include <cerrno>
#include <new>
#include <system_error>

namespace rankscan::replay {
namespace {

StatusCode classify_error(const std::exception& error) {
  constexpr std::array kResourceErrors{ENOSPC, EDQUOT, EFBIG, EMFILE, ENFILE, ENOMEM};
  const auto* const system_error = dynamic_cast<const std::system_error*>(&error);
  const bool is_resource_error = system_error != nullptr
                                     ? std::ranges::count(kResourceErrors, system_error->code().value()) != 0
                                     : dynamic_cast<const std::bad_alloc*>(&error) != nullptr;
  return is_resource_error ? StatusCode::kResourceExhausted : StatusCode::kInvalidArgument;
}

}  // namespace

Status run_with_recovery(Communicator& communicator, const std::function<void()>& attempt,
                         const std::function<void(const Status&)>& on_failure) {
  Status local_error;
  const auto run_guarded = [&](const auto& function) -> Status {
    try {
      function();
    } catch (const Error& error) {
      return error.status();
    } catch (const std::exception& error) {
      local_error = {classify_error(error), error.what()};
    }
    return {};
  };
  while (true) {
    Status status = local_error.ok() ? run_guarded(attempt) : Status();
    if (!local_error.ok()) {
      // If another fault is agreed first, the error is raised again after the recovery.
      status = communicator.fail_call(local_error);
    }
    if (!status.is_transient()) {
      return status;
    }
    std::ignore = run_guarded([&] { on_failure(status); });
    do {
      status = communicator.recover();
    } while (status.is_transient());
    if (!status.ok()) {
      return status;
    }
  }
}

}  // namespace rankscan::replay
