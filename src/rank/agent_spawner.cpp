#include "rank/agent_spawner.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/field_codec.hpp"
#include "job/agent_start.hpp"
#include "system/clock.hpp"
#include "system/polling.hpp"
#include "system/system_error.hpp"
#include "system/unix_socket.hpp"
#include "transport/keys.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::runtime {
namespace {

constinit bool has_embedded_agent = false;

// The kernel's path is absolute, whereas dladdr's can be relative to an earlier working directory.
std::filesystem::path find_library_directory() {
  const auto address = reinterpret_cast<std::uintptr_t>(&find_library_directory);
  std::ifstream mappings("/proc/self/maps");
  mappings.imbue(std::locale::classic());
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
  char separator = 0;
  for (std::string line; std::getline(mappings >> std::hex >> begin >> separator >> end, line);) {
    if (address < begin || address >= end) continue;
    return std::filesystem::path(line.erase(0, line.find('/'))).parent_path();
  }
  throw Error(StatusCode::kUnavailable, "cannot find librankscan in /proc/self/maps");
}

// It is installed beside the shared library. A program in bin/ that contains the library finds it in lib/.
std::string find_agent_executable() {
  if (has_embedded_agent) return "/proc/self/exe";
  const std::filesystem::path directory = find_library_directory();
  for (const char* const relative_path : {"rankscan-agent", "../lib/rankscan-agent"}) {
    if (::access((directory / relative_path).c_str(), F_OK) == 0) return directory / relative_path;
  }
  throw Error(StatusCode::kUnavailable,
              fmt::format("{}/rankscan-agent does not exist; install it beside the library", directory.string()));
}

// A launcher waits for the end of its ranks' output, so the standard descriptors are replaced too.
pid_t spawn_process(const std::string& executable, int start_socket) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, start_socket, job::kAgentStartDescriptor);
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    ::posix_spawn_file_actions_addopen(&actions, descriptor, "/dev/null", O_RDWR, 0);
  }
  ::posix_spawn_file_actions_addclosefrom_np(&actions, job::kAgentStartDescriptor + 1);

  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> environment;
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with("LD_PRELOAD=")) environment.push_back(*entry);
  }
  environment.push_back(nullptr);
  const std::array<char*, 2> arguments = {
      const_cast<char*>(has_embedded_agent ? kEmbeddedAgentName : executable.c_str()), nullptr};
  pid_t process = 0;
  const int error_number =
      ::posix_spawn(&process, executable.c_str(), &actions, &attributes, arguments.data(), environment.data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  errno = error_number;
  return check_system_call(error_number == 0 ? process : -1, "start " + executable);
}

}  // namespace

void use_embedded_agent() noexcept { has_embedded_agent = true; }

void spawn_agent(const job::ForeignJob& job, int listener, const ConnectOptions& options) {
  std::array<int, 2> ends{};
  check_system_call(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()),
                    "create a socket pair for the agent");
  const FileDescriptor socket(ends[0]);
  FileDescriptor agent_end(ends[1]);
  const job::AgentStartRequest request{job.rank,
                                       job.options.rank_count,
                                       job.local_rank_count,
                                       job.options.recover_timeout_ns,
                                       job.options.rendezvous,
                                       job.key.value_or(transport::generate_key()),
                                       job.is_rendezvous_host.value_or(job.rank == 0),
                                       job.options.is_pinning_disabled,
                                       job.options.identity};
  std::vector<int> descriptors = {listener};
  if (job.agent_socket.is_open()) descriptors.push_back(job.agent_socket.get());
  check_system_call(send_packet(socket.get(), encode_fields(request), descriptors) ? 0 : -1,
                    "send the agent its settings");
  const pid_t process = spawn_process(find_agent_executable(), agent_end.get());
  agent_end = {};
  TEMP_FAILURE_RETRY(::waitpid(process, nullptr, 0));

  std::optional<Packet> packet;
  // The agent may be waiting for the name of the rendezvous host to resolve. It gives up when `socket` is closed.
  while (!(packet = receive_packet(socket.get()))) {
    if (options.on_idle && !options.on_idle()) throw Error(StatusCode::kInterrupted, "connect() was interrupted");
    wait_until_readable(socket.get(),
                        options.on_idle ? add_duration(get_monotonic_time(), options.idle_interval.count()) : kNever);
  }
  const job::AgentStartReply reply =
      decode_fields<job::AgentStartReply>(packet->bytes)
          .value_or(job::AgentStartReply{StatusCode::kUnavailable, "rankscan-agent exited during its start-up"});
  if (reply.code != StatusCode::kOk) throw Error(reply.code, reply.message);
}

}  // namespace rankscan::runtime
