// Usage: inject_disk_fault FAULT INDEX DIRECTORY LOG_PATH COMMAND...
//
// Runs the command, and appends a line to LOG_PATH for each system call of it or a descendant on DIRECTORY or a file
// in it: the program, the call and the relative path, separated by tabs. The call with the 0-based INDEX is the last
// that is logged, and FAULT begins with it:
//   error         That call fails with EIO.
//   failed-disk   That call and all later ones fail with EIO.
//   full-disk     Those of them that need space fail with ENOSPC.
//   block         That call never returns.
//   blocked-disk  That call and all later ones never return.
//   kill          Its process is killed.
// The exit status is the command's, or 77 if the kernel does not let this program intercept system calls.
#include <fcntl.h>

#include <csignal>
#include <map>

#include "process/replay/programs/interception.hpp"

namespace {

using rankscan::test::InterceptedCall;

// How a system call's first arguments name its file.
enum class FileArgument : std::uint8_t { kDescriptor, kPath, kDirectoryAndPath };

struct FileCall {
  const char* name = nullptr;
  FileArgument argument = FileArgument::kDescriptor;
  bool needs_space = false;
};

std::map<unsigned, FileCall> list_file_calls() {
  using enum FileArgument;
  std::map<unsigned, FileCall> calls{{SYS_openat, {"open", kDirectoryAndPath}},
                                     {SYS_newfstatat, {"stat", kDirectoryAndPath}},
                                     {SYS_statx, {"stat", kDirectoryAndPath}},
                                     {SYS_faccessat, {"access", kDirectoryAndPath}},
                                     {SYS_faccessat2, {"access", kDirectoryAndPath}},
                                     {SYS_readlinkat, {"readlink", kDirectoryAndPath}},
                                     {SYS_unlinkat, {"unlink", kDirectoryAndPath}},
                                     {SYS_fchmodat, {"chmod", kDirectoryAndPath}},
                                     {SYS_mkdirat, {"mkdir", kDirectoryAndPath, true}},
                                     {SYS_linkat, {"link", kDirectoryAndPath, true}},
                                     {SYS_renameat2, {"rename", kDirectoryAndPath, true}},
                                     {SYS_statfs, {"statfs", kPath}},
                                     {SYS_fstatfs, {"statfs"}},
                                     {SYS_fstat, {"stat"}},
                                     {SYS_getdents64, {"list"}},
                                     {SYS_read, {"read"}},
                                     {SYS_readv, {"read"}},
                                     {SYS_pread64, {"read"}},
                                     {SYS_preadv, {"read"}},
                                     {SYS_flock, {"lock"}},
                                     {SYS_fchmod, {"chmod"}},
                                     {SYS_fchown, {"chown"}},
                                     {SYS_ftruncate, {"truncate"}},
                                     {SYS_write, {"write", kDescriptor, true}},
                                     {SYS_writev, {"write", kDescriptor, true}},
                                     {SYS_pwrite64, {"write", kDescriptor, true}},
                                     {SYS_pwritev, {"write", kDescriptor, true}},
                                     {SYS_fallocate, {"allocate", kDescriptor, true}},
                                     {SYS_sync_file_range, {"sync", kDescriptor, true}},
                                     {SYS_fsync, {"sync", kDescriptor, true}},
                                     {SYS_fdatasync, {"sync", kDescriptor, true}}};
#if defined(__x86_64__)
  calls.insert({{SYS_stat, {"stat", kPath}},
                {SYS_lstat, {"stat", kPath}},
                {SYS_access, {"access", kPath}},
                {SYS_readlink, {"readlink", kPath}},
                {SYS_unlink, {"unlink", kPath}},
                {SYS_rmdir, {"rmdir", kPath}},
                {SYS_chmod, {"chmod", kPath}},
                {SYS_mkdir, {"mkdir", kPath, true}},
                {SYS_link, {"link", kPath, true}},
                {SYS_rename, {"rename", kPath, true}},
                {SYS_renameat, {"rename", kDirectoryAndPath, true}}});
#endif
  return calls;
}

// Empty if the descriptor is invalid, or the process has ended.
std::string read_absolute_path(const InterceptedCall& call, FileArgument argument) {
  std::string text =
      argument == FileArgument::kDescriptor ? "" : call.read_text_argument(argument == FileArgument::kPath ? 0 : 1);
  if (text.starts_with('/')) return text;
  const bool has_descriptor =
      argument != FileArgument::kPath && static_cast<int>(call.request.data.args[0]) != AT_FDCWD;
  std::error_code error;
  const auto base = std::filesystem::read_symlink(
      has_descriptor ? call.get_descriptor_link() : call.get_process_directory() / "cwd", error);
  return text.empty() || error ? base : base / text;
}

bool is_creation(const InterceptedCall& call) {
  const auto flags = static_cast<int>(call.request.data.args[2]);
  return call.request.data.nr == SYS_openat && ((flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE);
}

// The executable's name and its first argument.
std::string get_program_name(const InterceptedCall& call) {
  const std::string line = call.read_command_line();
  const std::size_t name_end = line.find(' ');
  const std::size_t name_begin = line.rfind('/', name_end) + 1;
  return line.substr(name_begin, line.find(' ', name_end + 1) - name_begin);
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 6) return EXIT_FAILURE;
  const std::string fault = arguments[1];
  const long fault_index = std::atol(arguments[2]);
  const std::string directory = std::string(arguments[3]) + '/';
  std::ofstream log(arguments[4], std::ios::app);
  const std::map<unsigned, FileCall> file_calls = list_file_calls();
  std::vector<unsigned> system_calls;
  system_calls.reserve(file_calls.size());
  for (const auto& entry : file_calls) system_calls.push_back(entry.first);
  long next_index = 0;
  rankscan::test::run_intercepted(system_calls, arguments + 5, [&](const InterceptedCall& call) {
    const FileCall& file_call = file_calls.at(call.request.data.nr);
    const std::string path = read_absolute_path(call, file_call.argument);
    if (!(path + '/').starts_with(directory)) return call.continue_call();
    const long index = next_index++;
    if (index <= fault_index) {
      log << get_program_name(call) << '\t' << (is_creation(call) ? "create" : file_call.name) << "\t."
          << path.substr(directory.size() - 1) << '\n'
          << std::flush;
    }
    if (index < fault_index || (index > fault_index && !fault.ends_with("-disk"))) return call.continue_call();
    if (fault == "error" || fault == "failed-disk") {
      call.fail_call(EIO);
    } else if (fault == "full-disk") {
      file_call.needs_space || is_creation(call) ? call.fail_call(ENOSPC) : call.continue_call();
    } else if (fault == "kill") {
      ::kill(static_cast<pid_t>(call.request.pid), SIGKILL);
    }
  });
}
