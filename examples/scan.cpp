// rankscan run -n 4 -- example_scan
// Each rank holds a function x -> scale * x + offset. An exclusive scan composes those of all lower ranks.
#include <array>
#include <cstdint>
#include <iostream>
#include <rankscan/rankscan.hpp>

struct Map {
  std::uint64_t scale = 1;
  std::uint64_t offset = 0;
};

int main() try {
  auto communicator = rankscan::Communicator::connect();
  const auto compose = rankscan::make_operator<Map>("compose", Map{}, [](const Map& lower, const Map& upper) noexcept {
    return Map{upper.scale * lower.scale, upper.scale * lower.offset + upper.offset};
  });

  const std::array input = {Map{.scale = 10, .offset = communicator.rank() + 1U}};  // Appends a decimal digit.
  std::array<Map, 1> prefix;
  std::array<Map, 1> total;
  communicator.exclusive_scan_with_total(input, prefix, total, compose).throw_if_failed();
  std::cout << "rank " << communicator.rank() << ": prefix " << prefix[0].offset << ", total " << total[0].offset
            << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
