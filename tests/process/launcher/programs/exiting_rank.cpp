// Usage: exiting_rank ACTION DELAY_MS
// After one barrier, rank 1 closes its communicator and exits. After DELAY_MS, the other ranks do ACTION: "call" runs
// another barrier and prints its status, "kill" and "stop" raise that signal, and "exit" does nothing.
#include <csignal>
#include <iostream>
#include <rankscan/rankscan.hpp>
#include <thread>

int main(int /*argc*/, char** argv) try {
  const std::string_view action = argv[1];
  auto communicator = rankscan::Communicator::connect();
  communicator.barrier().throw_if_failed();
  if (communicator.rank() == 1) return EXIT_SUCCESS;
  std::this_thread::sleep_for(std::chrono::milliseconds(std::stoi(argv[2])));
  if (action == "kill") std::raise(SIGKILL);
  if (action == "stop") std::raise(SIGSTOP);
  if (action == "call") {
    const rankscan::Status status = communicator.barrier();
    std::cout << rankscan::get_code_name(status.code()) << ": " << status.message() << '\n';
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return EXIT_FAILURE;
}
