// A rank that is killed in its first wait within connect(), which is normally that for the start of its agent.
#include <csignal>
#include <rankscan/rankscan.hpp>

int main() {
  const rankscan::Communicator communicator =
      rankscan::Communicator::connect({.on_idle = [] { return std::raise(SIGKILL) != 0; }});
}
