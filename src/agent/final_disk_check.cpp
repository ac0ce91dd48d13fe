#include "agent/final_disk_check.hpp"

#include <filesystem>
#include <thread>

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kResultPollIntervalNs = 2'000'000;
constexpr const char* kManifestName = "manifest.json";  // Of every output format. The agent does not link loop/.

// A new ext4 file system has lost+found.
bool is_missing_or_empty(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::directory_iterator entry(path, error);
  if (error) return error.value() == ENOENT;
  if (entry != end(entry) && entry->path().filename() == "lost+found") entry.increment(error);
  return !error && entry == end(entry);
}

// The entry of a directory that the program has moved names its mount point, which has no manifest.
bool are_files_missing(const HeldDirectory& held) {
  if (held.path == held.mount.path) return is_missing_or_empty(held.path);
  std::error_code error;
  return !exists(std::filesystem::path(held.path) / kManifestName, error) && !error;
}

// If the new file system has a manifest at the path, only a rank can compare the files.
DiskCheckResult check_directories(const std::vector<HeldDirectory>& directories) {
  DiskCheckResult result;
  for (HeldDirectory held : directories) {
    if (held.mount.path.empty() || !are_files_missing(held)) continue;
    if (read_file_system_id(held.mount.path) != held.mount.file_system_id) return {DiskLoss{held.path}};
    held.path = held.mount.path;
    if (is_missing_or_empty(held.path)) held.mount = {};
    result.moved_directories.push_back(std::move(held));
  }
  return result;
}

}  // namespace

bool has_same_mounts(pid_t process) {
  const auto is_equal = [process](const std::string& link) {
    std::error_code error;
    const std::filesystem::path own_target = std::filesystem::read_symlink("/proc/self" + link, error);
    return !error && own_target == std::filesystem::read_symlink("/proc/" + std::to_string(process) + link, error);
  };
  return is_equal("/ns/mnt") && is_equal("/root");
}

DiskCheckResult FinalDiskCheck::on_tick(Nanoseconds now,
                                        const std::function<std::vector<HeldDirectory>()>& list_directories) {
  if (!deadline_) deadline_ = now + start_delay_ns_;
  if (now < *deadline_) return {};
  deadline_ = kNever;
  if (!result_.valid()) {
    std::vector<HeldDirectory> directories = list_directories();
    if (directories.empty()) return {};
    std::packaged_task<DiskCheckResult()> task(std::bind_front(check_directories, std::move(directories)));
    result_ = task.get_future();
    try {
      std::thread(std::move(task)).detach();
    } catch (const std::system_error&) {
      return {};  // The ranks' own check remains.
    }
  }
  if (result_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) return result_.get();
  deadline_ = now + kResultPollIntervalNs;
  return {};
}

}  // namespace rankscan::agent
