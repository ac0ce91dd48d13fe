#include "loop/directory_probe.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <filesystem>

#include "loop/storage/checksum.hpp"
#include "loop/storage/io_thread.hpp"
#include "loop/storage/output_store.hpp"
#include "loop/storage/part_format.hpp"

namespace rankscan::loop {
namespace {

std::uint64_t hash_directory(const storage::Directory& directory) try {
  const std::optional<storage::Manifest> manifest = storage::read_manifest(directory);
  if (!manifest) return 0;
  std::uint64_t sum = 0;
  for (const std::string& name : directory.list_files()) {
    if (!storage::parse_part_name(name)) continue;
    sum += storage::hash_text(
        fmt::format("{} {}", name, directory.read_status(name).value_or(storage::FileStatus()).byte_count));
  }
  return storage::hash_text(fmt::format("{} {}", manifest->directory_id, sum));
} catch (const std::runtime_error&) {
  return 0;
}

// Returns 0 if `root` is missing. Some file systems derive f_fsid from the device, or have none. The root's birth time
// then tells a new one on that device from the old one.
std::uint64_t read_file_system_id(const std::string& root) {
  struct statx status {};
  struct statvfs file_system {};
  if (::statx(AT_FDCWD, root.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0 ||
      ::statvfs(root.c_str(), &file_system) != 0) {
    return 0;
  }
  if (file_system.f_fsid != 0) status.stx_dev_major = status.stx_dev_minor = 0;
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return storage::hash_text(fmt::format("{} {} {} {} {} {}", file_system.f_fsid, status.stx_dev_major,
                                        status.stx_dev_minor, status.stx_ino, status.stx_btime.tv_sec,
                                        status.stx_btime.tv_nsec));
}

std::optional<dev_t> read_device(const std::filesystem::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? std::optional(status.st_dev) : std::nullopt;
}

}  // namespace

HeldDirectory DirectoryProbe::read_directory(const std::string& path) const {
  return {hash_directory(storage::Directory(storage::get_kernel_file_system(), path, watchdog_)), path,
          find_mount(path)};
}

bool DirectoryProbe::has_manifest(const std::string& path) const try {
  const storage::Directory directory(storage::get_kernel_file_system(), path, watchdog_);
  return directory.read_status(storage::kManifestName).has_value();
} catch (const std::runtime_error&) {
  return false;
}

bool DirectoryProbe::is_replaced(const Mount& mount) const {
  watchdog_->begin_operation("stat", mount.path);
  const std::uint64_t file_system_id = read_file_system_id(mount.path);
  watchdog_->end_operation();
  return file_system_id != mount.file_system_id;
}

// A program that moves or deletes its output leaves the root of the file system unchanged.
Mount DirectoryProbe::find_mount(const std::string& path) const {
  std::error_code error;
  watchdog_->begin_operation("stat", path);
  std::filesystem::path root = std::filesystem::canonical(path, error);
  const std::optional<dev_t> device = read_device(root);
  while (root.has_relative_path() && read_device(root.parent_path()) == device) root = root.parent_path();
  const std::uint64_t file_system_id = read_file_system_id(root);
  watchdog_->end_operation();
  return {root, file_system_id};
}

std::vector<HolderEntry> run_probe_task(Communicator* communicator, std::chrono::nanoseconds io_timeout,
                                        ProbeTask task) {
  const auto entries = std::make_shared<std::vector<HolderEntry>>();
  std::optional<storage::IoThread> io_thread;
  storage::IoThread::Ticket ticket = 0;
  if (task) {
    const auto watchdog = std::make_shared<storage::IoWatchdog>(io_timeout);
    ticket = io_thread.emplace(watchdog).submit_task(
        [watchdog, entries, task = std::move(task)] { *entries = task(DirectoryProbe(watchdog)); });
  }
  const std::chrono::nanoseconds blocking_time =
      storage::get_max_blocking_time(communicator != nullptr ? communicator->get_timeout() : io_timeout);
  bool is_complete = false;
  for (bool is_running = true; is_running;) {
    is_complete = io_thread && io_thread->try_wait_for_task(ticket, blocking_time);
    is_running = io_thread && !is_complete && !io_thread->has_failed();
    if (communicator != nullptr) is_running = storage::make_rank_group(*communicator)->reduce_max(is_running) != 0;
  }
  return is_complete ? std::move(*entries) : std::vector<HolderEntry>();
}

}  // namespace rankscan::loop
