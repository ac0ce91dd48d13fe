#include "loop/directory_probe.hpp"

#include <fmt/core.h>
#include <sys/stat.h>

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
