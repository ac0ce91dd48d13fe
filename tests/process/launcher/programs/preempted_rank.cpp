// Sends SIGTERM to its agent, as a scheduler does to all processes of a job, and then uses a new communicator.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <iostream>
#include <rankscan/rankscan.hpp>

int main() try {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);  // The agent becomes a child.
  pid_t agent = 0;
  {
    auto job = rankscan::Communicator::connect();
    std::ifstream("/proc/thread-self/children") >> agent;
    if (agent <= 0 || ::kill(agent, SIGTERM) != 0) throw std::runtime_error("cannot signal the agent");
    job.split(0)->barrier().throw_if_failed();
  }
  int status = -1;
  ::waitpid(agent, &status, 0);
  std::cout << "agent status " << status << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return EXIT_FAILURE;
}
