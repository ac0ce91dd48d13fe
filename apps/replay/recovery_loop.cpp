#include "replay/recovery_loop.hpp"

#include <optional>
#include <string>

namespace rankscan::replay {

Status run_with_recovery(Communicator& communicator, const std::function<void()>& attempt,
                         const std::function<void(const Status&)>& on_failure) {
  std::optional<std::string> local_error;
  const auto run_guarded = [&](const auto& function) -> Status {
    try {
      function();
    } catch (const Error& error) {
      return error.status();
    } catch (const std::exception& error) {
      local_error = error.what();
    }
    return {};
  };
  while (true) {
    Status status = local_error ? Status() : run_guarded(attempt);
    if (local_error) {
      // If another fault is agreed first, the error is raised again after the recovery.
      status = communicator.run({.argument_error = local_error->c_str()});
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
