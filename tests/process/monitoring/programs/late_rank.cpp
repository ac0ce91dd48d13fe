// late_rank RANK DELAY_MS CALL_COUNT: runs exclusive scans, which RANK enters DELAY_MS late.
#include <array>
#include <chrono>
#include <iostream>
#include <span>
#include <string>
#include <thread>

#include "rankscan/rankscan.hpp"

int main(int argument_count, char** argument_values) try {
  const std::span arguments(argument_values, argument_count);
  if (arguments.size() != 4) throw std::invalid_argument("usage: late_rank RANK DELAY_MS CALL_COUNT");
  const int late_rank = std::stoi(arguments[1]);
  const std::chrono::milliseconds delay(std::stoi(arguments[2]));
  const int call_count = std::stoi(arguments[3]);

  auto communicator = rankscan::Communicator::connect();
  const auto operation = rankscan::make_affine_operator();
  const std::array<rankscan::AffineMap, 3> input{};
  std::array<rankscan::AffineMap, 3> prefix{};
  for (int call = 0; call < call_count; ++call) {
    if (communicator.rank() == late_rank) std::this_thread::sleep_for(delay);
    const rankscan::Status status = communicator.exclusive_scan(input, prefix, operation);
    if (!status.ok()) communicator.recover().throw_if_failed();
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
