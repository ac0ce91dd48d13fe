#include "transport/secure_stream.hpp"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <system_error>
#include <utility>

#include "base/aligned_buffer.hpp"
#include "base/assert.hpp"
#include "base/duration.hpp"
#include "system/clock.hpp"
#include "system/polling.hpp"
#include "system/random_id.hpp"
#include "transport/address.hpp"
#include "transport/keys.hpp"
#include "transport/sodium_support.hpp"

namespace rankscan::transport {
namespace {

std::atomic<std::uint64_t> total_sent_bytes;
std::atomic<std::uint64_t> total_received_bytes;

// The first bytes in each direction. Both salts enter the keys, so neither side accepts a recorded connection.
struct Greeting {
  std::array<char, 7> magic{'R', 'S', 'S', 'T', 'R', 'M', '4'};  // The last one is the protocol version.
  protocol::Cipher best_cipher = get_best_cipher();
  std::array<std::uint64_t, 2> salt{};
  std::array<unsigned char, 8> salt_tag{};  // Lets a server recognize a client with the key before it allots a thread.
};
static_assert(sizeof(Greeting) == kStreamGreetingBytes);

std::array<unsigned char, 8> compute_salt_tag(const protocol::Key& key, const std::array<std::uint64_t, 2>& salt) {
  // The keys of a connection descend from derive_salted_key(key, salt), so the tag must reveal no part of that.
  const protocol::Key digest = derive_salted_key(derive_datagram_key(key, 0), salt);
  std::array<unsigned char, 8> tag{};
  std::memcpy(tag.data(), digest.data(), tag.size());
  return tag;
}

// A message travels as its length and one or more records, each of which is a ciphertext and a tag. Every tag covers
// the length. A record stays in the cache between the socket and the cipher, and malloc maps no new pages for it.
using MessageLength = std::uint32_t;
constexpr std::size_t kMaxRecordBytes = std::size_t{120} << 10U;

[[noreturn]] void throw_stream_error() { throw StreamError(std::generic_category().message(errno)); }

void enable_option(int socket, int level, int name) {
  const int is_enabled = 1;
  ::setsockopt(socket, level, name, &is_enabled, sizeof is_enabled);
}

FileDescriptor open_socket(const SocketAddress& address) {
  FileDescriptor socket(::socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) throw_stream_error();
  // Neither a closed connection nor a client's ephemeral port then keeps a server from binding its port.
  enable_option(socket.get(), SOL_SOCKET, SO_REUSEADDR);
  return socket;
}

// Call it after send() or recv() has failed.
void wait_for_socket(int socket, short event, const WaitLimit& limit) {
  if (errno != EAGAIN && errno != EINTR) throw_stream_error();
  const Nanoseconds deadline = add_duration(get_monotonic_time(), limit.idle_timeout_ns);
  {
    const std::stop_callback end_wait(limit.stop_token, [socket] { ::shutdown(socket, SHUT_RDWR); });
    // The clock is read first, so a pause of this process alone is no timeout.
    for (Nanoseconds now = get_monotonic_time(); !wait_for_event(socket, event, deadline); now = get_monotonic_time()) {
      if (now >= deadline) throw StreamTimeout("no response within " + format_duration(limit.idle_timeout_ns));
    }
  }
  if (limit.stop_token.stop_requested()) throw StreamError("the transfer was cancelled");
}

std::array<unsigned char, kNonceBytes> make_nonce(std::uint64_t record_index) {
  std::array<unsigned char, kNonceBytes> nonce{};
  std::memcpy(nonce.data(), &record_index, sizeof record_index);
  return nonce;
}

}  // namespace

StreamTraffic read_stream_traffic() noexcept { return {total_sent_bytes, total_received_bytes}; }

FileDescriptor listen_for_streams(const protocol::Address& local) {
  SocketAddress address(local);
  FileDescriptor listener = open_socket(address);
  if (!is_ipv4(local)) enable_option(listener.get(), IPPROTO_IPV6, IPV6_V6ONLY);
  if (::bind(listener.get(), address.get_pointer(), address.get_length()) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    throw_stream_error();
  }
  return listener;
}

FileDescriptor listen_on_any_port(const protocol::Address& preferred) {
  // The address that other hosts use can be link-local or translated, and then cannot be bound as it is.
  protocol::Address local =
      protocol::is_loopback(preferred) ? preferred : get_wildcard_address(preferred, preferred.port);
  for (;; local.port = 0) {
    try {
      return listen_for_streams(local);
    } catch (const StreamError&) {
      if (local.port == 0) throw;
    }
  }
}

bool has_authentic_greeting(int socket, const protocol::Key& key) {
  Greeting peer;
  return ::recv(socket, &peer, sizeof peer, MSG_PEEK | MSG_DONTWAIT) == sizeof peer &&
         ::sodium_memcmp(peer.salt_tag.data(), compute_salt_tag(key, peer.salt).data(), peer.salt_tag.size()) == 0;
}

SecureStream::SecureStream(FileDescriptor socket, const protocol::Key& key, bool is_server, const WaitLimit& limit,
                           std::uint64_t max_bytes_per_key)
    : socket_(std::move(socket)), max_bytes_per_key_(max_bytes_per_key) {
  enable_option(socket_.get(), IPPROTO_TCP, TCP_NODELAY);
  Greeting own{.salt = {generate_random_id(), generate_random_id()}};
  // A server's tag would give anyone who connects a valid greeting.
  if (!is_server) own.salt_tag = compute_salt_tag(key, own.salt);
  send_bytes(std::as_bytes(std::span(&own, 1)), limit);
  Greeting peer;
  receive_bytes(std::as_writable_bytes(std::span(&peer, 1)), limit);
  if (peer.magic != own.magic) throw StreamError("the peer is another program, or has another protocol version");
  const protocol::Key connection_key =
      derive_salted_key(derive_salted_key(key, (is_server ? peer : own).salt), (is_server ? own : peer).salt);
  // Each cipher has keys of its own, in case the greetings were changed so that the two sides choose differently.
  const protocol::Cipher cipher = std::min(own.best_cipher, peer.best_cipher);
  const int key_index = 2 * static_cast<int>(cipher);
  outbound_.key = derive_datagram_key(connection_key, key_index + (is_server ? 1 : 0));
  inbound_.key = derive_datagram_key(connection_key, key_index + (is_server ? 0 : 1));
  for (Direction* const direction : {&outbound_, &inbound_}) direction->aead = make_aead(cipher, direction->key);
}

void SecureStream::select_record_key(Direction& direction, std::size_t record_bytes) const {
  if (direction.key_bytes + record_bytes > max_bytes_per_key_) {
    direction.key = derive_datagram_key(direction.key, 0);
    direction.aead->set_key(direction.key);
    direction.key_bytes = 0;
  }
  direction.key_bytes += record_bytes;
}

SecureStream SecureStream::connect(const protocol::Address& server, std::uint32_t interface, const protocol::Key& key,
                                   const WaitLimit& limit, std::uint64_t max_bytes_per_key) {
  SocketAddress address(server);
  if (!is_ipv4(server)) reinterpret_cast<sockaddr_in6*>(address.get_pointer())->sin6_scope_id = interface;
  FileDescriptor socket = open_socket(address);
  // The first send() waits for the connection, and reports its error.
  if (::connect(socket.get(), address.get_pointer(), address.get_length()) != 0 && errno != EINPROGRESS) {
    throw_stream_error();
  }
  SecureStream stream(std::move(socket), key, false, limit, max_bytes_per_key);
  stream.receive_message(0, limit);
  return stream;
}

SecureStream SecureStream::accept(FileDescriptor socket, const protocol::Key& key, const WaitLimit& limit,
                                  std::uint64_t max_bytes_per_key) {
  SecureStream stream(std::move(socket), key, true, limit, max_bytes_per_key);
  stream.send_message({}, limit);
  return stream;
}

void SecureStream::send_parts(std::span<const Bytes> parts, const WaitLimit& limit) {
  std::size_t remaining_bytes = 0;
  for (const Bytes part : parts) remaining_bytes += part.size();
  RANKSCAN_ASSERT(remaining_bytes <= UINT32_MAX);
  const auto length = static_cast<MessageLength>(remaining_bytes);
  const AlignedBuffer frame =
      allocate_aligned(sizeof length + std::min(remaining_bytes, kMaxRecordBytes) + kTagBytes, alignof(MessageLength));
  std::memcpy(frame.get(), &length, sizeof length);
  std::byte* const body = frame.get() + sizeof length;
  Bytes part;
  std::vector<Bytes> record_parts;
  for (const std::byte* begin = frame.get(); begin != body || remaining_bytes > 0; begin = body) {
    const std::size_t record_bytes = std::min(remaining_bytes, kMaxRecordBytes);
    record_parts.clear();
    for (std::size_t offset = 0; offset < record_bytes;) {
      if (part.empty()) part = std::exchange(parts, parts.subspan(1)).front();
      const std::size_t byte_count = std::min(part.size(), record_bytes - offset);
      record_parts.push_back(std::exchange(part, part.subspan(byte_count)).first(byte_count));
      offset += byte_count;
    }
    select_record_key(outbound_, record_bytes);
    outbound_.aead->seal_parts(
        {make_nonce(outbound_.record_count++).data(), as_unsigned_chars(frame.get()), sizeof length,
         as_unsigned_chars(body), record_bytes, as_unsigned_chars(body + record_bytes)},
        record_parts);
    remaining_bytes -= record_bytes;
    // Without MSG_MORE, each record would end with a short packet.
    send_bytes({begin, body + record_bytes + kTagBytes}, limit, remaining_bytes > 0 ? MSG_MORE : 0);
  }
}

std::vector<std::byte> SecureStream::receive_message(std::size_t max_bytes, const WaitLimit& limit) {
  std::vector<std::byte> message;
  message.resize(receive_body(receive_length(max_bytes, limit), message, limit).size());
  return message;
}

std::size_t SecureStream::receive_length(std::size_t max_bytes, const WaitLimit& limit) {
  MessageLength length = 0;
  receive_bytes(std::as_writable_bytes(std::span(&length, 1)), limit);
  if (length > max_bytes)
    throw StreamError(fmt::format("a message has {} bytes, expected at most {}", length, max_bytes));
  return length;
}

// Each record overwrites the tag of the previous one.
Bytes SecureStream::receive_body(std::size_t length, std::vector<std::byte>& buffer, const WaitLimit& limit) {
  auto header = std::bit_cast<std::array<unsigned char, sizeof(MessageLength)>>(static_cast<MessageLength>(length));
  std::size_t offset = 0;
  do {
    const std::size_t record_bytes = std::min(length - offset, kMaxRecordBytes);
    // The length is authentic only once the first record is.
    const std::size_t buffer_bytes = (offset == 0 ? record_bytes : length) + kTagBytes;
    if (buffer.size() < buffer_bytes) buffer.resize(buffer_bytes);
    receive_bytes(std::span(buffer).subspan(offset, record_bytes + kTagBytes), limit);
    unsigned char* const body = as_unsigned_chars(&buffer[offset]);
    select_record_key(inbound_, record_bytes);
    if (!inbound_.aead->open({make_nonce(inbound_.record_count).data(), header.data(), header.size(), body,
                              record_bytes, body + record_bytes})) {
      throw StreamError(inbound_.record_count == 0 ? "the peer uses a different job key, or has restarted"
                                                   : "a message failed authentication");
    }
    ++inbound_.record_count;
    offset += record_bytes;
  } while (offset < length);
  return {buffer.data(), length};
}

void SecureStream::send_bytes(Bytes bytes, const WaitLimit& limit, int flags) const {
  while (!bytes.empty()) {
    const ssize_t byte_count = ::send(socket_.get(), bytes.data(), bytes.size(), flags | MSG_NOSIGNAL | MSG_DONTWAIT);
    if (byte_count < 0) {
      wait_for_socket(socket_.get(), POLLOUT, limit);
    } else {
      total_sent_bytes += byte_count;
      bytes = bytes.subspan(byte_count);
    }
  }
}

void SecureStream::receive_bytes(std::span<std::byte> buffer, const WaitLimit& limit) const {
  while (!buffer.empty()) {
    const ssize_t byte_count = ::recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (byte_count == 0) throw StreamError("the peer closed the connection");
    if (byte_count < 0) {
      wait_for_socket(socket_.get(), POLLIN, limit);
    } else {
      total_received_bytes += byte_count;
      buffer = buffer.subspan(byte_count);
    }
  }
}

}  // namespace rankscan::transport
