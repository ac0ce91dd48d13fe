#include "request_completion.hpp"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "mpi_error.hpp"
#include "mpi_library.hpp"
#include "nonblocking.hpp"

namespace rankscan::mpi {
namespace {

struct RequestTable {
  std::atomic<bool> is_empty = true;
  std::mutex mutex;
  std::map<MPI_Request, const NonblockingCall*> calls;
};

// Never destroyed: a program may call MPI from its own exit handlers.
RequestTable& get_table() {
  static auto& table = *new RequestTable;
  return table;
}

// A freed communicator is gone as far as MPI knows, so a temporary one gets its handler.
void call_error_handler(const ErrorTarget& target, int code) {
  MPI_Comm handle = target.communicator;
  if (handle != MPI_COMM_NULL) return static_cast<void>(PMPI_Comm_call_errhandler(handle, code));
  static std::recursive_mutex mutex;  // Collectives of one communicator must not be concurrent.
  const std::lock_guard lock(mutex);
  RANKSCAN_CALL_MPI(MPI_Comm_split, MPI_COMM_SELF, 0, 0, &handle);
  RANKSCAN_CALL_MPI(MPI_Comm_set_errhandler, handle, target.handler);
  static_cast<void>(PMPI_Comm_call_errhandler(handle, code));
  RANKSCAN_CALL_MPI(MPI_Comm_free, &handle);
}

// The arguments of one of MPI's waits and tests.
struct Completion {
  int request_count = 1;
  const MPI_Request* requests = nullptr;
  bool is_inquiry = false;  // It frees no request.
  // The rest is set for the functions that return MPI_ERR_IN_STATUS.
  bool has_statuses = false;
  MPI_Status* statuses = MPI_STATUSES_IGNORE;
  const int* index_count = nullptr;  // If both are set, the statuses belong to these requests.
  const int* indices = nullptr;
};

// Such a function in progress. An error handler or another callback may call a further one.
class CompletionScope {
 public:
  explicit CompletionScope(const Completion& completion)
      : completion_(completion), outer_(std::exchange(innermost, this)) {
    RequestTable& table = get_table();
    const std::lock_guard lock(table.mutex);
    for (int index = 0; index < completion.request_count; ++index) {
      const auto entry = table.calls.find(completion.requests[index]);
      if (entry == table.calls.end()) continue;
      entry->second->state->await_calls(entry->second->index + 1);
      requests_.push_back({entry->first, index});
    }
  }
  CompletionScope(const CompletionScope&) = delete;
  CompletionScope& operator=(const CompletionScope&) = delete;
  ~CompletionScope() { innermost = outer_; }

  bool add_failure(const NonblockingCall& call) noexcept {
    const auto request = std::ranges::find(requests_, call.handle, &OwnRequest::handle);
    if (request == requests_.end()) return false;
    request->error_code = call.error_code;
    request->target = call.state->error_target;
    return true;
  }

  // `result` is that of MPI's function. Returns the one for the program.
  int raise_errors(int result) {
    for (const OwnRequest& request : requests_) {
      // MPI may query a request and still leave it to a later function.
      if (!request.target || (!completion_.is_inquiry && completion_.requests[request.index] != MPI_REQUEST_NULL))
        continue;
      if (completion_.has_statuses) set_status(request, result == MPI_SUCCESS);
      result = completion_.has_statuses ? MPI_ERR_IN_STATUS : request.error_code;
      call_error_handler(*request.target, request.error_code);
    }
    return result;
  }

  static inline thread_local CompletionScope* innermost = nullptr;

 private:
  struct OwnRequest {
    MPI_Request handle = MPI_REQUEST_NULL;
    int index = 0;
    int error_code = MPI_SUCCESS;
    std::shared_ptr<const ErrorTarget> target{};  // Set if it has failed.
  };

  // MPI sets the error fields only if it returns MPI_ERR_IN_STATUS.
  void set_status(const OwnRequest& request, bool is_first_error) const {
    if (completion_.statuses == MPI_STATUSES_IGNORE) return;
    const bool has_indices = completion_.indices != nullptr;
    const int status_count = has_indices ? *completion_.index_count : completion_.request_count;
    for (int index = 0; index < status_count; ++index) {
      if ((has_indices ? completion_.indices[index] : index) == request.index) {
        completion_.statuses[index].MPI_ERROR = request.error_code;
      } else if (is_first_error) {
        completion_.statuses[index].MPI_ERROR = MPI_SUCCESS;
      }
    }
  }

  Completion completion_;
  CompletionScope* outer_;
  std::vector<OwnRequest> requests_;
};

template <typename Function>
int run_completion(const Completion& completion, const Function& call_mpi) noexcept {
  if (get_table().is_empty || completion.requests == nullptr) return call_mpi();
  try {
    CompletionScope scope(completion);
    // MPICH's inquiries do not poll a generalized request.
    if (completion.is_inquiry) complete_nonblocking_requests();
    return scope.raise_errors(call_mpi());
  } catch (const std::exception& error) {
    abort_job(error);
  }
}

}  // namespace

void register_request(const NonblockingCall& call) {
  RequestTable& table = get_table();
  const std::lock_guard lock(table.mutex);
  table.calls[call.handle] = &call;
  table.is_empty = false;
}

void unregister_request(const NonblockingCall& call) noexcept {
  RequestTable& table = get_table();
  const std::lock_guard lock(table.mutex);
  // Another thread's call may have got the same handle.
  if (const auto entry = table.calls.find(call.handle); entry != table.calls.end() && entry->second == &call)
    table.calls.erase(entry);
  table.is_empty = table.calls.empty();
}

bool defer_error(const NonblockingCall& call) noexcept {
  return CompletionScope::innermost != nullptr && CompletionScope::innermost->add_failure(call);
}

// The reference to the handler is never released, since the last owner of the target may be unable to call MPI.
void retain_error_handler(MPI_Comm handle, const CommunicatorState& state) {
  if (state.request_count == 0) return;
  RANKSCAN_CALL_MPI(MPI_Comm_get_errhandler, handle, &state.error_target->handler);
  state.error_target->communicator = MPI_COMM_NULL;
}

}  // namespace rankscan::mpi

using rankscan::mpi::Completion;

// `completion` is parenthesised, and the rest are the function's arguments.
#define RANKSCAN_OVERRIDE_COMPLETION(name, parameters, completion, ...)                          \
  RANKSCAN_OVERRIDE_WITH_PMPI(name, parameters, {                                                \
    return rankscan::mpi::run_completion(completion, [&] { return mpi_function(__VA_ARGS__); }); \
  })

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
RANKSCAN_OVERRIDE_COMPLETION(MPI_Wait, (MPI_Request * request, MPI_Status* status), (Completion{1, request}), request,
                             status)
RANKSCAN_OVERRIDE_COMPLETION(MPI_Test, (MPI_Request * request, int* flag, MPI_Status* status), (Completion{1, request}),
                             request, flag, status)
RANKSCAN_OVERRIDE_COMPLETION(MPI_Waitany, (int count, MPI_Request* requests, int* index, MPI_Status* status),
                             (Completion{count, requests}), count, requests, index, status)
RANKSCAN_OVERRIDE_COMPLETION(MPI_Testany, (int count, MPI_Request* requests, int* index, int* flag, MPI_Status* status),
                             (Completion{count, requests}), count, requests, index, flag, status)
RANKSCAN_OVERRIDE_COMPLETION(MPI_Waitall, (int count, MPI_Request* requests, MPI_Status* statuses),
                             (Completion{count, requests, false, true, statuses}), count, requests, statuses)
RANKSCAN_OVERRIDE_COMPLETION(MPI_Testall, (int count, MPI_Request* requests, int* flag, MPI_Status* statuses),
                             (Completion{count, requests, false, true, statuses}), count, requests, flag, statuses)
RANKSCAN_OVERRIDE_COMPLETION(MPI_Waitsome,
                             (int count, MPI_Request* requests, int* outcount, int* indices, MPI_Status* statuses),
                             (Completion{count, requests, false, true, statuses, outcount, indices}), count, requests,
                             outcount, indices, statuses)
RANKSCAN_OVERRIDE_COMPLETION(MPI_Testsome,
                             (int count, MPI_Request* requests, int* outcount, int* indices, MPI_Status* statuses),
                             (Completion{count, requests, false, true, statuses, outcount, indices}), count, requests,
                             outcount, indices, statuses)
RANKSCAN_OVERRIDE_COMPLETION(MPI_Request_get_status, (MPI_Request request, int* flag, MPI_Status* status),
                             (Completion{1, &request, true}), request, flag, status)

#if MPI_VERSION * 10 + MPI_SUBVERSION >= 41
// MPICH's versions differ in whether the array is const.
using RequestArray = std::conditional_t<
    std::is_invocable_v<decltype(PMPI_Request_get_status_all), int, const MPI_Request*, int*, MPI_Status*>,
    const MPI_Request*, MPI_Request*>;
RANKSCAN_OVERRIDE_COMPLETION(MPI_Request_get_status_any,
                             (int count, RequestArray requests, int* index, int* flag, MPI_Status* status),
                             (Completion{count, requests, true}), count, requests, index, flag, status)
RANKSCAN_OVERRIDE_COMPLETION(MPI_Request_get_status_all,
                             (int count, RequestArray requests, int* flag, MPI_Status* statuses),
                             (Completion{count, requests, true, true, statuses}), count, requests, flag, statuses)
RANKSCAN_OVERRIDE_COMPLETION(MPI_Request_get_status_some,
                             (int count, RequestArray requests, int* outcount, int* indices, MPI_Status* statuses),
                             (Completion{count, requests, true, true, statuses, outcount, indices}), count, requests,
                             outcount, indices, statuses)
#endif
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
