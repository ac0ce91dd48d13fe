// While the job has two hosts, rank 1 loses the file of its launcher and throws. It kills that launcher a second later,
// which widens the interval between a launcher's death and that of its ranks.
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <rankscan/rankscan.hpp>
#include <thread>

int main() {
  constexpr const char* kVariable = "RANKSCAN_HOLDER_FILE";
  const std::filesystem::path path = std::getenv(kVariable);  // It is /proc/LAUNCHER/fd/N.
  const pid_t launcher = std::stoi(path.parent_path().parent_path().filename());
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
  ::setenv(kVariable, fmt::format("/proc/self/fd/{}", descriptor).c_str(), 1);
  rankscan::Communicator world = rankscan::Communicator::connect();
  const rankscan::Status status = rankscan::run_with_recovery(world, [&] {
    if (world.rank() == 1 && world.get_host_count() == 2) {
      ::close(descriptor);
      std::thread([launcher] {
        ::sleep(1);
        ::kill(launcher, SIGKILL);
      }).detach();
      throw std::runtime_error("cannot open a file of the launcher");
    }
    world.barrier().throw_if_failed();
  });
  fmt::print("{}\n", status.message());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
