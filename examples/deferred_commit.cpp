// rankscan run -n 4 --virtual-nodes 2 -- example_deferred_commit
// Dependent scans in which each call carries the agreement on the previous one. A step computes with the provisional
// value at once, and publishes it only after wait() has returned success.
#include <array>
#include <cstdint>
#include <iostream>
#include <rankscan/rankscan.hpp>
#include <utility>

int main() try {
  auto communicator = rankscan::Communicator::connect();
  const auto sum = rankscan::make_sum_operator<std::uint64_t>();

  std::uint64_t total = 1;
  rankscan::Request previous;
  const auto publish_previous = [&](std::uint64_t value) {
    previous.wait().throw_if_failed();
    if (communicator.rank() == 0) std::cout << "committed total " << value << '\n';
  };
  for (int step = 0; step < 3; ++step) {
    const std::array input = {total + communicator.rank()};
    // The outputs are empty, because this loop reads only the provisional views.
    auto request = communicator.start_exclusive_scan_with_total(input, {}, {}, sum, rankscan::Commit::kDeferred);
    const rankscan::Provisional value = request.wait_provisional();
    value.status.throw_if_failed();
    const std::uint64_t previous_total = std::exchange(total, value.get_total<std::uint64_t>()[0]);
    if (step > 0) publish_previous(previous_total);  // Costs no message.
    previous = std::move(request);
  }
  publish_previous(total);  // No call follows, so this runs a barrier.
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
