// IPv4 socket calls that both meshes use. All throw std::runtime_error.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <chrono>
#include <string>

#include "check_call.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::benchmarks {

using Clock = std::chrono::steady_clock;

void check_deadline(Clock::time_point deadline, const char* activity);

sockaddr_in resolve_address(const std::string& host_and_port);
FileDescriptor open_socket(int type);
FileDescriptor open_bound_socket(int type, const sockaddr_in& address);

inline const sockaddr* get_generic_address(const sockaddr_in& address) {
  return reinterpret_cast<const sockaddr*>(&address);
}

}  // namespace rankscan::benchmarks
