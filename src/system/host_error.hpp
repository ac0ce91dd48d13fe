// The scope of an error. One of a host moves the work to another host. Any other is of the input: it would be the same
// on every host, and fails the job.
#pragma once

#include <exception>
#include <string>
#include <system_error>

namespace rankscan {

// For a fault of this host that no system call reports as one, such as a timeout or a dead child process.
class HostError : public std::system_error {
 public:
  HostError(int error_number, const std::string& message)
      : std::system_error(error_number, std::generic_category()), message_(message) {}

  [[nodiscard]] const char* what() const noexcept override { return message_.what(); }

 private:
  std::runtime_error message_;  // Unlike a string, it is copied without an exception.
};

// True for HostError, std::bad_alloc, and a std::system_error of a disk, of permissions or of a resource limit.
[[nodiscard]] bool is_host_error(const std::exception& error) noexcept;

}  // namespace rankscan
