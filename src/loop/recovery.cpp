#include "rankscan/recovery.hpp"

#include "loop/attempts.hpp"
#include "loop/exception_status.hpp"
#include "loop/loop_entry.hpp"

namespace rankscan {
namespace {

bool is_outcome_of_loop(Communicator& communicator, const Status& failure) {
  const loop::ResultLog& log = loop::get_result_log(communicator);
  for (std::uint64_t index = log.get_first_index(); index < log.get_end_index(); ++index) {
    const loop::LoopRecord& record = log.get_record(index);
    if (record.code == failure.code() && record.message == failure.message()) return true;
  }
  return false;
}

}  // namespace

Status run_with_recovery(Communicator& communicator, const std::function<void()>& attempt,
                         const std::function<bool(const Status&)>& on_failure) {
  const auto run_attempt = [&] {
    try {
      attempt();
    } catch (const Error& error) {
      const Status& failure = error.status();
      if (failure.ok() || failure.is_transient() || is_outcome_of_loop(communicator, failure)) throw;
      // It can come from another communicator or from a local check, so the other ranks may not have it.
      const Status agreed = communicator.fail_call(failure);
      if (agreed.code() == failure.code() && agreed.message().starts_with(failure.message())) throw;
      throw Error(agreed);
    }
  };
  return loop::run_attempts(communicator, run_attempt, on_failure);
}

Status loop::run_attempts(Communicator& communicator, const std::function<void()>& attempt,
                          const std::function<bool(const Status&)>& on_failure) {
  Status local_error;
  const auto run_guarded = [&](const auto& function) -> Status {
    try {
      function();
    } catch (const Error& error) {
      if (!error.status().ok()) return error.status();
      local_error = {StatusCode::kInvalidArgument, "an Error was thrown with the status code kOk"};
    } catch (...) {
      local_error = loop::convert_current_exception(StatusCode::kInvalidArgument);
    }
    return {};
  };
  while (true) {
    Status status = local_error.ok() ? run_guarded(attempt) : Status();
    if (!local_error.ok()) {
      // If another fault is agreed first, the error is raised again after the recovery.
      status = communicator.fail_call(local_error);
      if (loop::resolve_recovery_request(local_error).is_transient()) local_error = {};
    }
    status = loop::resolve_recovery_request(status);
    bool must_recover = status.is_transient();
    if (must_recover && on_failure) {
      // A call in on_failure returns the transient failure again.
      const Status callback_error = run_guarded([&] { must_recover = on_failure(status); });
      if (!callback_error.ok() && !callback_error.is_transient()) local_error = callback_error;
    }
    if (!must_recover) {
      return status;
    }
    do {
      status = communicator.recover();
    } while (status.is_transient());
    if (!status.ok()) {
      return status;
    }
  }
}

}  // namespace rankscan
