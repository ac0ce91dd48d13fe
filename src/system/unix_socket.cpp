#include "system/unix_socket.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <cstring>
#include <fstream>

#include "rankscan/status.hpp"
#include "system/system_error.hpp"

namespace rankscan {
namespace {

constexpr std::size_t kMaxDescriptorCount = 2;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> bytes{};
};

// Calls bind or connect.
int apply_name(int (*operation)(int, const sockaddr*, socklen_t), int socket, const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  return operation(socket, reinterpret_cast<const sockaddr*>(&address),
                   static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + length));
}

// SO_PEERCRED reports each user that this user namespace does not map as the overflow ID; see user_namespaces(7).
void check_user_id_is_unique() {
  uid_t overflow_id = 65534;
  std::ifstream("/proc/sys/kernel/overflowuid") >> overflow_id;
  if (::geteuid() != overflow_id) return;
  std::ifstream map("/proc/self/uid_map");
  if (!map) return;  // The kernel has no user namespaces.
  map.imbue(std::locale::classic());
  std::uint64_t mapped_count = 0;
  for (std::uint64_t inner = 0, outer = 0, count = 0; map >> inner >> outer >> count;) mapped_count += count;
  if (mapped_count >= UINT32_MAX) return;
  throw Error(StatusCode::kUnavailable, "all users outside this user namespace appear as its user ID " +
                                            std::to_string(overflow_id) +
                                            ", so any of them could join the job; run as another user");
}

FileDescriptor create_socket(int flags) {
  check_user_id_is_unique();
  return FileDescriptor(
      check_system_call(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0), "create a Unix socket"));
}

}  // namespace

FileDescriptor listen_on_unix_socket(const std::string& name) {
  FileDescriptor listener = try_listen_on_unix_socket(name);
  if (!listener.is_open()) throw Error(StatusCode::kUnavailable, "the name of the agent's Unix socket is in use");
  return listener;
}

FileDescriptor try_listen_on_unix_socket(const std::string& name) {
  FileDescriptor listener = create_socket(SOCK_NONBLOCK);
  const int result = apply_name(::bind, listener.get(), name);
  if (result != 0 && errno == EADDRINUSE) return {};
  check_system_call(result, "bind the agent's Unix socket");
  check_system_call(::listen(listener.get(), SOMAXCONN), "listen on the agent's Unix socket");
  return listener;
}

FileDescriptor connect_to_unix_socket(const std::string& name) {
  FileDescriptor connection = create_socket(0);
  while (apply_name(::connect, connection.get(), name) != 0) {
    if (errno == ECONNREFUSED) return {};
    if (errno != EINTR) check_system_call(-1, "connect to the agent");
  }
  return connection;
}

std::optional<pid_t> get_trusted_peer(int socket) {
  ucred credentials{};
  socklen_t length = sizeof credentials;
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &length) != 0) return std::nullopt;
  return credentials.uid == ::geteuid() ? std::optional(credentials.pid) : std::nullopt;
}

bool send_packet(int socket, Bytes bytes, std::span<const int> descriptors) {
  iovec part{const_cast<std::byte*>(bytes.data()), bytes.size()};
  msghdr header{.msg_iov = &part, .msg_iovlen = 1};
  ControlBuffer control;
  if (!descriptors.empty()) {
    header.msg_control = control.bytes.data();
    header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* const rights = CMSG_FIRSTHDR(&header);
    rights->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptors.size_bytes());
  }
  return TEMP_FAILURE_RETRY(::sendmsg(socket, &header, MSG_NOSIGNAL)) >= 0;
}

std::optional<Packet> receive_packet(int socket) {
  ssize_t size = ::recv(socket, nullptr, 0, MSG_DONTWAIT | MSG_PEEK | MSG_TRUNC);
  // A peer that closes with unread packets causes one ECONNRESET, which precedes the packets that it sent.
  if (size < 0 && errno == ECONNRESET) size = ::recv(socket, nullptr, 0, MSG_DONTWAIT | MSG_PEEK | MSG_TRUNC);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return std::nullopt;
  Packet packet;
  if (size <= 0) return packet;

  packet.bytes.resize(size);
  iovec part{packet.bytes.data(), packet.bytes.size()};
  ControlBuffer control;
  msghdr header{.msg_iov = &part, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
  if (::recvmsg(socket, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) < 0) return std::nullopt;
  const cmsghdr* const rights = CMSG_FIRSTHDR(&header);
  if (rights == nullptr || rights->cmsg_type != SCM_RIGHTS) return packet;
  for (std::size_t offset = 0; CMSG_LEN(offset) < rights->cmsg_len; offset += sizeof(int)) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(rights) + offset, sizeof descriptor);
    packet.descriptors.emplace_back(descriptor);
  }
  return packet;
}

}  // namespace rankscan
