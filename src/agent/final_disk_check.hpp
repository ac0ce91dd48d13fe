// A rank checks the disks of its host's finished loops when it closes the job's communicator. After a declaration the
// outcome does not wait long for that, so the agent checks them if its ranks are still running.
#pragma once

#include <functional>
#include <future>

#include "base/time.hpp"
#include "system/holder_file.hpp"

namespace rankscan::agent {

// Whether `process` is known to have this process's mount namespace and root directory.
[[nodiscard]] bool has_same_mounts(pid_t process);

class FinalDiskCheck {
 public:
  // Called in each tick after the declaration. It checks the result of `list_directories` once, on a thread, and
  // returns a loss at most once.
  std::optional<DiskLoss> on_tick(Nanoseconds now, const std::function<std::vector<HeldDirectory>()>& list_directories);
  [[nodiscard]] Nanoseconds get_next_deadline() const { return deadline_.value_or(kNever); }

 private:
  std::optional<Nanoseconds> deadline_;  // Absent before the first tick.
  std::future<std::optional<DiskLoss>> result_;
};

}  // namespace rankscan::agent
