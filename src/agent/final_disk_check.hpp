// A rank checks the disks of its host's finished loops in each recovery, and when it closes the job's communicator. The
// agent checks them where the job can complete without either; see HolderService.
#pragma once

#include <functional>
#include <future>

#include "base/time.hpp"
#include "system/holder_file.hpp"

namespace rankscan::agent {

// Whether `process` is known to have this process's mount namespace and root directory.
[[nodiscard]] bool has_same_mounts(pid_t process);

struct DiskCheckResult {
  std::optional<DiskLoss> loss;
  // New entries for directories whose files are missing on an unchanged file system, so the program has moved or
  // deleted them. The path is the mount point. If that is empty, the file system has no output, and `mount` is cleared.
  std::vector<HeldDirectory> moved_directories;
};

class FinalDiskCheck {
 public:
  explicit FinalDiskCheck(Nanoseconds start_delay_ns = 0) : start_delay_ns_(start_delay_ns) {}

  // The first call starts the delay. It checks the result of `list_directories` once, on a thread, and returns a
  // nonempty result at most once.
  DiskCheckResult on_tick(Nanoseconds now, const std::function<std::vector<HeldDirectory>()>& list_directories);
  [[nodiscard]] Nanoseconds get_next_deadline() const { return deadline_.value_or(kNever); }
  [[nodiscard]] bool is_running() const { return get_next_deadline() != kNever; }
  // No tick needs to follow.
  void cancel_check() { deadline_ = kNever; }

 private:
  Nanoseconds start_delay_ns_;
  std::optional<Nanoseconds> deadline_;  // Absent before the first tick.
  std::future<DiskCheckResult> result_;
};

}  // namespace rankscan::agent
