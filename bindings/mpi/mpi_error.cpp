#include "mpi_error.hpp"

#include <array>
#include <cstdio>
#include <cstdlib>
#include <string>

namespace rankscan::mpi {
namespace {

std::string describe_code(int code) {
  std::array<char, MPI_MAX_ERROR_STRING> text{};
  int length = 0;
  if (PMPI_Error_string(code, text.data(), &length) != MPI_SUCCESS) return "error code " + std::to_string(code);
  return text.data();
}

}  // namespace

MpiError::MpiError(int code, const char* function_name)
    : std::runtime_error(std::string(function_name) + " failed: " + describe_code(code)), code_(code) {}

void abort_job(const std::exception& error) noexcept {
  std::fprintf(stderr, "rankscan_mpi: %s\n", error.what());
  PMPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
  std::abort();
}

}  // namespace rankscan::mpi
