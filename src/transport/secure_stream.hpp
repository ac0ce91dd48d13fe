// A TCP connection that carries encrypted, authenticated messages. docs/reference/security.md describes the protocol.
#pragma once

#include <cstdint>
#include <memory>
#include <stdexcept>
#include <stop_token>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "system/file_descriptor.hpp"
#include "transport/aead.hpp"
#include "transport/key_schedule.hpp"

namespace rankscan::transport {

// The connection is unusable afterwards.
class StreamError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class StreamTimeout : public StreamError {
 public:
  using StreamError::StreamError;
};

struct WaitLimit {
  // The longest time without a transferred byte. A slow link that makes progress therefore does not time out.
  Nanoseconds idle_timeout_ns = kNever;
  std::stop_token stop_token;
};

struct StreamTraffic {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
};

// Of all streams of this process, including the parts of unfinished messages.
[[nodiscard]] StreamTraffic read_stream_traffic() noexcept;

// Returns a non-blocking listener. Throws StreamError.
FileDescriptor listen_for_streams(const protocol::Address& local);
// The same for the address by which other hosts know this one. If its port is taken, the kernel chooses another.
FileDescriptor listen_on_any_port(const protocol::Address& preferred);

inline constexpr int kStreamGreetingBytes = 32;  // A client sends them first, without waiting for the server.

// Whether the unread bytes of an accepted socket begin with a greeting that was made with `key`. It may be a recording.
bool has_authentic_greeting(int socket, const protocol::Key& key);

// All functions throw StreamError. Each direction changes its key before a record would exceed `max_bytes_per_key`,
// which must be equal on both sides.
class SecureStream {
 public:
  // Returns once the server has proved that it has `key`. `interface` is needed for a link-local IPv6 address.
  static SecureStream connect(const protocol::Address& server, std::uint32_t interface, const protocol::Key& key,
                              const WaitLimit& limit, std::uint64_t max_bytes_per_key = kMaxBytesPerKey);
  // The client has proved that it has `key` only once its first message has been received.
  static SecureStream accept(FileDescriptor socket, const protocol::Key& key, const WaitLimit& limit,
                             std::uint64_t max_bytes_per_key = kMaxBytesPerKey);

  [[nodiscard]] int get_descriptor() const noexcept { return socket_.get(); }

  void send_message(Bytes message, const WaitLimit& limit) { send_parts({&message, 1}, limit); }
  // Sends their concatenation as one message.
  void send_parts(std::span<const Bytes> parts, const WaitLimit& limit);
  // A message of more than `max_bytes` is an error, and causes no allocation.
  std::vector<std::byte> receive_message(std::size_t max_bytes, const WaitLimit& limit);
  // The two halves of receive_message, for a caller that reuses its memory. receive_body never shrinks `buffer`, and
  // returns the part of it that has the message.
  std::size_t receive_length(std::size_t max_bytes, const WaitLimit& limit);
  Bytes receive_body(std::size_t length, std::vector<std::byte>& buffer, const WaitLimit& limit);

 private:
  struct Direction {
    std::unique_ptr<Aead> aead;
    protocol::Key key{};
    std::uint64_t key_bytes = 0;     // Of the records with `key`.
    std::uint64_t record_count = 0;  // The nonce of the next record.
  };

  SecureStream(FileDescriptor socket, const protocol::Key& key, bool is_server, const WaitLimit& limit,
               std::uint64_t max_bytes_per_key);

  void select_record_key(Direction& direction, std::size_t record_bytes) const;
  void send_bytes(Bytes bytes, const WaitLimit& limit, int flags = 0) const;
  void receive_bytes(std::span<std::byte> buffer, const WaitLimit& limit) const;

  FileDescriptor socket_;
  std::uint64_t max_bytes_per_key_;
  Direction outbound_;
  Direction inbound_;
};

}  // namespace rankscan::transport
