#include "replay/input/parquet_helper.hpp"

#include <fmt/core.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <stdexcept>

#include "replay/csv/parquet_protocol.hpp"
#include "system/file_io.hpp"
#include "system/io_deadline.hpp"
#include "system/system_error.hpp"

namespace rankscan::replay {
namespace {

// Returns 0 or an error number. descriptors[i] becomes the child's descriptor i.
int spawn_process(const std::string& path, const std::vector<std::string>& arguments, std::span<const int> descriptors,
                  pid_t& process) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  for (int target = 0; target < std::ssize(descriptors); ++target) {
    ::posix_spawn_file_actions_adddup2(&actions, descriptors[target], target);
  }
  ::posix_spawn_file_actions_addclosefrom_np(&actions, static_cast<int>(descriptors.size()));
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) ::sigaddset(&signals, signal);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  std::vector<char*> pointers{const_cast<char*>(path.c_str())};
  for (const std::string& argument : arguments) pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);
  const int error_number = ::posix_spawn(&process, path.c_str(), &actions, &attributes, pointers.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  return error_number;
}

}  // namespace

ParquetHelper::ParquetHelper(const std::vector<std::string>& arguments)
    : path_(std::filesystem::read_symlink("/proc/self/exe").replace_filename("rankscan-parquet")),
      error_file_(check_system_call(::memfd_create("rankscan-parquet-errors", MFD_CLOEXEC), "create a memory file")) {
  std::array<int, 2> ends{};
  check_system_call(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "create a socket pair");
  socket_ = FileDescriptor(ends[0]);
  const FileDescriptor child_end(ends[1]);
  const std::array descriptors{child_end.get(), child_end.get(), error_file_.get()};
  const WatchedOperation operation("start", path_);
  const int error_number = spawn_process(path_, arguments, descriptors, process_);
  if (error_number == 0) return;
  throw HostError(error_number,
                  fmt::format("cannot start {}: {}", path_, std::generic_category().message(error_number)));
}

ParquetHelper::~ParquetHelper() {
  if (process_ == 0) return;
  const WatchedOperation operation("end", path_);
  ::kill(process_, SIGKILL);
  file_io::retry_on_interrupt([&] { return ::waitpid(process_, nullptr, 0); });
}

void ParquetHelper::check_exit_status() {
  if (process_ == 0) return;
  int status = -1;
  file_io::retry_on_interrupt([&] { return ::waitpid(process_, &status, 0); });
  process_ = 0;
  if (status == 0) return;
  std::string message(2000, '\0');
  message.resize(
      std::max<file_io::Result>(file_io::read_at(error_file_.get(), 0, std::as_writable_bytes(std::span(message))), 0));
  message.erase(message.find_last_not_of('\n') + 1);
  if (WIFEXITED(status) && WEXITSTATUS(status) == parquet_input::kRefusalStatus && !message.empty())
    throw std::runtime_error(message);
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  const std::string cause = signal != 0 ? fmt::format("was ended by signal {}", signal)
                                        : fmt::format("has exited with status {}", WEXITSTATUS(status));
  throw ParquetHelperDeath(fmt::format("rankscan-parquet {}{}{}", cause, message.empty() ? "" : ": ", message),
                           signal == SIGSEGV || signal == SIGABRT || signal == SIGFPE);
}

void ParquetHelper::write_bytes(Bytes bytes) {
  while (!bytes.empty()) {
    const WatchedOperation operation("write to", path_);
    const file_io::Result result =
        file_io::retry_on_interrupt([&] { return ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL); });
    if (result < 0) {
      ::shutdown(socket_.get(), SHUT_RDWR);
      check_exit_status();
      throw ParquetHelperDeath("rankscan-parquet has ended early", false);
    }
    bytes = bytes.subspan(result);
  }
}

std::size_t ParquetHelper::read_bytes(std::span<std::byte> buffer) {
  std::size_t byte_count = 0;
  while (byte_count < buffer.size()) {
    const WatchedOperation operation("read from", path_);
    const file_io::Result result = file_io::read_next(socket_.get(), buffer.subspan(byte_count));
    if (result <= 0) {
      ::shutdown(socket_.get(), SHUT_RDWR);
      check_exit_status();
      if (result == 0) break;
      throw ParquetHelperDeath("cannot read from rankscan-parquet", false);
    }
    byte_count += result;
  }
  return byte_count;
}

std::string check_parquet_helper() try {
  const auto read_version = [] {
    std::string version(100, '\0');
    version.resize(ParquetHelper({"version"}).read_bytes(std::as_writable_bytes(std::span(version))));
    return version;
  };
  try {
    return read_version();
  } catch (const ParquetHelperDeath&) {
    return read_version();
  }
} catch (const std::runtime_error& error) {
  throw std::runtime_error(
      fmt::format("Parquet needs the program rankscan-parquet beside the rankscan command, which is built when Apache "
                  "Arrow is found (run scripts/install-arrow, and build again): {}",
                  error.what()));
}

}  // namespace rankscan::replay
