// Runs a fuzz harness on a fixed sequence of pseudorandom inputs. The harness aborts if a property is violated.
#include <random>

#include "fuzz/fuzz_input.hpp"

int main() {
  constexpr int kInputCount = 3000;
  constexpr std::size_t kMaxInputBytes = 512;
  std::mt19937 random(1);
  for (int index = 0; index < kInputCount; ++index) {
    std::vector<std::uint8_t> input(random() % kMaxInputBytes);
    for (std::uint8_t& byte : input) byte = static_cast<std::uint8_t>(random());
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
}
