// A static glibc loads NSS modules together with a second C library, and those that have thread-local data crash. A
// static program therefore asks the system's getent.
#include "transport/name_lookup.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <netdb.h>
#include <nss.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/wait.h>

#include <array>
#include <cstring>
#include <memory>
#include <optional>
#include <sstream>

#include "system/file_descriptor.hpp"
#include "system/system_error.hpp"

namespace rankscan::transport {
namespace {

bool is_static_program() { return ::getauxval(AT_BASE) == 0; }

// Returns the result of getaddrinfo.
int append_addresses(const std::string& host, int flags, std::vector<SocketAddress>& addresses) {
  const addrinfo hints{.ai_flags = flags, .ai_family = AF_UNSPEC, .ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &first); error != 0) return error;
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(first, &::freeaddrinfo);
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    std::memcpy(addresses.emplace_back().get_pointer(), entry->ai_addr, entry->ai_addrlen);
  }
  return 0;
}

// Returns the result of posix_spawnp.
int spawn_getent(std::string host, int output, pid_t& process) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  // A slow lookup can outlive this process, and must not keep the pipe of its log open.
  ::posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  std::string program = ::access("/usr/bin/getent", X_OK) == 0 ? "/usr/bin/getent" : "getent";
  std::string database = "ahosts";
  const std::array<char*, 4> arguments{program.data(), database.data(), host.data(), nullptr};
  const int error = ::posix_spawnp(&process, program.c_str(), &actions, nullptr, arguments.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  return error;
}

// Returns the output, which is empty for an unknown host, or nullopt if the system has no getent.
std::optional<std::string> run_getent(const std::string& host) {
  const std::string context = fmt::format("cannot resolve host '{}': cannot run getent", host);
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC) != 0) throw_system_error(StatusCode::kUnavailable, errno, context);
  const FileDescriptor reader(descriptors[0]);
  pid_t process = 0;
  const int error = spawn_getent(host, FileDescriptor(descriptors[1]).get(), process);
  if (error == ENOENT || error == EACCES) return std::nullopt;
  if (error != 0) throw_system_error(StatusCode::kUnavailable, error, context);

  std::string output;
  std::array<char, 4096> buffer{};
  for (ssize_t count = 0; (count = TEMP_FAILURE_RETRY(::read(reader.get(), buffer.data(), buffer.size()))) > 0;) {
    output.append(buffer.data(), count);
  }
  // The exit status may be gone, because the agent's main thread reaps every child.
  TEMP_FAILURE_RETRY(::waitpid(process, nullptr, 0));
  return output;
}

// Returns a result of getaddrinfo.
int append_addresses_without_modules(const std::string& host, std::vector<SocketAddress>& addresses) {
  if (host.starts_with('-')) return EAI_NONAME;  // It is no host name, and getent would read it as an option.
  const std::optional<std::string> output = run_getent(host);
  if (!output) {
    // These two sources are part of glibc itself.
    [[maybe_unused]] static const int result = ::__nss_configure_lookup("hosts", "files dns");
    return append_addresses(host, 0, addresses);
  }
  std::istringstream lines(*output);
  for (std::string line; std::getline(lines, line);) {
    append_addresses(line.substr(0, line.find(' ')), AI_NUMERICHOST, addresses);
  }
  return addresses.empty() ? EAI_NONAME : 0;
}

}  // namespace

std::vector<SocketAddress> look_up_host(const std::string& host) {
  std::vector<SocketAddress> addresses;
  if (append_addresses(host, AI_NUMERICHOST, addresses) == 0) return addresses;
  const int error =
      is_static_program() ? append_addresses_without_modules(host, addresses) : append_addresses(host, 0, addresses);
  if (error != 0) {
    throw Error(StatusCode::kUnavailable, fmt::format("cannot resolve host '{}': {}", host, ::gai_strerror(error)));
  }
  return addresses;
}

}  // namespace rankscan::transport
