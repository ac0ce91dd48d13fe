// rankscan run -n 4 --max-restarts 1 -- example_recovery
// Rank 1 is killed in step 5. The launcher restarts it, the other ranks recover, and all continue from a common step.
#include <array>
#include <csignal>
#include <cstdint>
#include <iostream>
#include <rankscan/rankscan.hpp>

constexpr std::int64_t kStepCount = 10;

struct State {
  std::int64_t step = 0;
  std::int64_t balance = 0;
};

// Every rank holds the same state after a step, so all adopt the most advanced copy. A restarted rank has step 0.
rankscan::Status synchronize_state(rankscan::Communicator& communicator, State& state) {
  const auto latest = rankscan::make_operator<State>("latest", {}, [](const State& lower, const State& upper) noexcept {
    return upper.step > lower.step ? upper : lower;
  });
  return communicator.all_reduce({&state, 1}, {&state, 1}, latest);
}

rankscan::Status run_steps(rankscan::Communicator& communicator, State& state) {
  const auto sum = rankscan::make_sum_operator<std::int64_t>();
  rankscan::Status status = synchronize_state(communicator, state);
  while (status.ok() && state.step < kStepCount) {
    if (state.step == 5 && communicator.rank() == 1 && communicator.get_recovery_count() == 0) std::raise(SIGKILL);
    std::array deposit = {state.step * communicator.rank()};
    status = communicator.all_reduce(deposit, deposit, sum);
    if (status.ok()) state = {state.step + 1, state.balance + deposit[0]};
  }
  return status;
}

int main() try {
  auto communicator = rankscan::Communicator::connect();  // In a restarted rank, this pairs with recover().
  State state;
  rankscan::Status status = run_steps(communicator, state);
  while (status.is_transient()) {
    communicator.recover().throw_if_failed();
    status = run_steps(communicator, state);
  }
  status.throw_if_failed();
  std::cout << "balance " << state.balance << ", recovery count " << communicator.get_recovery_count() << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
