// Kernel TCP connections between the leaders of endpoints, one for each direction. They carry sealed frames.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "transport/address.hpp"
#include "transport/file_descriptor.hpp"

namespace rankscan::transport {

class StreamMesh {
 public:
  // Listens on the TCP port with the number of `udp_socket`'s.
  explicit StreamMesh(int udp_socket);

  // Returns false if the peer does not listen yet.
  bool connect(const protocol::Address& destination);
  // Queues a frame to the destination of the latest connect(), which the caller writes before the next call.
  std::span<std::byte> append(std::size_t byte_count);
  void flush();
  std::optional<std::span<std::byte>> receive();

  // Readable when the UDP socket or a connection is ready.
  [[nodiscard]] int get_descriptor() const { return poller_.get(); }

 private:
  struct Connection {
    FileDescriptor socket;
    std::vector<std::byte> buffer;
    std::size_t begin = 0;
    std::size_t end = 0;
  };

  void watch(int descriptor, std::uint32_t events) const;
  static std::optional<std::span<std::byte>> read_frame(Connection& connection);

  FileDescriptor poller_;
  FileDescriptor listener_;
  std::map<std::pair<std::array<std::uint8_t, 16>, std::uint16_t>, Connection> outbound_;
  std::map<int, Connection> inbound_;
  Connection* current_ = nullptr;
  std::vector<int> ready_sockets_;
};

}  // namespace rankscan::transport
