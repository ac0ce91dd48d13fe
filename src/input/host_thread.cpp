#include "input/host_thread.hpp"

#include <algorithm>

#include "system/process_info.hpp"

namespace rankscan::input {

std::size_t count_host_cores(const detail::HostResources& resources) {
  return std::max<std::size_t>(1, resources.cores.any() ? resources.cores.count() : get_allowed_cores().size());
}

DirectoryWorker::DirectoryWorker(const std::filesystem::path& path, std::chrono::nanoseconds io_timeout,
                                 const detail::HostResources& resources)
    : watchdog_(std::make_shared<IoWatchdog>(io_timeout)),
      directory_(std::make_shared<storage::Directory>(storage::get_kernel_file_system(), path, watchdog_)),
      thread_(watchdog_) {
  thread_.submit_task([resources] { enter_host_thread(resources); });
}

}  // namespace rankscan::input
