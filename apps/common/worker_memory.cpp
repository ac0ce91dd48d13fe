#include "common/worker_memory.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <filesystem>
#include <system_error>

namespace rankscan::apps {
namespace {

std::atomic<bool> has_opened_memory = false;

// A killed launcher loses its descriptors a moment before its ranks are killed, and root then owns their directory. An
// error of theirs would fail the job, whereas the loss of their host does not. Without an earlier success, /proc may be
// of another PID namespace.
bool is_launcher_gone(const std::filesystem::path& path) {
  const std::filesystem::path standard_error_path = path.parent_path() / "2";
  return has_opened_memory && ::access(standard_error_path.c_str(), F_OK) != 0 && (errno == ENOENT || errno == EACCES);
}

FileDescriptor open_memory(const std::string& path) {
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor < 0) {
    const int error_number = errno;
    if (is_launcher_gone(path)) ::kill(::getpid(), SIGKILL);
    throw std::system_error(error_number, std::generic_category(), "cannot open the launcher's shared memory " + path);
  }
  has_opened_memory = true;
  return FileDescriptor(descriptor);
}

}  // namespace

WorkerMemory::WorkerMemory(std::size_t byte_count) : memory_(create_shared_memory(byte_count)) {}

WorkerMemory::WorkerMemory(const std::string& path) : memory_(open_memory(path)) {}

std::string WorkerMemory::get_path() const { return fmt::format("/proc/{}/fd/{}", ::getpid(), memory_.get()); }

}  // namespace rankscan::apps
