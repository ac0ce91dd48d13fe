#include "pattern_probe/sockets.hpp"

#include <netdb.h>

#include <cstring>

namespace rankscan::benchmarks {

void check_deadline(Clock::time_point deadline, const char* activity) {
  if (Clock::now() > deadline) {
    throw std::runtime_error(std::string("timeout while ") + activity);
  }
}

sockaddr_in resolve_address(const std::string& host_and_port) {
  const std::size_t colon = host_and_port.rfind(':');
  if (colon == std::string::npos) {
    throw std::runtime_error("expected HOST:PORT, got '" + host_and_port + "'");
  }
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* results = nullptr;
  const int error =
      getaddrinfo(host_and_port.substr(0, colon).c_str(), host_and_port.substr(colon + 1).c_str(), &hints, &results);
  if (error != 0) {
    throw std::runtime_error("cannot resolve " + host_and_port + ": " + gai_strerror(error));
  }
  sockaddr_in address{};
  std::memcpy(&address, results->ai_addr, sizeof address);
  freeaddrinfo(results);
  return address;
}

FileDescriptor open_socket(int type) {
  FileDescriptor descriptor(socket(AF_INET, type, 0));
  check_call(descriptor.get() >= 0, "socket");
  return descriptor;
}

FileDescriptor open_bound_socket(int type, const sockaddr_in& address) {
  FileDescriptor descriptor = open_socket(type);
  const int is_reusable = type == SOCK_STREAM ? 1 : 0;
  setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &is_reusable, sizeof is_reusable);
  check_call(bind(descriptor.get(), get_generic_address(address), sizeof address) == 0, "bind");
  return descriptor;
}

}  // namespace rankscan::benchmarks
