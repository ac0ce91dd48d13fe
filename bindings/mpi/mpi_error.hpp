// Converts the return codes of the MPI functions that this library calls to exceptions.
#pragma once

#include <mpi.h>

#include <exception>
#include <stdexcept>

#include "rankscan/status.hpp"

namespace rankscan::mpi {

class MpiError : public std::runtime_error {
 public:
  MpiError(int code, const char* function_name);

  [[nodiscard]] int get_code() const { return code_; }

 private:
  int code_;
};

inline void check_result(int code, const char* function_name) {
  if (code != MPI_SUCCESS) throw MpiError(code, function_name);
}

// An MPI error code whose text is the message of `status`.
int make_error_code(const Status& status);

// For a failure that the other ranks cannot be told of, so that they would hang or return a wrong result.
[[noreturn]] void abort_job(const std::exception& error) noexcept;

}  // namespace rankscan::mpi

// Calls the PMPI_ form of an MPI function. Throws MpiError if it fails.
#define RANKSCAN_CALL_MPI(function, ...) ::rankscan::mpi::check_result(P##function(__VA_ARGS__), #function)
