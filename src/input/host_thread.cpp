#include "input/host_thread.hpp"

#include <algorithm>
#include <vector>

#include "system/process_info.hpp"

namespace rankscan::input {

void enter_host_thread(const detail::HostResources& resources) {
  storage::block_signals();
  std::vector<int> cores;
  for (std::size_t core = 0; core < resources.cores.size(); ++core) {
    if (resources.cores[core]) cores.push_back(static_cast<int>(core));
  }
  if (!std::ranges::includes(get_allowed_cores(), cores)) set_allowed_cores(cores);
}

std::size_t count_host_cores(const detail::HostResources& resources) {
  return std::max<std::size_t>(1, resources.cores.any() ? resources.cores.count() : get_allowed_cores().size());
}

DirectoryWorker::DirectoryWorker(const std::filesystem::path& path, std::chrono::nanoseconds io_timeout,
                                 const detail::HostResources& resources)
    : watchdog_(std::make_shared<storage::IoWatchdog>(io_timeout)),
      directory_(std::make_shared<storage::Directory>(storage::get_kernel_file_system(), path, watchdog_)),
      thread_(watchdog_) {
  thread_.submit_task([resources] { enter_host_thread(resources); });
}

}  // namespace rankscan::input
