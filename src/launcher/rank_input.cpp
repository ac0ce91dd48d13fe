#include "launcher/rank_input.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "system/process_info.hpp"
#include "system/system_error.hpp"

namespace rankscan::launcher {
namespace {

mode_t read_file_type(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 ? status.st_mode & S_IFMT : 0;
}

}  // namespace

RankInput::RankInput(InputOrigin origin, const std::set<int>& inherited_descriptors)
    : origin_(origin), null_input_(check_system_call(::open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null")) {
  for (const int descriptor : inherited_descriptors) {
    const bool is_read_only = (::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY;
    if (descriptor > STDERR_FILENO && is_read_only && read_file_type(descriptor) == S_IFIFO)
      inherited_pipes_.push_back(descriptor);
  }
}

std::vector<Redirection> RankInput::prepare_start(int rank, bool is_restart) {
  const int substitute = substitute_.read_end.get();
  std::vector<Redirection> redirections = {
      {rank == 0 ? select_standard_input(is_restart) : null_input_.get(), STDIN_FILENO}};
  if (is_restart) {
    for (const int descriptor : inherited_pipes_) redirections.push_back({substitute, descriptor});
  }
  if (std::ranges::count(redirections, substitute, &Redirection::source) > 0) ranks_with_substitute_.insert(rank);
  return redirections;
}

int RankInput::select_standard_input(bool is_restart) const {
  // A file is like any path that the command names: each host may have its copy.
  if (!origin_.is_first_node && read_file_type(STDIN_FILENO) != S_IFREG) return substitute_.read_end.get();
  // Reading a terminal would stop a background process group.
  if (::isatty(STDIN_FILENO) != 0) return null_input_.get();
  const bool is_complete = !is_restart || ::lseek(STDIN_FILENO, origin_.offset, SEEK_SET) >= 0;
  return is_complete ? STDIN_FILENO : substitute_.read_end.get();
}

bool RankInput::is_reading_lost_input(int rank, pid_t process) const {
  return ranks_with_substitute_.contains(rank) && is_tree_blocked(process);
}

bool RankInput::is_tree_blocked(pid_t process) const {
  return is_blocked_on_pipe(process, substitute_.read_end) ||
         std::ranges::any_of(list_child_processes(process), [this](pid_t child) { return is_tree_blocked(child); });
}

}  // namespace rankscan::launcher
