// Repeats a collective job until it succeeds or fails permanently, with the same outcome on all ranks, and the marks
// at which it continues.
#pragma once

#include <cstddef>
#include <functional>
#include <ranges>
#include <span>
#include <stdexcept>
#include <string_view>
#include <type_traits>

#include "rankscan/communicator.hpp"
#include "rankscan/export.h"
#include "rankscan/padding.hpp"

namespace rankscan {

// One rank's transient problem, such as input that it cannot reach. If `attempt`, or a step loop's `fold`, `apply` or
// callback, throws it, all ranks treat that as a kTimeout: they recover and try again. `get_parameters` and the
// operator must behave alike on all ranks, so they must not throw it.
class RANKSCAN_EXPORT RecoveryRequest : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;

  // The transient failure that a binding reports for it.
  [[nodiscard]] Status get_status() const { return {StatusCode::kTimeout, FailureCause::kRecoveryRequested, what()}; }
};

// Calls `attempt`, and after a transient failure `on_failure`, recover() and `attempt` again. `attempt` reports a
// failed call by throwing its Error. Any other exception of either function fails the job on all ranks, with its
// message. `on_failure` returns false to give up without a recovery.
// It ends with one further call, and succeeds only once `attempt` has returned on all ranks. `attempt` needs marks to
// continue after a restart or a RecoveryRequest that follows one of its calls, and after a call that has succeeded on
// some ranks only. Otherwise its next call fails with kMismatch. Returns the agreed status, or the status of a recovery
// that failed. That is kRankFailed if a subgroup has lost a member, so that the job's communicator can recover.
RANKSCAN_EXPORT Status run_with_recovery(Communicator& communicator, const std::function<void()>& attempt,
                                         const std::function<bool(const Status&)>& on_failure = {});

// Marks let a program of plain calls, subgroups or several loops continue after a restart. `state` is all that the
// program needs to continue at a step, such as the step's index and a carry. It is equal on all ranks, and keeps its
// type.
//
//   run_with_recovery(job, [&] {
//     restore_mark(job, state);
//     for (; state.step < step_count; ++state.step) {
//       set_mark(job, state);
//       run_step(job, state);  // Its effects must be idempotent, because a recovery can repeat it.
//     }
//   });

// Collective, as the first call after connect() and after each recover(). Sets `state` to that of the latest stable
// mark of any rank, or else to its value in this process's first call. The program must continue there. Throws Error.
// `type` describes what the bytes mean. It is equal in all calls of a process, and on all ranks that give one.
RANKSCAN_EXPORT void restore_mark_bytes(Communicator& communicator, std::span<std::byte> state,
                                        std::string_view type = {});
// Declares that this rank has finished all that precedes `state`. It does not communicate: the next call fails with
// kMismatch if the states differ, and makes the mark stable if it succeeds. Throws Error(kInvalidArgument).
RANKSCAN_EXPORT void set_mark_bytes(Communicator& communicator, std::span<const std::byte> state,
                                    std::string_view type = {});

// The same two for a trivially copyable object without pointers. Its padding is not compared.
template <typename State>
concept MarkState = Element<State> && !std::ranges::borrowed_range<State> && !std::is_pointer_v<State>;

namespace detail {

template <typename State>
std::string_view get_mark_type() noexcept {
  const std::type_info* const type = get_type_info<State>();
  return type == nullptr ? "" : type->name();
}

}  // namespace detail

template <MarkState State>
void restore_mark(Communicator& communicator, State& state) {
  detail::clear_padding(state);
  restore_mark_bytes(communicator, std::as_writable_bytes(std::span(&state, 1)), detail::get_mark_type<State>());
}

// For a program that repeats all its work after a recovery, or agrees on its step by calls of its own.
inline void restore_mark(Communicator& communicator) { restore_mark_bytes(communicator, {}); }

template <MarkState State>
void set_mark(Communicator& communicator, State state) {
  detail::clear_padding(state);
  set_mark_bytes(communicator, std::as_bytes(std::span(&state, 1)), detail::get_mark_type<State>());
}

}  // namespace rankscan
