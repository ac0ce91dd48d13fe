#include "loop/output/exit_audit.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <mutex>
#include <set>

#include "context/committed_output.hpp"
#include "storage/io/directory.hpp"
#include "system/detached_task.hpp"
#include "system/diagnostic.hpp"
#include "system/mount_table.hpp"

namespace rankscan::loop {
namespace {

// The default of OutputOptions::io_timeout. A disk that blocks for longer counts as lost.
constexpr std::chrono::seconds kAuditTimeout{60};

struct AuditedOutput {
  std::string directory;
  std::shared_future<std::uint64_t> disk_id;
};

struct ExitAudit {
  pid_t process = ::getpid();  // A forked child inherits the exit handler.
  std::mutex mutex;
  std::map<std::uint64_t, AuditedOutput> outputs;
};

std::atomic<bool> must_replace_status = false;
std::atomic<bool> is_finalized = false;

// Only an exit handler learns the status, and only a finalizer follows the program's own handlers. Either can be last.
void replace_exit_status() {
  if (!must_replace_status || !is_finalized) return;
  std::fflush(nullptr);
  std::_Exit(EXIT_FAILURE);
}

[[gnu::destructor]] void finalize_library() {
  is_finalized = true;
  replace_exit_status();
}

// Returns the directory of an output whose disk is gone, or an empty string.
std::string find_lost_output(const std::map<std::uint64_t, AuditedOutput>& outputs) {
  std::set<std::uint64_t> checked_ids{StorageHost::kNoDisk};
  for (const auto& [output_id, output] : outputs) {
    const std::uint64_t disk_id = output.disk_id.get();
    if (checked_ids.insert(disk_id).second && !is_disk_mounted(disk_id)) return output.directory;
  }
  return "";
}

void on_process_exit(int status, void* argument) try {
  auto& audit = *static_cast<ExitAudit*>(argument);
  if (status != EXIT_SUCCESS || ::getpid() != audit.process) return;
  const std::scoped_lock lock(audit.mutex);
  std::future<std::string> result =
      start_detached_task([outputs = audit.outputs] { return find_lost_output(outputs); });
  if (result.wait_for(kAuditTimeout) != std::future_status::ready) {
    print_diagnostic(fmt::format("error: the disk with the output of a finished step loop has not answered for {}s",
                                 kAuditTimeout.count()));
  } else if (const std::string directory = result.get(); !directory.empty()) {
    print_diagnostic(fmt::format(
        "error: the output of a finished step loop is incomplete: this host's file system with '{}' was unmounted or "
        "replaced; run the job again with output.resume",
        directory));
  } else {
    return;
  }
  must_replace_status = true;
  replace_exit_status();
} catch (const std::exception& error) {
  print_diagnostic(fmt::format("error: cannot check the disk with a finished step loop's output: {}", error.what()));
  must_replace_status = true;
  replace_exit_status();
}

// It is never destroyed, and the shared library is linked with -z nodelete, so the handler outlives dlclose.
ExitAudit& get_exit_audit() {
  static ExitAudit* const audit = [] {
    auto* const created = new ExitAudit;
    ::on_exit(on_process_exit, created);
    return created;
  }();
  return *audit;
}

std::uint64_t read_local_disk_id(const std::string& path) try {
  const storage::Directory directory(storage::get_kernel_file_system(), path);
  return directory.is_on_network_file_system() ? StorageHost::kNoDisk : read_disk_id(directory.find_mount());
} catch (const std::system_error&) {
  return StorageHost::kNoDisk;  // The program may already have moved its output.
}

}  // namespace

void audit_disk_at_exit(std::uint64_t output_id, const std::string& directory,
                        std::chrono::nanoseconds max_blocking_time) {
  const std::shared_future<std::uint64_t> disk_id =
      start_detached_task([path = std::filesystem::absolute(directory)] { return read_local_disk_id(path); });
  disk_id.wait_for(max_blocking_time);
  ExitAudit& audit = get_exit_audit();
  const std::scoped_lock lock(audit.mutex);
  audit.outputs[output_id] = {directory, disk_id};
}

}  // namespace rankscan::loop
