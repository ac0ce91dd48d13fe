#include "launcher/host_service.hpp"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <chrono>
#include <csignal>
#include <map>

#include "system/clock.hpp"
#include "system/diagnostic.hpp"
#include "system/process_info.hpp"
#include "system/shared_memory.hpp"
#include "system/system_error.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::launcher {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{100};
constexpr std::chrono::seconds kExitTimeout{1};
constexpr Nanoseconds kJoinTimeoutNs = 10'000'000'000;
constexpr int kAttemptCountBeforeWarning = 20;

// The server of a killed launcher may still have the port. The job runs meanwhile, since it may never need this server.
FileDescriptor wait_for_port(const protocol::Address& address) {
  for (std::int64_t attempt = 1;; ++attempt) {
    try {
      return transport::listen_for_streams(address);
    } catch (const transport::StreamError& error) {
      if (attempt == kAttemptCountBeforeWarning) {
        print_diagnostic(
            fmt::format("warning: other hosts cannot read this host's input: cannot listen on TCP port {}: {}",
                        address.port, error.what()));
      }
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace

HostService::HostService(transport::RequestHandler handle_request, std::function<void()> read_input,
                         bool is_input_readable)
    : handle_request_(std::move(handle_request)),
      input_probe_(std::move(read_input), is_input_readable),
      join_flag_(map_inherited_memory(1)) {}

HostService::~HostService() {
  if (server_ <= 0) return;
  ::kill(server_, SIGKILL);
  // A read of a failed disk can delay its exit indefinitely.
  const auto deadline = std::chrono::steady_clock::now() + kExitTimeout;
  while (::waitpid(server_, nullptr, WNOHANG) == 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

void HostService::start_server(const protocol::Key& job_key, int agent_socket, int node_count) {
  stream_key_ = transport::derive_stream_key(job_key);
  address_ = transport::get_bound_address(agent_socket);
  node_count_ = node_count;
  join_deadline_ = get_monotonic_time() + kJoinTimeoutNs;
  fork_server(false);
}

void HostService::on_child_reaped(pid_t process) {
  if (process != server_) return;
  server_ = 0;
  fork_server(true);
}

void HostService::fork_server(bool is_restart) {
  const pid_t launcher = ::getpid();
  server_ = check_system_call(::fork(), "start the input server");
  if (server_ != 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  try {
    if (::getppid() == launcher) run_server(is_restart);
  } catch (const std::exception& error) {
    if (!is_restart) print_diagnostic(fmt::format("warning: the input server has failed: {}", error.what()));
  }
  ::_exit(EXIT_FAILURE);
}

void HostService::run_server(bool is_restart) const {
  ::prctl(PR_SET_NAME, "rankscan-server");
  // The next launcher needs the agent's port and the lock of the state file.
  close_other_descriptors({STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO});
  if (is_restart) std::this_thread::sleep_for(kRetryInterval);
  const transport::RequestServer server(wait_for_port(address_), stream_key_, [this](Bytes request) {
    wait_for_join();
    return handle_request_(request);
  });
  if (background_task_) std::thread(background_task_).detach();
  input_probe_.run_reads();
}

// A job that waits only for this host's files could otherwise finish before this launcher has joined it, and the
// launcher would never learn the outcome. After the deadline, the job gets those files from a host that cannot join.
void HostService::wait_for_join() const {
  while (get_join_flag().load() == std::byte{0} && get_monotonic_time() < join_deadline_) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

void HostService::publish_hosts(const protocol::Membership* membership, const protocol::Peer& self) {
  if (membership == nullptr || membership->version == published_version_) return;
  const protocol::Peer* const listed = membership->find_listed_peer(self.host_id);
  const bool has_joined = listed != nullptr && listed->incarnation == self.incarnation;
  if (has_joined) get_join_flag().store(std::byte{1});
  std::map<int, job::HostEntry> entries;
  const auto add_host = [&entries](const protocol::Peer& peer, job::HostRole role) {
    entries[peer.host_id] = {peer.host_id, peer.incarnation, role, peer.address};
  };
  for (int host_id = 0; host_id < node_count_; ++host_id) add_host({host_id}, job::HostRole::kLost);
  for (const protocol::Peer& peer : membership->former_hosts) {
    // A lost spare is not awaited: it would return under another identifier.
    if (peer.host_id < node_count_) add_host(peer, job::HostRole::kLost);
  }
  for (const protocol::IdleHost& host : membership->idle_hosts) add_host(host.peer, job::HostRole::kIdle);
  for (const protocol::Peer& peer : membership->hosts) add_host(peer, job::HostRole::kActive);
  job::HostList list{stream_key_, transport::get_link_local_interface()};
  for (const auto& [host_id, entry] : entries) list.hosts.push_back(entry);
  if (has_joined) list.own_host_id = self.host_id;
  if (table_.write_hosts(list)) published_version_ = membership->version;
}

}  // namespace rankscan::launcher
