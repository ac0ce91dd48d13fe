#include "agent/rank_server.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "base/field_codec.hpp"
#include "system/polling.hpp"
#include "system/system_error.hpp"

namespace rankscan::agent {
namespace {

job::AttachReply make_descriptor_failure(std::uint64_t request_id, int error_number) {
  return {request_id, StatusCode::kResourceExhausted,
          "cannot pass descriptors to the rank: " + std::generic_category().message(error_number)};
}

// Returns false if the socket is full.
bool try_send_reply(int socket, const job::AttachReply& reply, std::span<const int> descriptors) {
  if (send_packet(socket, encode_fields(reply), descriptors)) return true;
  if (errno == EAGAIN) return false;
  return send_packet(socket, encode_fields(make_descriptor_failure(reply.request_id, errno))) || errno != EAGAIN;
}

}  // namespace

RankServer::RankServer(FileDescriptor listener, Handlers handlers)
    : listener_(std::move(listener)),
      poller_(check_system_call(::epoll_create1(EPOLL_CLOEXEC), "create an epoll instance")),
      handlers_(std::move(handlers)) {
  watch_descriptor(poller_.get(), listener_.get());
}

void RankServer::process_events() {
  std::array<epoll_event, 256> events{};
  const int event_count = ::epoll_wait(poller_.get(), events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    const int socket = event.data.fd;
    if (socket == listener_.get()) accept_connections();
    const auto connection = connections_.find(socket);
    if (connection == connections_.end()) end_connection_of_exited_process(socket);
    if (connection != connections_.end() && (event.events & EPOLLOUT) != 0) send_queued_replies(connection->second);
    if (connection == connections_.end() || read_messages(connection->second)) continue;
    const std::optional<int> job_rank = connection->second.job_rank;
    const pid_t process = connection->second.process;
    close_connection(socket);
    if (job_rank) handlers_.on_disconnect(*job_rank, process);
  }
}

void RankServer::stop_listening() {
  ::epoll_ctl(poller_.get(), EPOLL_CTL_DEL, listener_.get(), nullptr);
  ::shutdown(listener_.get(), SHUT_RDWR);
}

void RankServer::close_sockets() {
  listener_ = {};
  sockets_by_rank_.clear();
  connections_.clear();
  last_socket_ = {};
}

// Both limits keep a process that connects in a loop from using up the agent's time or its descriptors.
void RankServer::accept_connections() {
  constexpr int kMaxAcceptCount = 256;
  constexpr int kMaxUnidentifiedCountPerProcess = 16;
  for (int accept_count = 0; accept_count < kMaxAcceptCount; ++accept_count) {
    FileDescriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open() && (errno == EAGAIN || errno == ECONNABORTED)) return;
    const int descriptor = check_system_call(socket.get(), "accept the connection of a rank");
    const std::optional<pid_t> process = get_trusted_peer(descriptor);
    if (!process) continue;
    const auto is_unidentified = [&](const auto& entry) {
      return entry.second.process == *process && !entry.second.job_rank;
    };
    // The process is 0 for all peers in another PID namespace.
    if (*process != 0 && std::ranges::count_if(connections_, is_unidentified) >= kMaxUnidentifiedCountPerProcess)
      continue;
    watch_descriptor(poller_.get(), descriptor);
    Connection& connection = connections_.emplace(descriptor, Connection{std::move(socket), *process}).first->second;
    if (!handlers_.admit_process) watch_exit(connection);
  }
}

// A forked child of the rank keeps the connection open. Before Linux 5.3, only the connection's end shows an exit.
void RankServer::watch_exit(Connection& connection) {
  connection.exit_notifier = open_process_descriptor(connection.process);
  if (connection.exit_notifier.is_open()) {
    watch_descriptor(poller_.get(), connection.exit_notifier.get());
  } else if (errno == ESRCH) {
    ::shutdown(connection.socket.get(), SHUT_RD);
  }
}

// The messages that the process has sent remain readable, and the end of the connection follows them.
void RankServer::end_connection_of_exited_process(int exit_notifier) {
  for (auto& [socket, connection] : connections_) {
    // The event can be of a closed descriptor whose number has been reused since.
    if (connection.exit_notifier.get() != exit_notifier || !wait_until_readable(exit_notifier, 0)) continue;
    ::shutdown(socket, SHUT_RD);
    connection.exit_notifier = {};
  }
}

// Returns false if the connection has ended.
bool RankServer::read_messages(Connection& connection) {
  while (const std::optional<Packet> packet = receive_packet(connection.socket.get())) {
    if (packet->bytes.empty()) return false;
    const std::optional<job::RankMessage> message = decode_fields<job::RankMessage>(packet->bytes);
    try {
      if (!connection.job_rank) admit(connection, message);
    } catch (const Error& error) {
      const Status& refusal = error.status();
      send_packet(connection.socket.get(),
                  encode_fields(job::AttachReply{.code = refusal.code(), .message = refusal.message()}));
      return false;
    }
    if (!message) return false;
    handlers_.on_message(connection.job_rank.value(), *message);
  }
  return true;
}

void RankServer::admit(Connection& connection, const std::optional<job::RankMessage>& message) {
  const job::Hello* const hello = message ? std::get_if<job::Hello>(&*message) : nullptr;
  if (hello == nullptr || hello->version != job::kAgentProtocolVersion) {
    throw Error(StatusCode::kUnavailable, "the rankscan library and the agent have different protocol versions");
  }
  const FileDescriptor hangup_pipe =
      handlers_.admit_process ? handlers_.admit_process(*hello, connection.process) : FileDescriptor();
  if (const auto earlier = sockets_by_rank_.find(hello->job_rank); earlier != sockets_by_rank_.end()) {
    const int earlier_socket = earlier->second;
    if (read_messages(connections_.at(earlier_socket))) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("rank {} is already connected; use split() for further communicators", hello->job_rank));
    }
    close_connection(earlier_socket);
  }
  if (hangup_pipe.is_open()) {
    const bool is_sent = send_packet(connection.socket.get(), encode_fields(job::AttachReply{job::kHangupPipeRequest}),
                                     std::array{hangup_pipe.get()});
    check_system_call(is_sent ? 0 : -1, "pass a descriptor to the rank");
  }
  connection.job_rank = hello->job_rank;
  sockets_by_rank_[hello->job_rank] = connection.socket.get();
}

void RankServer::close_connection(int socket) {
  auto node = connections_.extract(socket);
  // A child between fork and exec shares the socket, so closing alone would not end the registration.
  ::epoll_ctl(poller_.get(), EPOLL_CTL_DEL, socket, nullptr);
  if (const std::optional<int> job_rank = node.mapped().job_rank) sockets_by_rank_.erase(*job_rank);
  if (connections_.empty()) last_socket_ = std::move(node.mapped().socket);
}

void RankServer::disconnect(int job_rank) {
  const auto entry = sockets_by_rank_.find(job_rank);
  if (entry == sockets_by_rank_.end()) return;
  const int socket = entry->second;
  read_messages(connections_.at(socket));
  close_connection(socket);
}

void RankServer::send_reply(int job_rank, const job::AttachReply& reply, std::span<const int> descriptors) {
  const auto entry = sockets_by_rank_.find(job_rank);
  if (entry == sockets_by_rank_.end()) return;
  Connection& connection = connections_.at(entry->second);
  if (connection.queued_replies.empty() && try_send_reply(entry->second, reply, descriptors)) return;
  QueuedReply& queued = connection.queued_replies.emplace_back(QueuedReply{reply});
  for (const int descriptor : descriptors) {
    if (queued.descriptors.emplace_back(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0)).is_open()) continue;
    queued = {make_descriptor_failure(reply.request_id, errno)};
    break;
  }
  set_watched_events(connection);
}

void RankServer::send_queued_replies(Connection& connection) {
  for (auto& replies = connection.queued_replies; !replies.empty(); replies.pop_front()) {
    std::vector<int> descriptors;
    for (const FileDescriptor& descriptor : replies.front().descriptors) descriptors.push_back(descriptor.get());
    if (!try_send_reply(connection.socket.get(), replies.front().message, descriptors)) return;
  }
  set_watched_events(connection);
}

void RankServer::set_watched_events(const Connection& connection) {
  const int socket = connection.socket.get();
  epoll_event event{.events = connection.queued_replies.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT, .data = {.fd = socket}};
  check_system_call(::epoll_ctl(poller_.get(), EPOLL_CTL_MOD, socket, &event), "change the events of a rank's socket");
}

std::optional<pid_t> RankServer::get_process(int job_rank) const {
  const auto entry = sockets_by_rank_.find(job_rank);
  if (entry == sockets_by_rank_.end()) return std::nullopt;
  return connections_.at(entry->second).process;
}

}  // namespace rankscan::agent
