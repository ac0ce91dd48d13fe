// The types behind the C API's opaque handles, and the boundary that no exception crosses.
#pragma once

#include <cstddef>
#include <cstring>
#include <string>
#include <vector>

#include "rankscan/communicator.hpp"
#include "rankscan/data_set.hpp"
#include "rankscan/rankscan.h"

namespace rankscan::c_api {

// Greater in a forked child than in its parent.
unsigned get_fork_depth();

}  // namespace rankscan::c_api

struct rankscan_communicator {
  rankscan::Communicator communicator;
  unsigned fork_depth = rankscan::c_api::get_fork_depth();
};

struct rankscan_request {
  rankscan::Request request;
  unsigned fork_depth = rankscan::c_api::get_fork_depth();
};

struct rankscan_data_set {
  rankscan::DataSet data_set;
  unsigned fork_depth = rankscan::c_api::get_fork_depth();
};

struct rankscan_operator {
  rankscan::OperatorView view;
  // What the view of a user's operator refers to.
  std::string name;
  std::vector<std::max_align_t> identity;
  std::vector<std::byte> value_mask;
  rankscan_operator_function function = nullptr;
  void* context = nullptr;
};

namespace rankscan::c_api {

// Returns the code of `status`, and keeps a failure as the calling thread's latest.
rankscan_code record_status(const Status& status) noexcept;

// If a callback's `error_message` is the pointer of rankscan_get_error_message, and that failure is transient, throws
// it in its original form. Only then does the enclosing loop or stage recover.
void throw_if_transient_failure(const char* error_message);

// Records the exception that is being handled.
rankscan_code record_current_exception() noexcept;

// `function` returns a Status or throws.
template <typename Function>
rankscan_code invoke_guarded(const Function& function) noexcept {
  try {
    return record_status(function());
  } catch (...) {
    return record_current_exception();
  }
}

template <typename T>
T& dereference_argument(T* pointer, const char* parameter_name) {
  if (pointer == nullptr) throw Error(StatusCode::kInvalidArgument, std::string(parameter_name) + " is NULL");
  return *pointer;
}

// A forked child lacks the shared memory and may reuse its addresses, so it neither uses nor destroys such a handle.
template <typename Handle>
bool is_inherited(const Handle* handle) {
  return handle != nullptr && handle->fork_depth != get_fork_depth();
}

template <typename Handle>
Handle& dereference_handle(Handle* handle, const char* parameter_name) {
  if (is_inherited(handle)) {
    throw Error(StatusCode::kInvalidArgument,
                std::string(parameter_name) + " was inherited through fork; only the parent process may use it");
  }
  return dereference_argument(handle, parameter_name);
}

}  // namespace rankscan::c_api
