// rankscan run -n 4 --max-restarts 1 -- example_recovery balances.bin
// Recovery with plain collectives; rankscan::StepLoop does all of this for a loop of scans. Rank 1 is killed between a
// successful call and its write. The launcher restarts it, the other ranks recover, and the file has every record.
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdint>
#include <iostream>
#include <rankscan/rankscan.hpp>
#include <system_error>

constexpr std::int64_t kStepCount = 10;

struct State {
  std::int64_t step = 0;
  std::int64_t balance = 0;
};

// A recovery repeats steps, so the write must be idempotent: the same bytes at the same offset, never an append.
void write_record(int file, std::int64_t index, std::int64_t value) {
  constexpr ssize_t kRecordBytes = sizeof(value);
  if (pwrite(file, &value, kRecordBytes, index * kRecordBytes) != kRecordBytes || fdatasync(file) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output file");
  }
}

// All ranks adopt the latest snapshot that any of them has. A restarted rank has that of step 0.
rankscan::Status synchronize_snapshot(rankscan::Communicator& communicator, State& snapshot) {
  const auto latest = rankscan::make_operator<State>("latest", {}, [](const State& lower, const State& upper) noexcept {
    return upper.step > lower.step ? upper : lower;
  });
  return communicator.all_reduce({&snapshot, 1}, {&snapshot, 1}, latest);
}

// Invariant: every rank has written its output of all steps before snapshot.step.
rankscan::Status run_steps(rankscan::Communicator& communicator, int file, State& snapshot) {
  const auto sum = rankscan::make_sum_operator<std::int64_t>();
  if (auto status = synchronize_snapshot(communicator, snapshot); !status.ok()) return status;
  State state = snapshot;
  while (state.step < kStepCount) {
    std::array deposit = {state.step * communicator.rank()};
    if (auto status = communicator.all_reduce(deposit, deposit, sum); !status.ok()) return status;
    // Every rank entered this call, so it has written the previous step. It can still die before it writes this one.
    snapshot = state;
    if (state.step == 5 && communicator.rank() == 1 && communicator.get_recovery_count() == 0) std::raise(SIGKILL);
    write_record(file, state.step * communicator.size() + communicator.rank(), state.balance + deposit[0]);
    state = {state.step + 1, state.balance + deposit[0]};
  }
  rankscan::Status status = communicator.barrier();  // Confirms the writes of the last step.
  if (status.ok()) snapshot = state;
  return status;
}

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: example_recovery OUTPUT_FILE");
  const int file = open(argv[1], O_WRONLY | O_CREAT, 0644);  // No O_TRUNC: a restarted rank runs this line too.
  if (file < 0) throw std::system_error(errno, std::generic_category(), argv[1]);
  auto communicator = rankscan::Communicator::connect();  // In a restarted rank, this pairs with recover().
  State snapshot;
  rankscan::Status status = run_steps(communicator, file, snapshot);
  while (status.is_transient()) {
    communicator.recover().throw_if_failed();
    status = run_steps(communicator, file, snapshot);
  }
  status.throw_if_failed();
  std::cout << "balance " << snapshot.balance << ", recovery count " << communicator.get_recovery_count() << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
