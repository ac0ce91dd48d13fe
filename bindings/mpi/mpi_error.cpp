#include "mpi_error.hpp"

#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <string>
#include <thread>

namespace rankscan::mpi {
namespace {

std::string describe_code(int code) {
  std::array<char, MPI_MAX_ERROR_STRING> text{};
  int length = 0;
  if (PMPI_Error_string(code, text.data(), &length) != MPI_SUCCESS) return "error code " + std::to_string(code);
  return text.data();
}

// MPICH's launcher discards the output that it has not read when a rank aborts.
void wait_until_standard_error_is_read() {
  struct stat file {};
  if (::fstat(STDERR_FILENO, &file) != 0 || !S_ISFIFO(file.st_mode)) return;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  int unread_bytes = 0;
  while (::ioctl(STDERR_FILENO, FIONREAD, &unread_bytes) == 0 && unread_bytes != 0 &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace

MpiError::MpiError(int code, const char* function_name)
    : std::runtime_error(std::string(function_name) + " failed: " + describe_code(code)), code_(code) {}

// Codes cannot be freed and their number is limited, so there is one, whose text is the latest failure's. It has a
// class of its own, because MPICH 4.0 loses the text of a code that is added to a predefined class.
int make_error_code(const Status& status) {
  static std::mutex mutex;
  static int code = MPI_SUCCESS;
  const std::lock_guard lock(mutex);
  if (code == MPI_SUCCESS) {
    int error_class = MPI_ERR_OTHER;
    int added_code = MPI_ERR_OTHER;
    if (PMPI_Add_error_class(&error_class) != MPI_SUCCESS) return MPI_ERR_OTHER;
    if (PMPI_Add_error_code(error_class, &added_code) != MPI_SUCCESS) return MPI_ERR_OTHER;
    code = added_code;
  }
  const std::string text = ("rankscan: " + status.message()).substr(0, MPI_MAX_ERROR_STRING - 1);
  return PMPI_Add_error_string(code, text.c_str()) == MPI_SUCCESS ? code : MPI_ERR_OTHER;
}

void abort_job(const std::exception& error) noexcept {
  std::fprintf(stderr, "rankscan_mpi: %s\n", error.what());
  wait_until_standard_error_is_read();
  PMPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
  std::abort();
}

}  // namespace rankscan::mpi
