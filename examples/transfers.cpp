// rankscan run -n 4 -- example_transfers
// Transfers money between 100,000 accounts, and counts the transfers that overdraw one. A step touches few accounts,
// and the loop stores and sends only those.
#include <cstdint>
#include <iostream>
#include <random>
#include <rankscan/rankscan.hpp>

// Applies one partition's transfers of one step. The digest counts those that leave a negative balance.
static void apply_transfers(const rankscan::StepContext& context, rankscan::SparseView<std::int64_t> balances,
                            rankscan::StepOutput& output) {
  std::mt19937_64 random(context.step << 20U | context.partition);
  for (int count = 0; count < 20; ++count) {
    const auto amount = static_cast<std::int64_t>(random() % 100);
    std::int64_t& source = balances[random() % balances.size()];
    std::int64_t& destination = balances[random() % balances.size()];
    source -= amount;
    destination += amount;
    if (source < 0) output.add_to_digest(1);
  }
}

int main() try {
  auto communicator = rankscan::Communicator::connect();
  rankscan::StepLoop loop(communicator, rankscan::make_sum_operator<std::int64_t>(), {.step_count = 1000});
  const auto result = loop.run(std::vector<std::int64_t>(100'000, 100), apply_transfers);
  if (communicator.rank() == 0) std::cout << result.digest << " transfers overdrew an account\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
