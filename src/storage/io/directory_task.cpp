#include "storage/io/directory_task.hpp"

#include "storage/io/io_thread.hpp"

namespace rankscan::storage {

bool run_directory_task(const std::filesystem::path& path, std::chrono::nanoseconds io_timeout,
                        std::function<void(const Directory&)> task, std::optional<std::chrono::nanoseconds> timeout) {
  const auto watchdog = std::make_shared<IoWatchdog>(io_timeout);
  IoThread io_thread(watchdog);
  const IoThread::Ticket ticket = io_thread.submit_task(
      [watchdog, task = std::move(task), path] { task(Directory(get_kernel_file_system(), path, watchdog)); });
  while (!io_thread.wait_for_task(ticket, timeout.value_or(io_timeout / 10))) {
    if (timeout) return false;
  }
  return true;
}

}  // namespace rankscan::storage
