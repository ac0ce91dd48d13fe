// rankscan run -n 4 -- example_transfers
// Transfers money between 100,000 accounts, and counts the transfers that overdraw one. A step touches few accounts,
// and the loop stores and sends only those.
#include <cstdint>
#include <iostream>
#include <random>
#include <rankscan/rankscan.hpp>

using Balances = rankscan::SparseView<std::int64_t>;

// Applies one rank's transfers of one step. Returns how many of them leave a negative balance.
static std::uint64_t apply_transfers(std::uint64_t step, std::uint64_t rank, Balances balances) {
  std::mt19937_64 random(step << 20U | rank);
  std::uint64_t overdraft_count = 0;
  for (int count = 0; count < 20; ++count) {
    const auto amount = static_cast<std::int64_t>(random() % 100);
    std::int64_t& source = balances[random() % balances.size()];
    std::int64_t& destination = balances[random() % balances.size()];
    source -= amount;
    destination += amount;
    if (source < 0) ++overdraft_count;
  }
  return overdraft_count;
}

int main() try {
  auto communicator = rankscan::Communicator::connect();
  const int rank = communicator.rank();
  // The parameters are a constant, so no core needs a copy of each step's carry to check them.
  rankscan::StepLoop loop(communicator, rankscan::make_sum_operator<std::int64_t>(),
                          {.step_count = 1000, .has_uniform_parameters = true});
  const auto result = loop.run(
      std::vector<std::int64_t>(100'000, 100),
      [](std::uint64_t /*step*/, std::span<const std::int64_t> /*carry*/) { return 0; },
      [&](std::uint64_t step, int /*parameters*/, Balances changes) { apply_transfers(step, rank, changes); },
      [&](std::uint64_t step, int /*parameters*/, Balances balances, rankscan::StepOutput& output) {
        output.add_to_digest(apply_transfers(step, rank, balances));
      });
  if (rank == 0) std::cout << result.digest << " transfers overdrew an account\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
