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
#include <utility>
#include <vector>

#include "call_queue.hpp"
#include "idle_work.hpp"
#include "library_thread.hpp"
#include "mpi_error.hpp"
#include "request_completion.hpp"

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

void release_call(NonblockingCall* call) {
  if (--call->reference_count == 0) delete call;
}

int free_request(void* address) {
  auto* const call = static_cast<NonblockingCall*>(address);
  unregister_request(*call);
  --call->state->request_count;
  release_call(call);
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

int query_request(void* address, MPI_Status* status) {
  status->MPI_SOURCE = MPI_UNDEFINED;
  status->MPI_TAG = MPI_UNDEFINED;
  PMPI_Status_set_cancelled(status, 0);
  PMPI_Status_set_elements(status, MPI_BYTE, 0);
  const auto& call = *static_cast<NonblockingCall*>(address);
  return call.error_code == MPI_SUCCESS || defer_error(call) ? MPI_SUCCESS : call.error_code;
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
  RANKSCAN_CALL_MPI(MPIX_Grequest_start, &query_request, &free_request, &cancel_request, &poll_request,
                    &wait_for_requests, call, &call->handle);
}

#else

void create_request(NonblockingCall* call) {
  static const int registration_result = opal_progress_register([] { return get_engine().complete_requests(); });
  if (registration_result != 0) throw MpiError(MPI_ERR_INTERN, "opal_progress_register");
  RANKSCAN_CALL_MPI(MPI_Grequest_start, &query_request, &free_request, &cancel_request, call, &call->handle);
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
    auto* call = new NonblockingCall{.call = make_builtin_call(arguments, reduction),
                                     .state = state.shared_from_this(),
                                     .index = state.allocate_call_index()};
    if (state.request_count++ == 0) state.error_target->communicator = arguments.communicator;
    create_request(call);
    register_request(*call);
    get_engine().start_call(*call, state);
    return call->handle;
  } catch (const std::exception& error) {
    abort_job(error);
  }
}

void complete_nonblocking_requests() noexcept { get_engine().complete_requests(); }

void wait_for_nonblocking_calls(const CommunicatorState& state) {
  while (state.running_call_count != 0) {
    if (get_engine().complete_requests() == 0) check_result(advance_mpi(), "MPI_Iprobe");
  }
}

void stop_progress_thread() { get_engine().stop_thread(); }

}  // namespace rankscan::mpi
