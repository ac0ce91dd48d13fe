// Threads that work for a whole host, although the rank that starts them may be bound to one core.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <type_traits>

#include "context/host_description.hpp"
#include "storage/io/directory.hpp"
#include "storage/io/io_thread.hpp"

namespace rankscan::input {

using storage::enter_host_thread;

[[nodiscard]] std::size_t count_host_cores(const detail::HostResources& resources);

// Runs jobs on one directory, in order. A job that throws does not affect later ones. The destructor abandons a job
// that is blocked, so a job must own all that it uses.
class DirectoryWorker {
 public:
  DirectoryWorker(const std::filesystem::path& path, std::chrono::nanoseconds io_timeout,
                  const detail::HostResources& resources);

  template <typename Job, typename Result = std::invoke_result_t<Job&, const storage::Directory&>>
  std::future<Result> submit_job(Job job) {
    const auto task = std::make_shared<std::packaged_task<Result(const storage::Directory&)>>(std::move(job));
    std::future<Result> result = task->get_future();
    thread_.submit_task([task, directory = directory_] { (*task)(*directory); });
    return result;
  }
  // Throws once a file operation has exceeded the I/O timeout.
  void throw_if_failed() const { thread_.throw_if_failed(); }

 private:
  std::shared_ptr<IoWatchdog> watchdog_;
  std::shared_ptr<const storage::Directory> directory_;
  storage::IoThread thread_;
};

}  // namespace rankscan::input
