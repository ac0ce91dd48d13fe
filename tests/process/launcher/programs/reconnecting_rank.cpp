// A rank that connects several times, and checks an all-reduce on each communicator.
//
// Usage: reconnecting_rank COUNT MODE
//   close   Closes each communicator before the next connect().
//   keep    Keeps all of them open, and uses each again after the last connect().
//   split   Like keep, and each communicator has 70 subgroups of all ranks.
//   second  Like close, but keeps the second communicator open.
//   uneven  Like second from rank 2 on, and like close on the lower ranks.
//   late    Like close, but the last rank closes its communicator 300 ms after the others.
//   beside  Like close, beside an open communicator of a Bootstrap, as under the MPI library.
//   twice   Like beside, with two such communicators.
#include <fmt/core.h>

#include <chrono>
#include <deque>
#include <filesystem>
#include <fstream>
#include <rankscan/rankscan.hpp>
#include <sstream>
#include <thread>

namespace {

void check_total(rankscan::Communicator& communicator, std::int64_t input) {
  std::array<std::int64_t, 1> value{input};
  communicator.all_reduce(value, value, rankscan::make_operator("add", std::int64_t{0}, std::plus<std::int64_t>()))
      .throw_if_failed();
  if (value[0] != input * communicator.size()) throw std::logic_error("wrong total");
}

// The ranks exchange their contributions through files next to the key file.
rankscan::Communicator connect_with_bootstrap() {
  rankscan::Bootstrap bootstrap{.rank = std::stoi(std::getenv("RANK")), .size = std::stoi(std::getenv("WORLD_SIZE"))};
  static int round = 0;
  const auto make_path = [&](int rank) {
    return fmt::format("{}.{}.{}", std::getenv("RANKSCAN_KEY_FILE"), round, rank);
  };
  bootstrap.all_gather = [&](const std::string& contribution) {
    ++round;
    std::ofstream(make_path(bootstrap.rank) + ".tmp") << contribution;
    std::filesystem::rename(make_path(bootstrap.rank) + ".tmp", make_path(bootstrap.rank));
    std::vector<std::string> contributions(bootstrap.size);
    for (int rank = 0; rank < bootstrap.size; ++rank) {
      while (!std::filesystem::exists(make_path(rank))) std::this_thread::sleep_for(std::chrono::milliseconds(1));
      contributions[rank] = (std::ostringstream() << std::ifstream(make_path(rank)).rdbuf()).str();
    }
    return contributions;
  };
  return rankscan::Communicator::connect({.bootstrap = bootstrap});
}

}  // namespace

int main(int /*argc*/, char** argv) {
  try {
    const std::string mode = argv[2];
    std::deque<rankscan::Communicator> communicators;
    if (mode == "twice") communicators.push_back(connect_with_bootstrap());
    if (mode == "beside" || mode == "twice") communicators.push_back(connect_with_bootstrap());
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
