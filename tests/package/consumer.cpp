// Each rank appends its digit to the digits of the lower ranks. The last rank prints the result.
#include <array>
#include <iostream>
#include <rankscan/rankscan.hpp>

struct Digits {
  int value = 0;
  int scale = 1;
};

int main() {
  auto communicator = rankscan::Communicator::connect();
  const auto append = rankscan::make_operator<Digits>("append", {}, [](const Digits& lower, const Digits& upper) {
    return Digits{lower.value * upper.scale + upper.value, lower.scale * upper.scale};
  });
  const std::array<Digits, 1> input = {Digits{communicator.rank() + 1, 10}};
  std::array<Digits, 1> prefix{};
  communicator.inclusive_scan(input, prefix, append).throw_if_failed();
  if (communicator.rank() == communicator.size() - 1) std::cout << "digits=" << prefix[0].value << '\n';
}
