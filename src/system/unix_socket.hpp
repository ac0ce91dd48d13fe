// Unix sequenced-packet sockets in the abstract namespace, which leaves nothing in the file system.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan {

// Returns a non-blocking listener. Throws Error.
FileDescriptor listen_on_unix_socket(const std::string& name);
// The same, but returns a closed descriptor if another socket has the name.
FileDescriptor try_listen_on_unix_socket(const std::string& name);
// Returns a blocking socket, or a closed one if nobody listens. Throws Error.
FileDescriptor connect_to_unix_socket(const std::string& name);
// Returns nullopt if the peer belongs to another user.
std::optional<pid_t> get_trusted_peer(int socket);

// Returns false, with errno set, if the packet was not sent.
bool send_packet(int socket, Bytes bytes, std::span<const int> descriptors = {});

struct Packet {
  std::vector<std::byte> bytes;  // Empty once the peer has closed the connection.
  std::vector<FileDescriptor> descriptors;
};

// Does not block.
std::optional<Packet> receive_packet(int socket);

}  // namespace rankscan
