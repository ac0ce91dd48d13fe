// A rank that connects several times, and checks an all-reduce on each communicator.
//
// Usage: reconnecting_rank COUNT MODE
//   close   Closes each communicator before the next connect().
//   keep    Keeps all of them open, and uses each again after the last connect().
//   split   Like keep, and each communicator has 70 subgroups of all ranks.
//   second  Like close, but keeps the second communicator open.
//   uneven  Like second from rank 2 on, and like close on the lower ranks.
//   late    Like close, but the last rank closes its communicator 300 ms after the others.
#include <fmt/core.h>

#include <chrono>
#include <deque>
#include <rankscan/rankscan.hpp>
#include <thread>

namespace {

void check_total(rankscan::Communicator& communicator, std::int64_t input) {
  std::array<std::int64_t, 1> value{input};
  communicator.all_reduce(value, value, rankscan::make_operator("add", std::int64_t{0}, std::plus<std::int64_t>()))
      .throw_if_failed();
  if (value[0] != input * communicator.size()) throw std::logic_error("wrong total");
}

}  // namespace

int main(int /*argc*/, char** argv) {
  try {
    const std::string mode = argv[2];
    std::deque<rankscan::Communicator> communicators;
    for (int index = 0; index < std::stoi(argv[1]); ++index) {
      rankscan::Communicator& communicator = communicators.emplace_back(rankscan::Communicator::connect());
      check_total(communicator, index + 1);
      if (mode == "late" && communicator.rank() == communicator.size() - 1) {
        std::this_thread::sleep_for(std::chrono::milliseconds(300));
      }
      for (int count = 0; mode == "split" && count < 70; ++count)
        communicators.push_back(communicator.split(0).value());
      const bool keeps_second = mode == "second" || (mode == "uneven" && communicator.rank() >= 2);
      if (mode != "keep" && mode != "split" && (!keeps_second || index != 1)) communicators.pop_back();
    }
    if (mode == "uneven") communicators.clear();
    for (rankscan::Communicator& communicator : communicators) check_total(communicator, 7);
    std::puts("finished");
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    fmt::print("error: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
