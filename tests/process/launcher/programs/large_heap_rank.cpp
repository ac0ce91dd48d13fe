// Connects with 256 MiB of heap, and prints /proc/PID/status of itself and of its agent.
#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <fstream>
#include <iostream>
#include <rankscan/rankscan.hpp>

int main() try {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);  // The agent becomes a child.
  std::vector<char> heap(std::size_t{256} << 20U, 1);
  auto communicator = rankscan::Communicator::connect();
  communicator.broadcast(std::span(heap).first(1), 0).throw_if_failed();
  pid_t agent = 0;
  std::ifstream("/proc/thread-self/children") >> agent;
  for (const pid_t process : {::getpid(), agent}) {
    std::cout << std::ifstream(fmt::format("/proc/{}/status", process)).rdbuf();
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return EXIT_FAILURE;
}
