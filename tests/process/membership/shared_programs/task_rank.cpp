// Runs one stage of tasks through the shared library, without any option. It ignores its arguments.
#include <iostream>
#include <rankscan/rankscan.hpp>
#include <rankscan/tasks.hpp>

int main() try {
  auto job = rankscan::Communicator::connect();
  const std::vector<rankscan::Task> tasks = {{"first"}, {"second"}};
  const auto run_task = [](const rankscan::TaskContext& /*context*/) { return std::vector<std::byte>(1); };
  std::cout << "results=" << rankscan::run_tasks(job, tasks, run_task, {.stage = "count"}).size() << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
