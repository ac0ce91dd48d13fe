// rankscan run -n P -- time_cpp COUNT ITERATIONS
// Times exclusive scans of COUNT 64-bit sums after as many untimed ones, and prints the slowest rank's mean in µs.
// The other programs in this directory run the same loop through the other interfaces.
#include <array>
#include <chrono>
#include <cstdint>
#include <iostream>
#include <rankscan/rankscan.hpp>
#include <string>
#include <vector>

int main(int argc, char** argv) try {
  if (argc != 3) throw std::runtime_error("usage: time_cpp COUNT ITERATIONS");
  const int iteration_count = std::stoi(argv[2]);
  const std::vector<std::uint64_t> input(std::stoul(argv[1]), 1);
  std::vector<std::uint64_t> prefix(input.size());
  const auto sum = rankscan::make_sum_operator<std::uint64_t>();
  auto communicator = rankscan::Communicator::connect();
  std::chrono::duration<double, std::micro> duration{};
  for (int pass = 0; pass < 2; ++pass) {
    communicator.barrier().throw_if_failed();
    const auto start_time = std::chrono::steady_clock::now();
    for (int iteration = 0; iteration < iteration_count; ++iteration) {
      communicator.exclusive_scan(input, prefix, sum).throw_if_failed();
    }
    duration = std::chrono::steady_clock::now() - start_time;
  }
  if (prefix != std::vector<std::uint64_t>(input.size(), communicator.rank())) throw std::runtime_error("wrong prefix");
  std::array mean_us = {duration.count() / iteration_count};
  communicator.all_reduce(mean_us, mean_us, rankscan::make_max_operator<double>()).throw_if_failed();
  if (communicator.rank() == 0) std::cout << mean_us[0] << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
