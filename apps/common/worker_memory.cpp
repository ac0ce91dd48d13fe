#include "common/worker_memory.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace rankscan::apps {
namespace {

FileDescriptor open_memory(const std::string& path) {
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open the launcher's shared memory " + path);
  }
  return FileDescriptor(descriptor);
}

}  // namespace

WorkerMemory::WorkerMemory(std::size_t byte_count) : memory_(create_shared_memory(byte_count)) {}

WorkerMemory::WorkerMemory(const std::string& path) : memory_(open_memory(path)) {}

std::string WorkerMemory::get_path() const { return fmt::format("/proc/{}/fd/{}", ::getpid(), memory_.get()); }

}  // namespace rankscan::apps
