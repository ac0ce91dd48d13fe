// Queries and limits of operating-system processes.
#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "system/file_descriptor.hpp"

namespace rankscan {

inline constexpr int kSignalStatusOffset = 128;

struct ProcessExit {
  int exit_status = 0;  // 128 + N after signal N.
  bool is_signal = false;
  std::string description;  // "exited with status 3" or "was killed by signal 9 (SIGKILL)".
};

ProcessExit decode_wait_status(int wait_status);

// The failure of a process that has begun to exit and has not been reaped. It need not be a child of the caller.
std::optional<ProcessExit> find_failed_exit(pid_t process);

// The exit of a process whose threads have all exited or been killed, but which has not been reaped. A thread in an
// uninterruptible system call can prevent that for any time. The status is 0 if the kernel does not reveal it.
std::optional<ProcessExit> find_pending_exit(pid_t process);

// Equal for all processes of one running kernel, also in containers. Empty if /proc does not have it.
const std::string& get_boot_id();

std::string get_host_name();

// See pidfd_open(2). On failure the result is closed, and errno is set.
FileDescriptor open_process_descriptor(pid_t process);

// The arguments, each followed by a null character. Empty if the process has exited.
std::string read_command_line(pid_t process);
// The NAME=VALUE entries with which the program was started, in the same form.
std::string read_environment(pid_t process);
// The name of the executable or the one that the process has set, of at most 15 characters.
std::string read_process_name(pid_t process);
// Empty if the process is gone.
std::vector<pid_t> list_threads(pid_t process);
// Those that this thread has created. The identifier of a process is that of its first thread.
std::vector<pid_t> list_child_processes(pid_t thread);
// The thread waits in read() or readv() on the same pipe as the caller's `pipe`.
bool is_blocked_on_pipe(pid_t thread, const FileDescriptor& pipe);
// 0 if the parent is in another PID namespace, or `process` is gone.
pid_t read_parent_process(pid_t process);
// In clock ticks since boot. It distinguishes processes that have had one identifier.
std::uint64_t read_start_time(pid_t process);
// `process` has a controlling terminal, and another session than the caller.
bool has_other_terminal(pid_t process);

bool is_process_stopped(pid_t process);
// A thread runs, or waits for a core.
bool has_runnable_thread(pid_t process);
// The same for one thread of the calling process.
bool is_thread_runnable(pid_t thread);
// Sends SIGCONT to the stopped processes of the caller's group. On any other it would discard the SIGSTOP with which a
// debugger or a leak checker attaches, which then waits forever.
void continue_stopped_processes();
// `signal` is not a real-time signal.
bool has_signal_handler(pid_t process, int signal);
bool has_process_exited(pid_t process);
// A process counts as its own descendant.
bool is_descendant(pid_t process, pid_t ancestor);

// The cores of the affinity mask, ascending. `process` 0 is the calling thread. Empty if the process is gone.
std::vector<int> get_allowed_cores(pid_t process = 0);
// `process` 0 is the calling thread. It has no effect if the kernel permits none of `cores`.
void set_allowed_cores(const std::vector<int>& cores, pid_t process = 0);

// The soft limit on open files.
[[nodiscard]] std::size_t get_descriptor_limit() noexcept;
[[nodiscard]] std::size_t get_hard_descriptor_limit() noexcept;
// Raises the soft limit to `count`, as far as the hard limit allows. It never lowers it. Returns the new soft limit.
std::size_t try_raise_descriptor_limit(std::size_t count) noexcept;
// Raises the soft limit to the hard limit. Throws Error(kResourceExhausted) if that is below `required_count`.
void raise_descriptor_limit(std::size_t required_count, std::string_view purpose);

// Async-signal-safe.
void close_other_descriptors(const std::set<int>& kept_descriptors);

}  // namespace rankscan
