// Usage: report_usage REPORT_PATH COMMAND...
//
// Runs the command, and writes three numbers to REPORT_PATH: the peak resident bytes of its largest process, and the
// bytes that all its processes have read and written, sockets excluded. The exit status is the command's.
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <fstream>

int main(int argument_count, char** arguments) {
  if (argument_count < 3) return EXIT_FAILURE;
  // The kernel adds a process's counters to those of the process that reaps it.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  const pid_t child = ::fork();
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::execvp(arguments[2], arguments + 2);
    ::_exit(EXIT_FAILURE);
  }
  int status = 0;
  ::waitpid(child, &status, 0);
  while (::wait(nullptr) > 0) {
  }
  rusage usage{};
  ::getrusage(RUSAGE_CHILDREN, &usage);
  std::string name;
  std::uint64_t read_bytes = 0;
  std::uint64_t written_bytes = 0;
  std::ifstream("/proc/self/io") >> name >> read_bytes >> name >> written_bytes;
  std::ofstream(arguments[1]) << usage.ru_maxrss * 1024 << ' ' << read_bytes << ' ' << written_bytes << '\n';
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}
