#include "agent/supervisor/rank_input.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "system/process_info.hpp"
#include "system/system_error.hpp"

namespace rankscan::agent {
namespace {

mode_t read_file_type(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 ? status.st_mode & S_IFMT : 0;
}

bool is_input(int descriptor) {
  const mode_t type = read_file_type(descriptor);
  return ::fcntl(descriptor, F_GETFD) == 0 && (::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY &&
         (type == S_IFIFO || type == S_IFREG);
}

}  // namespace

std::map<int, off_t> list_inheritable_descriptors() {
  std::map<int, off_t> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (::fcntl(descriptor, F_GETFD) == 0) descriptors[descriptor] = ::lseek(descriptor, 0, SEEK_CUR);
  }
  return descriptors;
}

RankInput::RankInput(InputOrigin origin)
    : origin_(std::move(origin)),
      null_input_(check_system_call(::open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null")) {}

std::vector<Redirection> RankInput::prepare_start(int rank, bool is_restart) {
  const int substitute = substitute_.read_end.get();
  std::vector<Redirection> redirections;
  redirections.push_back({rank == 0 ? select_standard_input(is_restart) : null_input_.get(), STDIN_FILENO});
  for (const auto& [descriptor, offset] : origin_.descriptors) {
    if (is_restart && descriptor > STDERR_FILENO && is_input(descriptor))
      redirections.push_back(reopen_input(descriptor, offset));
  }
  if (std::ranges::count(redirections, substitute, &Redirection::source) > 0) ranks_with_substitute_.insert(rank);
  return redirections;
}

int RankInput::select_standard_input(bool is_restart) const {
  // A file is like any path that the command names: each host may have its copy.
  if (!origin_.is_first_node && read_file_type(STDIN_FILENO) != S_IFREG) return substitute_.read_end.get();
  // Reading a terminal would stop a background process group.
  if (::isatty(STDIN_FILENO) != 0) return null_input_.get();
  const auto first = origin_.descriptors.find(STDIN_FILENO);
  const bool is_complete =
      !is_restart || first == origin_.descriptors.end() || ::lseek(STDIN_FILENO, first->second, SEEK_SET) >= 0;
  return is_complete ? STDIN_FILENO : substitute_.read_end.get();
}

// The other ranks share the offset of `descriptor`.
Redirection RankInput::reopen_input(int descriptor, off_t offset) const {
  const std::string path = "/proc/self/fd/" + std::to_string(descriptor);
  FileDescriptor file(offset >= 0 ? ::open(path.c_str(), O_RDONLY | O_CLOEXEC) : -1);
  if (!file.is_open() || ::lseek(file.get(), offset, SEEK_SET) < 0) return {substitute_.read_end.get(), descriptor};
  return {file.get(), descriptor, std::move(file)};
}

bool RankInput::is_reading_lost_input(int rank, pid_t process) const {
  return ranks_with_substitute_.contains(rank) && is_tree_blocked(process);
}

bool RankInput::is_tree_blocked(pid_t process) const {
  return std::ranges::any_of(list_threads(process), [this](pid_t thread) {
    return is_blocked_on_pipe(thread, substitute_.read_end) ||
           std::ranges::any_of(list_child_processes(thread), [this](pid_t child) { return is_tree_blocked(child); });
  });
}

}  // namespace rankscan::agent
