// Waits until the file GATE exists, and forms and closes a sequence of subgroups. Rank 0 then prints how many bytes its
// machine sends in an interval without calls.
//
// Usage: subgroup_sequence_rank GATE
#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <rankscan/rankscan.hpp>

namespace {

// /sys shows the network namespace that mounted it, and /proc/net that of the reader.
std::uint64_t read_sent_byte_count() {
  constexpr int kSentBytesColumn = 9;
  std::ifstream table("/proc/net/dev");
  for (std::string word; table >> word && word != "eth0:";) continue;
  std::uint64_t value = 0;
  for (int column = 0; column < kSentBytesColumn; ++column) table >> value;
  return value;
}

}  // namespace

int main(int /*argc*/, char** argv) try {
  constexpr int kSubgroupCount = 300;
  constexpr useconds_t kCallIntervalUs = 5000;
  constexpr useconds_t kIdleIntervalUs = 700'000;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  rankscan::Communicator world = rankscan::Communicator::connect();
  fmt::print("started\n");
  for (std::array is_open = {0}; is_open[0] == 0; ::usleep(kCallIntervalUs)) {
    is_open[0] = std::filesystem::exists(argv[1]) ? 1 : 0;
    world.all_reduce(is_open, is_open, rankscan::make_sum_operator<int>()).throw_if_failed();
  }
  for (int index = 0; index < kSubgroupCount; ++index) world.split(0).value().barrier().throw_if_failed();
  ::usleep(kIdleIntervalUs);  // The agents release the last subgroups.
  const std::uint64_t initial_byte_count = read_sent_byte_count();
  ::usleep(kIdleIntervalUs);
  if (world.rank() == 0) fmt::print("sent_bytes={}\n", read_sent_byte_count() - initial_byte_count);
  world.barrier().throw_if_failed();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
