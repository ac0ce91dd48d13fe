// rankscan run -n 4 --max-restarts 1 -- example_recovery balances.bin
// Recovery with plain collectives and marks. Rank 1 is killed between a successful call and its write. The launcher
// restarts it, all ranks return to the latest stable mark, and the file has every record.
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdint>
#include <iostream>
#include <rankscan/rankscan.hpp>
#include <system_error>

constexpr std::int64_t kStepCount = 10;

// All that the program needs to continue at a step. It is equal on all ranks.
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

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: example_recovery OUTPUT_FILE");
  const int file = open(argv[1], O_WRONLY | O_CREAT, 0644);  // No O_TRUNC: a restarted rank runs this line too.
  if (file < 0) throw std::system_error(errno, std::generic_category(), argv[1]);
  auto job = rankscan::Communicator::connect();  // In a restarted rank, this pairs with the others' recovery.
  const auto sum = rankscan::make_sum_operator<std::int64_t>();
  State state;
  rankscan::run_with_recovery(job, [&] {
    rankscan::restore_mark(job, state);
    for (; state.step < kStepCount; ++state.step) {
      rankscan::set_mark(job, state);  // This rank has written all earlier steps.
      std::array deposit = {state.step * job.rank()};
      job.all_reduce(deposit, deposit, sum).throw_if_failed();
      if (state.step == 5 && job.rank() == 1 && job.get_recovery_count() == 0) std::raise(SIGKILL);
      state.balance += deposit[0];
      write_record(file, state.step * job.size() + job.rank(), state.balance);
    }
  }).throw_if_failed();
  std::cout << "balance " << state.balance << ", recovery count " << job.get_recovery_count() << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
