// A rank that closes its standard descriptors before connect(), and again before the library opens further files.
// It exits with 0 only if each of them is still closed or is /dev/null, and its calls succeed.
#include <unistd.h>

#include <array>
#include <filesystem>
#include <rankscan/rankscan.hpp>
#include <string>

namespace {

constexpr std::array kStandardDescriptors{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO};

void close_standard_descriptors() {
  for (const int descriptor : kStandardDescriptors) ::close(descriptor);
}

bool is_usable(rankscan::Communicator& communicator) {
  for (const int descriptor : kStandardDescriptors) {
    std::error_code closed_error;
    const auto target = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), closed_error);
    if (!closed_error && target != "/dev/null") return false;
  }
  return communicator.barrier().ok();
}

}  // namespace

int main() {
  try {
    close_standard_descriptors();
    rankscan::Communicator world = rankscan::Communicator::connect();
    if (!is_usable(world)) return EXIT_FAILURE;
    close_standard_descriptors();
    world.recover().throw_if_failed();
    rankscan::restore_mark(world);
    return is_usable(world) ? EXIT_SUCCESS : EXIT_FAILURE;
  } catch (const std::exception&) {
    return EXIT_FAILURE;
  }
}
