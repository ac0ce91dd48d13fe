#include "system/process_info.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

#include "rankscan/status.hpp"

namespace rankscan {
namespace {

// Room for 8,192 cores, the kernel's greatest NR_CPUS.
using CoreMask = std::array<cpu_set_t, 8>;

// Positions in /proc/PID/stat; see proc(5).
constexpr int kParentField = 4;
constexpr int kTerminalField = 7;
constexpr int kFlagsField = 9;
constexpr int kStartTimeField = 22;
constexpr int kPendingSignalsField = 31;
constexpr int kCaughtSignalsField = 34;
constexpr int kExitCodeField = 52;

constexpr std::uint64_t kExitingFlag = 0x4;  // PF_EXITING

struct ProcessStatus {
  char state = '?';
  pid_t parent = 0;
  int terminal = 0;  // The device number of the controlling terminal, or 0.
  std::uint64_t flags = 0;
  std::uint64_t start_time = 0;
  std::uint64_t pending_signals = 0;  // Bit N - 1 for signal N, as in the next.
  std::uint64_t caught_signals = 0;
  int wait_status = 0;  // Of a stopped process, the signal that stopped it.

  [[nodiscard]] bool is_stopped() const { return state == 'T' || state == 't'; }
  [[nodiscard]] bool is_exiting() const {
    return (flags & kExitingFlag) != 0 || (pending_signals >> (SIGKILL - 1) & 1U) != 0;
  }
};

ProcessStatus read_status_file(const std::string& path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  ProcessStatus status;
  // The fields follow the command name, which is in parentheses and may contain any character.
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  fields.imbue(std::locale::classic());
  fields >> status.state >> status.parent;
  for (int field = kParentField + 1; field < kTerminalField; ++field) fields >> text;
  fields >> status.terminal;
  for (int field = kTerminalField + 1; field < kFlagsField; ++field) fields >> text;
  fields >> status.flags;
  for (int field = kFlagsField + 1; field < kStartTimeField; ++field) fields >> text;
  fields >> status.start_time;
  for (int field = kStartTimeField + 1; field < kPendingSignalsField; ++field) fields >> text;
  fields >> status.pending_signals;
  for (int field = kPendingSignalsField + 1; field < kCaughtSignalsField; ++field) fields >> text;
  fields >> status.caught_signals;
  for (int field = kCaughtSignalsField + 1; field < kExitCodeField; ++field) fields >> text;
  fields >> status.wait_status;
  return status;
}

ProcessStatus read_process_status(pid_t process) { return read_status_file(fmt::format("/proc/{}/stat", process)); }

std::string read_process_file(pid_t process, std::string_view name) {
  std::ostringstream text;
  text << std::ifstream(fmt::format("/proc/{}/{}", process, name)).rdbuf();
  return std::move(text).str();
}

// A tracer that is still attaching has a thread that runs, or whose SIGSTOP is pending.
bool are_all_threads_in_tracing_stop(pid_t process) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const ProcessStatus status = read_status_file(entry->path() / "stat");
    if (status.state != 't' || (status.pending_signals >> (SIGSTOP - 1) & 1U) != 0) return false;
  }
  return !error;
}

// ShdPnd has the signals of kill(), but not the one that ptrace sends to a thread.
bool is_stopped_by_signal(pid_t process) {
  std::ifstream file(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(file, line);) {
    constexpr std::string_view kPrefix = "ShdPnd:";
    if (!line.starts_with(kPrefix)) continue;
    if ((std::strtoull(line.c_str() + kPrefix.size(), nullptr, 16) >> (SIGSTOP - 1) & 1U) != 0) return true;
  }
  const char state = read_process_status(process).state;
  return state == 'T' || (state == 't' && are_all_threads_in_tracing_stop(process));
}

rlimit read_descriptor_limits() noexcept {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit;
}

}  // namespace

ProcessExit decode_wait_status(int wait_status) {
  if (WIFEXITED(wait_status)) {
    return {WEXITSTATUS(wait_status), false, fmt::format("exited with status {}", WEXITSTATUS(wait_status))};
  }
  const int signal = WTERMSIG(wait_status);
  const char* const name = ::sigabbrev_np(signal);
  std::string description = fmt::format("was killed by signal {} (SIG{})", signal, name != nullptr ? name : "RT");
  if (signal == SIGBUS) description += ", possibly because its host could not allocate a page of shared memory";
  return {kSignalStatusOffset + signal, true, std::move(description)};
}

std::optional<ProcessExit> find_failed_exit(pid_t process) {
  const ProcessStatus status = read_process_status(process);
  if (status.wait_status == 0 || status.is_stopped()) return std::nullopt;
  return decode_wait_status(status.wait_status);
}

std::optional<ProcessExit> find_pending_exit(pid_t process) {
  const ProcessStatus status = read_process_status(process);
  if (!status.is_exiting()) return std::nullopt;
  // The first thread may have called pthread_exit.
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), error);
       thread != std::filesystem::directory_iterator(); thread.increment(error)) {
    if (!read_status_file(thread->path() / "stat").is_exiting()) return std::nullopt;
  }
  return error ? std::nullopt : std::optional(decode_wait_status(status.wait_status));
}

bool has_runnable_thread(pid_t process) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), error);
       thread != std::filesystem::directory_iterator(); thread.increment(error)) {
    if (read_status_file(thread->path() / "stat").state == 'R') return true;
  }
  return false;
}

bool is_thread_runnable(pid_t thread) {
  return read_status_file(fmt::format("/proc/self/task/{}/stat", thread)).state == 'R';
}

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

const std::string& get_boot_id() {
  static const std::string boot_id = [] {
    std::string text;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
    return text;
  }();
  return boot_id;
}

FileDescriptor open_process_descriptor(pid_t process) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, process, 0)));
}

std::string read_command_line(pid_t process) { return read_process_file(process, "cmdline"); }

std::string read_environment(pid_t process) { return read_process_file(process, "environ"); }

std::string read_process_name(pid_t process) {
  const std::string line = read_process_file(process, "comm");
  return line.substr(0, line.find('\n'));
}

std::vector<pid_t> list_threads(pid_t process) {
  std::vector<pid_t> threads;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    threads.push_back(std::stoi(entry->path().filename()));
  }
  return threads;
}

std::vector<pid_t> list_child_processes(pid_t thread) {
  std::istringstream children(read_process_file(thread, fmt::format("task/{}/children", thread)));
  children.imbue(std::locale::classic());
  return {std::istream_iterator<pid_t>(children), {}};
}

bool is_blocked_on_pipe(pid_t thread, const FileDescriptor& pipe) {
  std::istringstream call(read_process_file(thread, "syscall"));
  call.imbue(std::locale::classic());
  long number = -1;
  unsigned long descriptor = 0;
  if (!(call >> number >> std::hex >> descriptor) || (number != SYS_read && number != SYS_readv)) return false;
  struct stat source {};
  struct stat expected {};
  return ::stat(fmt::format("/proc/{}/fd/{}", thread, descriptor).c_str(), &source) == 0 &&
         ::fstat(pipe.get(), &expected) == 0 && source.st_dev == expected.st_dev && source.st_ino == expected.st_ino;
}

pid_t read_parent_process(pid_t process) { return read_process_status(process).parent; }

std::uint64_t read_start_time(pid_t process) { return read_process_status(process).start_time; }

bool has_other_terminal(pid_t process) {
  return ::getsid(process) != ::getsid(0) && read_process_status(process).terminal != 0;
}

bool is_process_stopped(pid_t process) { return read_process_status(process).is_stopped(); }

void continue_stopped_processes() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error); entry != std::filesystem::directory_iterator();
       entry.increment(error)) {
    const auto process = static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    if (process > 0 && ::getpgid(process) == ::getpgrp() && is_stopped_by_signal(process)) ::kill(process, SIGCONT);
  }
  if (error) ::kill(0, SIGCONT);
}

bool has_signal_handler(pid_t process, int signal) {
  return (read_process_status(process).caught_signals >> (signal - 1) & 1U) != 0;
}

bool has_process_exited(pid_t process) {
  return (::kill(process, 0) != 0 && errno == ESRCH) || read_process_status(process).state == 'Z';
}

bool is_descendant(pid_t process, pid_t ancestor) {
  while (process > 0 && process != ancestor) process = read_process_status(process).parent;
  return process > 0;
}

std::vector<int> get_allowed_cores(pid_t process) {
  CoreMask mask{};
  std::vector<int> cores;
  if (::sched_getaffinity(process, sizeof mask, mask.data()) != 0) return cores;
  const int core_count = CPU_COUNT_S(sizeof mask, mask.data());
  for (int core = 0; std::ssize(cores) < core_count; ++core) {
    if (CPU_ISSET_S(core, sizeof mask, mask.data())) cores.push_back(core);
  }
  return cores;
}

void set_allowed_cores(const std::vector<int>& cores, pid_t process) {
  CoreMask mask{};
  for (const int core : cores) CPU_SET_S(core, sizeof mask, mask.data());
  ::sched_setaffinity(process, sizeof mask, mask.data());
}

std::size_t get_descriptor_limit() noexcept { return read_descriptor_limits().rlim_cur; }

std::size_t get_hard_descriptor_limit() noexcept { return read_descriptor_limits().rlim_max; }

std::size_t try_raise_descriptor_limit(std::size_t count) noexcept {
  const rlimit limit = read_descriptor_limits();
  const rlimit raised{std::clamp<rlim_t>(count, limit.rlim_cur, limit.rlim_max), limit.rlim_max};
  return ::setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

void raise_descriptor_limit(std::size_t required_count, std::string_view purpose) {
  if (get_hard_descriptor_limit() < required_count) {
    throw Error(StatusCode::kResourceExhausted,
                fmt::format("{} require {} file descriptors, but the hard limit (ulimit -Hn) is {}", purpose,
                            required_count, get_hard_descriptor_limit()));
  }
  try_raise_descriptor_limit(SIZE_MAX);
}

void close_other_descriptors(const std::set<int>& kept_descriptors) {
  int first = 0;
  for (const int descriptor : kept_descriptors) {
    if (first < descriptor) ::close_range(first, descriptor - 1, 0);
    first = descriptor + 1;
  }
  ::close_range(first, ~0U, 0);
}

}  // namespace rankscan
