#include "nonblocking.hpp"

#include <pthread.h>

#include <atomic>
#include <cfenv>
#include <chrono>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <type_traits>
#include <utility>
#include <vector>

#include "call_queue.hpp"
#include "idle_work.hpp"
#include "library_thread.hpp"
#include "mpi_error.hpp"
#include "mpi_library.hpp"

#ifndef MPICH
// Open MPI calls a registered function in every pass of its progress engine.
extern "C" [[gnu::weak, gnu::visibility("default")]] int opal_progress_register(int (*callback)());
#endif

namespace rankscan::mpi {
namespace {

// The thread may share its core with the rank, so each wake-up costs the program some microseconds.
constexpr std::chrono::microseconds kProgressInterval{500};
// Waking the thread would cost more than a short call, so it stays periodic for a while after the last call.
constexpr int kMaxIdleIntervalCount = 100;

// A call waits for its slowest rank, so the threads of a host interrupt their ranks at the same time, not in turn.
void sleep_until_next_interval() {
  const auto now = std::chrono::steady_clock::now();
  std::this_thread::sleep_for(kProgressInterval - now.time_since_epoch() % kProgressInterval);
}

int release_call(void* address) {
  auto* call = static_cast<NonblockingCall*>(address);
  if (--call->reference_count == 0) delete call;
  return MPI_SUCCESS;
}

class ProgressEngine {
 public:
  void start_call(NonblockingCall& call, CommunicatorState& state) {
    const std::lock_guard lock(mutex_);
    if (!thread_) thread_ = start_library_thread([this] { run_thread(); });
    std::fegetenv(&floating_point_environment_);
    queues_.try_emplace(&state, state).first->second.add_call(call);
    ++incomplete_call_count_;
    if (std::exchange(idle_interval_count_, 0) >= kMaxIdleIntervalCount) condition_.notify_one();
  }

  // For a thread that may call MPI. Returns the number of requests that it has completed.
  int complete_requests() noexcept {
    if (incomplete_call_count_.load(std::memory_order_relaxed) == 0) return 0;
    int completed_count = 0;
    try {
      for (; NonblockingCall* call = take_finished_call(); ++completed_count) {
        if (!call->status.ok()) call->error_code = make_error_code(call->status);
        RANKSCAN_CALL_MPI(MPI_Grequest_complete, call->handle);
        release_call(call);
      }
    } catch (const std::exception& error) {
      abort_job(error);
    }
    return completed_count;
  }

  void stop_thread() {
    std::unique_lock lock(mutex_);
    must_stop_ = true;
    lock.unlock();
    condition_.notify_one();
    if (thread_) ::pthread_join(*thread_, nullptr);
    thread_.reset();
  }

 private:
  void run_thread() {
    while (true) {
      sleep_until_next_interval();
      std::unique_lock lock(mutex_, std::try_to_lock);
      if (!lock) continue;  // The program's thread is advancing the calls.
      std::fesetenv(&floating_point_environment_);
      advance_calls();
      idle_interval_count_ = queues_.empty() ? idle_interval_count_ + 1 : 0;
      condition_.wait(lock, [&] { return must_stop_ || idle_interval_count_ < kMaxIdleIntervalCount; });
      if (must_stop_) return;
    }
  }

  void advance_calls() noexcept {
    try {
      for (auto entry = queues_.begin(); entry != queues_.end();) {
        entry->second.advance_calls(finished_calls_);
        entry = entry->second.is_empty() ? queues_.erase(entry) : std::next(entry);
      }
    } catch (const std::exception& error) {
      abort_job(error);
    }
  }

  NonblockingCall* take_finished_call() {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return nullptr;
    if (finished_calls_.empty()) advance_calls();
    if (finished_calls_.empty()) return nullptr;
    NonblockingCall* call = finished_calls_.back();
    finished_calls_.pop_back();
    --incomplete_call_count_;
    return call;
  }

  std::atomic<int> incomplete_call_count_ = 0;
  // Guards the following, and each communicator that has a running call. It is never held during an MPI call.
  std::mutex mutex_;
  std::map<const CommunicatorState*, CallQueue> queues_;  // None is empty.
  std::vector<NonblockingCall*> finished_calls_;          // Their MPI requests are not complete yet.
  std::fenv_t floating_point_environment_{};  // Of the latest call, since either thread may apply its operator.
  int idle_interval_count_ = 0;
  bool must_stop_ = false;
  std::condition_variable condition_;
  std::optional<pthread_t> thread_;
};

// Never destroyed: a program may call MPI from its own exit handlers, or exit while the thread runs.
ProgressEngine& get_engine() {
  static auto& engine = *new ProgressEngine;
  return engine;
}

// The result of this thread's latest query_request.
thread_local int queried_error_code = MPI_SUCCESS;

int query_request(void* call, MPI_Status* status) {
  status->MPI_SOURCE = MPI_UNDEFINED;
  status->MPI_TAG = MPI_UNDEFINED;
  PMPI_Status_set_cancelled(status, 0);
  PMPI_Status_set_elements(status, MPI_BYTE, 0);
  queried_error_code = static_cast<NonblockingCall*>(call)->error_code;
  return queried_error_code;
}

// The standard forbids the cancellation of a collective.
int cancel_request(void* /*call*/, int /*is_complete*/) { return MPI_ERR_REQUEST; }

#ifdef MPICH

// MPICH does not run its own progress engine while it waits for a generalized request.
int poll_request(void* /*call*/, MPI_Status* /*status*/) {
  return get_engine().complete_requests() != 0 ? MPI_SUCCESS : advance_mpi();
}

int wait_for_requests(int call_count, void** calls, double /*timeout*/, MPI_Status* status) {
  for (void* call : std::span(calls, call_count)) {
    while (static_cast<NonblockingCall*>(call)->reference_count > 1) {
      if (const int code = poll_request(call, status); code != MPI_SUCCESS) return code;
    }
  }
  return MPI_SUCCESS;
}

void create_request(NonblockingCall* call) {
  RANKSCAN_CALL_MPI(MPIX_Grequest_start, &query_request, &release_call, &cancel_request, &poll_request,
                    &wait_for_requests, call, &call->handle);
}

#else

void create_request(NonblockingCall* call) {
  static const int registration_result = opal_progress_register([] { return get_engine().complete_requests(); });
  if (registration_result != 0) throw MpiError(MPI_ERR_INTERN, "opal_progress_register");
  RANKSCAN_CALL_MPI(MPI_Grequest_start, &query_request, &release_call, &cancel_request, call, &call->handle);
}

#endif

}  // namespace

bool can_execute_nonblocking_calls() {
#ifdef MPICH
  return true;
#else
  return &opal_progress_register != nullptr;
#endif
}

MPI_Request start_nonblocking_call(const Arguments& arguments, const Reduction& reduction,
                                   CommunicatorState& state) noexcept {
  try {
    auto* call = new NonblockingCall{.call = make_builtin_call(arguments, reduction)};
    create_request(call);
    get_engine().start_call(*call, state);
    return call->handle;
  } catch (const std::exception& error) {
    abort_job(error);
  }
}

void wait_for_nonblocking_calls(const CommunicatorState& state) {
  while (state.running_call_count != 0) {
    if (get_engine().complete_requests() == 0) check_result(advance_mpi(), "MPI_Iprobe");
  }
}

void stop_progress_thread() { get_engine().stop_thread(); }

}  // namespace rankscan::mpi

#ifdef MPICH

// These functions do not poll a generalized request.
#define RANKSCAN_POLL_BEFORE(name, parameters, ...)  \
  RANKSCAN_OVERRIDE_WITH_PMPI(name, parameters, {    \
    rankscan::mpi::get_engine().complete_requests(); \
    return mpi_function(__VA_ARGS__);                \
  })

RANKSCAN_POLL_BEFORE(MPI_Request_get_status, (MPI_Request request, int* flag, MPI_Status* status), request, flag,
                     status)
#if MPI_VERSION * 10 + MPI_SUBVERSION >= 41
// MPICH's versions differ in whether the array is const.
using RequestArray = std::conditional_t<
    std::is_invocable_v<decltype(PMPI_Request_get_status_all), int, const MPI_Request*, int*, MPI_Status*>,
    const MPI_Request*, MPI_Request*>;
RANKSCAN_POLL_BEFORE(MPI_Request_get_status_all, (int count, RequestArray requests, int* flag, MPI_Status* statuses),
                     count, requests, flag, statuses)
RANKSCAN_POLL_BEFORE(MPI_Request_get_status_any,
                     (int count, RequestArray requests, int* index, int* flag, MPI_Status* status), count, requests,
                     index, flag, status)
RANKSCAN_POLL_BEFORE(MPI_Request_get_status_some,
                     (int count, RequestArray requests, int* outcount, int* indices, MPI_Status* statuses), count,
                     requests, outcount, indices, statuses)
#endif

#else

// Open MPI discards the result of query_request here. It raises a generalized request's errors on MPI_COMM_WORLD.
RANKSCAN_OVERRIDE_WITH_PMPI(MPI_Request_get_status, (MPI_Request request, int* flag, MPI_Status* status), {
  rankscan::mpi::queried_error_code = MPI_SUCCESS;
  const int result = mpi_function(request, flag, status);
  const int error_code = rankscan::mpi::queried_error_code;
  if (result != MPI_SUCCESS || error_code == MPI_SUCCESS) return result;
  PMPI_Comm_call_errhandler(MPI_COMM_WORLD, error_code);
  return error_code;
})

#endif
