// Runs a fuzz harness on a fixed sequence of pseudorandom inputs. The harness aborts if a property is violated.
#include <random>
#include <string>

#include "fuzz/fuzz_input.hpp"

// The optional argument is the number of inputs.
int main(int argc, char** argv) {
  const int input_count = argc > 1 ? std::stoi(argv[1]) : 3000;
  constexpr std::size_t kMaxInputBytes = 512;
  std::mt19937 random(1);
  for (int index = 0; index < input_count; ++index) {
    std::vector<std::uint8_t> input(random() % kMaxInputBytes);
    for (std::uint8_t& byte : input) byte = static_cast<std::uint8_t>(random());
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
}
